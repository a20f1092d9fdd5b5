package dev.lockstep.dataflow.runtime;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.memory.Memory;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The integral of a stream that has at most one row, of weight 1, per key. A stored row is the key, then the rest. */
public final class UniqueTable {
    private final RowTable table;
    private final Scratch scratch;
    private final int[] keyColumns;
    private final int[] storedColumns;
    private final int valueCount;

    /** @param layoutOptions adds a group index or versioning to the table's layout */
    public UniqueTable(
            OperatorContext context,
            String role,
            StreamShape shape,
            int[] keyColumns,
            UnaryOperator<TableLayout> layoutOptions) {
        this.scratch = context.getShard().scratch();
        this.keyColumns = keyColumns;
        this.storedColumns = shape.extendToAllColumns(keyColumns);
        this.valueCount = shape.valueCount();
        this.table = context.openTable(
                role, layoutOptions.apply(shape.createLayout(keyColumns, storedColumns.length - keyColumns.length)));
    }

    public RowTable getTable() {
        return table;
    }

    /** Returns, for each column of the stream, the table's column that holds it. */
    public int[] listTableColumns() {
        return IntStream.range(0, valueCount)
                .map(column -> Ints.indexOf(storedColumns, column))
                .toArray();
    }

    /** Applies a chunk of a consolidated delta, in which a key's new row may precede the retraction of its old row. */
    public void addRows(Batch delta) {
        long mark = scratch.getMark();
        Batch changes = Batches.projectColumns(delta, storedColumns);
        if (Updates.areUpdates(changes, keyColumns.length)) {
            applyUpdates(UpdateBatch.extractUpdates(changes, scratch, this::applyChanges));
        } else {
            applyChanges(dropOverwrittenRows(changes));
        }
        scratch.release(mark);
    }

    /** Applies updates of a consolidated delta. */
    public void addUpdates(UpdateBatch updates) {
        long mark = scratch.getMark();
        applyUpdates(updates.removeKeyChanges(keyColumns, scratch, moved -> moved.forEachChunk(scratch, this::addRows))
                .projectColumns(storedColumns));
        scratch.release(mark);
    }

    /**
     * Drains {@code delta} into the table, and passes each chunk to {@code listener} once it is applied. The table then equals the sum of the
     * chunks so far, because a key's new row is held back until its old row has been retracted.
     */
    public void applyDelta(RowAccumulator delta, Consumer<Batch> listener) {
        Consumer<Batch> applier = chunk -> {
            addRows(chunk);
            listener.accept(chunk);
        };
        PackedRows heldRows = new PackedRows(valueCount, scratch);
        delta.drain(chunk -> {
            long mark = scratch.getMark();
            applier.accept(holdBackOverwrites(chunk, heldRows));
            scratch.release(mark);
        });
        heldRows.drain(applier);
    }

    /** Moves the new rows of stored keys to {@code heldRows}, unless they directly follow their retraction, and returns the rest. */
    private Batch holdBackOverwrites(Batch chunk, PackedRows heldRows) {
        Batch keys = Batches.projectColumns(chunk, keyColumns);
        if (Updates.areUpdates(keys, keyColumns.length)) {
            return chunk;
        }
        int[] storedRows = scratch.allocateIndexes();
        table.findAll(keys.getColumns(), chunk.getRowCount(), storedRows);
        int[] selection = scratch.allocateIndexes();
        int count = 0;
        for (int row = 0; row < chunk.getRowCount(); row++) {
            if (chunk.getWeight(row) > 0
                    && storedRows[row] != RowTable.ABSENT
                    && (row == 0 || storedRows[row - 1] != storedRows[row])) {
                heldRows.appendRow(chunk, row);
            } else {
                selection[count++] = row;
            }
        }
        return scratch.selectRows(chunk, selection, count);
    }

    /** Writes only the columns that change. In a consolidated delta, an update's old row is the stored one. */
    private void applyUpdates(UpdateBatch updates) {
        int count = updates.count();
        int[] rows = scratch.allocateIndexes();
        long[] addresses = scratch.allocateColumn();
        long[] oldWords = scratch.allocateColumn();
        table.findOrInsertAll(updates.newColumns(), count, rows);
        table.getAddresses(rows, count, addresses);
        for (int column = keyColumns.length; column < storedColumns.length; column++) {
            if (updates.isChanged(column)) {
                Memory.gatherWords(addresses, count, column, oldWords, 0);
                table.setAll(rows, addresses, count, column, oldWords, updates.newColumns()[column]);
            }
        }
    }

    private void applyChanges(Batch changes) {
        int count = changes.getRowCount();
        long[][] columns = changes.getColumns();
        long[] weights = changes.getWeights();
        int[] rows = scratch.allocateIndexes();
        table.findOrInsertAll(columns, count, rows);
        for (int column = keyColumns.length; column < columns.length; column++) {
            long[] words = columns[column];
            for (int index = 0; index < count; index++) {
                if (weights[index] > 0) {
                    table.set(rows[index], column, words[index]);
                }
            }
        }
        int removedCount = 0;
        for (int index = 0; index < count; index++) {
            if (weights[index] < 0 && hasValues(rows[index], columns, index)) {
                rows[removedCount++] = rows[index];
            }
        }
        table.removeAll(rows, removedCount);
    }

    /** Drops each retraction that is directly followed by the new row of its key. */
    private Batch dropOverwrittenRows(Batch rows) {
        int rowCount = rows.getRowCount();
        long[] differences = Updates.compareAdjacentRows(rows, keyColumns.length, scratch);
        long[] weights = rows.getWeights();
        int[] selection = scratch.allocateIndexes();
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            selection[count] = row;
            count += differences[row] == 0 && weights[row] < 0 ? 0 : 1;
        }
        return scratch.selectRows(rows, selection, count);
    }

    private boolean hasValues(int row, long[][] columns, int index) {
        for (int column = keyColumns.length; column < columns.length; column++) {
            if (table.get(row, column) != columns[column][index]) {
                return false;
            }
        }
        return true;
    }
}
