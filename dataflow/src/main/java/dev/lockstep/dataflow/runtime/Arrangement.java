package dev.lockstep.dataflow.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.Measures;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.memory.Memory;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The integral of a stream, indexed by some of its value columns. A stored row is the group key, the other value
 * columns, the weight, the measures and optionally one counter that belongs to the owner. A row is removed when its
 * weight and measures are all 0. A stream with a unique key is stored in a {@link UniqueTable} instead, where an update
 * is written in place.
 */
public final class Arrangement {
    private final RowTable table;
    private final ValuePool pool;
    private final Scratch scratch;
    /** For each key word of the table, the stream's column. */
    private final int[] storedColumns;
    /** For each column of the stream, measures included, the table's column. */
    private final int[] tableColumns;

    private final int valueCount;
    private final int measureCount;

    /** Stores the rows instead if they have a unique key. */
    private final @Nullable UniqueTable uniqueRows;

    public Arrangement(
            OperatorContext context, String role, StreamShape shape, int[] groupColumns, boolean hasCounter) {
        pool = context.getShard().getPool();
        scratch = context.getShard().scratch();
        valueCount = shape.valueCount();
        measureCount = shape.measureCount();
        storedColumns = shape.extendToAllColumns(groupColumns);
        if (shape.uniqueKey() == null) {
            uniqueRows = null;
            TableLayout layout = shape.createLayout(storedColumns, 1 + measureCount + (hasCounter ? 1 : 0));
            table = context.openTable(role, layout.withGroupWidth(groupColumns.length));
            tableColumns =
                    Batches.listRange(storedColumns.length + 1 - valueCount, storedColumns.length + 1 + measureCount);
            for (int column = 0; column < valueCount; column++) {
                tableColumns[column] = Ints.indexOf(storedColumns, column);
            }
        } else {
            checkArgument(!hasCounter, "rows with a unique key have no counter");
            int[] keyColumns = shape.extendToUniqueKey(groupColumns);
            uniqueRows = new UniqueTable(
                    context, role, shape, keyColumns, layout -> layout.withGroupWidth(groupColumns.length));
            table = uniqueRows.getTable();
            tableColumns = uniqueRows.listTableColumns();
        }
    }

    public RowTable getTable() {
        return table;
    }

    public long getWeight(int row) {
        return uniqueRows == null ? table.get(row, storedColumns.length) : 1;
    }

    public long getCounter(int row) {
        return table.get(row, storedColumns.length + 1 + measureCount);
    }

    public void setCounter(int row, long count) {
        table.set(row, storedColumns.length + 1 + measureCount, count);
    }

    /** Walks the groups with fewer than {@code sizeLimit} rows side by side, so that their cache misses overlap. */
    public void prefetchRows(int[] firstRows, int groupCount, int sizeLimit) {
        int[] rows = scratch.allocateIndexes();
        int count = 0;
        for (int group = 0; group < groupCount; group++) {
            rows[count] = firstRows[group];
            count += firstRows[group] != RowTable.ABSENT && table.getGroupSize(firstRows[group]) < sizeLimit ? 1 : 0;
        }
        while (count > 0) {
            int remainingCount = 0;
            for (int index = 0; index < count; index++) {
                rows[index] = table.getNextInGroup(rows[index]);
            }
            for (int index = 0; index < count; index++) {
                rows[remainingCount] = rows[index];
                remainingCount += rows[index] == RowTable.ABSENT ? 0 : 1;
            }
            count = remainingCount;
        }
    }

    public void forEachInGroup(int firstRow, IntConsumer visitor) {
        for (int row = firstRow; row != RowTable.ABSENT; row = table.getNextInGroup(row)) {
            visitor.accept(row);
        }
    }

    /** Copies a stored row's value columns to {@code words}, in the stream's order. */
    public long[] readValues(int row, long[] words) {
        long address = table.getAddress(row);
        for (int column = 0; column < valueCount; column++) {
            words[column] = Memory.getWord(address, tableColumns[column]);
        }
        return words;
    }

    /** Returns a scratch array with the stored row, or ABSENT, for each row of a chunk of a stream without a unique key. */
    public int[] findRows(Batch chunk) {
        int[] rows = scratch.allocateIndexes();
        table.findAll(Batches.projectColumns(chunk, storedColumns).getColumns(), chunk.getRowCount(), rows);
        return rows;
    }

    /** Returns the stored rows {@code rows[0..count)} as a scratch chunk of the stream. */
    public Batch readRows(int[] rows, int count) {
        Batch chunk = scratch.allocateBatch(tableColumns.length);
        long[][] columns = chunk.getColumns();
        long[] weights = chunk.getWeights();
        for (int index = 0; index < count; index++) {
            long address = table.getAddress(rows[index]);
            for (int column = 0; column < columns.length; column++) {
                columns[column][index] = Memory.getWord(address, tableColumns[column]);
            }
            weights[index] = getWeight(rows[index]);
        }
        chunk.setRowCount(count);
        return chunk;
    }

    public void addRows(Batch delta) {
        addRows(delta, null);
    }

    /** Adds updates, which must be part of a consolidated delta if the stream has a unique key. */
    public void addUpdates(UpdateBatch updates) {
        if (uniqueRows == null) {
            updates.forEachChunk(scratch, this::addRows);
        } else {
            uniqueRows.addUpdates(updates);
        }
    }

    /**
     * Adds a chunk, and sets each row's counter to its element of {@code counters}. If the stream has a unique key, the
     * chunk must be part of a consolidated delta.
     */
    public void addRows(Batch delta, long @Nullable [] counters) {
        if (uniqueRows != null) {
            uniqueRows.addRows(delta);
            return;
        }
        long mark = scratch.getMark();
        int count = delta.getRowCount();
        int[] rows = scratch.allocateIndexes();
        long[] addresses = scratch.allocateColumn();
        table.findOrInsertAll(Batches.projectColumns(delta, storedColumns).getColumns(), count, rows);
        for (int index = 0; index < count; index++) {
            addresses[index] = table.beginUpdate(rows[index]) + (long) Long.BYTES * storedColumns.length;
        }
        for (int measure = 0; measure < measureCount; measure++) {
            addMeasures(addresses, count, 1 + measure, delta.getColumn(valueCount + measure));
        }
        for (int index = 0; counters != null && index < count; index++) {
            setCounter(rows[index], counters[index]);
        }
        long[] weights = delta.getWeights();
        int emptyCount = 0;
        for (int index = 0; index < count; index++) {
            long weight = Math.addExact(Memory.getLong(addresses[index]), weights[index]);
            Memory.putLong(addresses[index], weight);
            rows[emptyCount] = rows[index];
            emptyCount += weight == 0 ? 1 : 0;
        }
        removeEmptyRows(rows, emptyCount);
        scratch.release(mark);
    }

    private void addMeasures(long[] addresses, int count, int offset, long[] measures) {
        for (int index = 0; index < count; index++) {
            long oldSum = Memory.getWord(addresses[index], offset);
            long newSum = Measures.add(oldSum, measures[index], pool);
            if (!Words.isInline(Math.min(oldSum, newSum))) {
                pool.retain(newSum);
                pool.release(oldSum);
            }
            Memory.putWord(addresses[index], offset, newSum);
        }
    }

    /** A chunk may repeat a row, so a candidate may be listed twice or may no longer be empty. */
    private void removeEmptyRows(int[] candidates, int count) {
        Arrays.sort(candidates, 0, count);
        int emptyCount = 0;
        for (int index = 0, previous = RowTable.ABSENT; index < count; index++) {
            int row = candidates[index];
            if (row != previous && isEmpty(row)) {
                candidates[emptyCount++] = row;
            }
            previous = row;
        }
        table.removeAll(candidates, emptyCount);
    }

    private boolean isEmpty(int row) {
        long address = table.getAddress(row);
        long bits = 0;
        for (int offset = 0; offset <= measureCount; offset++) {
            bits |= Memory.getWord(address, storedColumns.length + offset);
        }
        return bits == 0;
    }
}
