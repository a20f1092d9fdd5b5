package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.Updates;
import dev.lockstep.expression.value.Measures;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.memory.Memory;
import java.util.List;
import java.util.function.Consumer;

/**
 * Counts and sums by group: dOut = new row - old row for each changed group, once per timestamp. A stored row is the
 * keys, the weight and the measures; the output row has the measures' finished sums instead. The timestamp's input is
 * summed on the heap first, so a hot group costs one probe of the state.
 */
public final class AggregateOperator extends StreamOperator implements GroupSource {
    private static final int MAX_GROUPS_PER_CHUNK = Scratch.CHUNK_ROWS / 2;

    private final int keyCount;
    private final int[] keyColumns;
    private final List<DataType> measureTypes;
    private final RowAccumulator delta;
    private final TableLayout layout;
    private final RowTable table;
    private final Consumer<Batch> chunkApplier = this::applyChunk;

    public AggregateOperator(OperatorContext context) {
        super(context);
        PhysicalNode input = context.getInput(0);
        keyCount = input.valueTypes().size();
        keyColumns = Batches.listRange(0, keyCount);
        measureTypes = input.measureTypes();
        delta = context.createAccumulator(keyCount, measureTypes.size());
        layout = context.getInputShape(0)
                .createLayout(keyColumns, 1 + measureTypes.size())
                .withGroupWidth(keyCount > 1 ? 1 : TableLayout.NO_GROUPS);
        table = context.openTable("groups", layout);
    }

    public RowTable getTable() {
        return table;
    }

    @Override
    public AggregateOperator getAggregate() {
        return this;
    }

    @Override
    public boolean isEmitted(int row) {
        return true;
    }

    /** Makes the state readable at earlier timestamps, for a sink that does not store its rows. */
    public void enableVersioning() {
        context.openTable("groups", layout.withVersioning(true));
    }

    /** Turns stored rows into output rows, in place. An error in a key replaces the count and the sums. */
    public void finishSums(Batch rows) {
        for (int measure = 0; measure < measureTypes.size(); measure++) {
            long[] sums = rows.getColumn(keyCount + 1 + measure);
            DataType type = measureTypes.get(measure);
            if (!areFinished(sums, rows.getRowCount(), type)) {
                for (int row = 0; row < rows.getRowCount(); row++) {
                    sums[row] = Measures.finishSum(sums[row], type, pool);
                }
            }
        }
        Batches.removeErrorRows(rows, keyColumns, scratch, (error, row) -> {
            for (int column = keyCount; column < rows.getColumnCount(); column++) {
                rows.getColumn(column)[row] = error;
            }
        });
    }

    /** An inline fixed-point measure is its own sum if it is in the type's range. */
    private boolean areFinished(long[] sums, int count, DataType type) {
        long minimum = 0;
        long maximum = 0;
        for (int row = 0; row < count; row++) {
            minimum = Math.min(minimum, sums[row]);
            maximum = Math.max(maximum, sums[row]);
        }
        return type.isFixedPoint()
                && Words.isInline(minimum)
                && Measures.finishSum(minimum, type, pool) == minimum
                && Measures.finishSum(maximum, type, pool) == maximum;
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        delta.addRows(rows);
    }

    @Override
    protected void flush() {
        if (keyCount == 0) {
            flushGlobalGroup();
        } else if (!delta.isEmpty()) {
            delta.drain(MAX_GROUPS_PER_CHUNK, chunkApplier);
        }
    }

    /** The only group exists even without rows, so its first output has no old row to retract. */
    private void flushGlobalGroup() {
        if (table.getRowCount() > 0) {
            delta.drain(changes -> emitRows(updateGroups(changes, scratch.allocateIndexes())));
        } else if (context.getShard().ownsEmptyKey()) {
            int[] rows = {table.findOrInsert(new long[0])};
            delta.drain(changes -> updateGroups(changes, rows));
            Batch output = scratch.allocateBatch(layout.getWidth());
            table.readRows(rows, 1, output);
            emitRows(output);
        }
    }

    private void applyChunk(Batch changes) {
        int[] rows = scratch.allocateIndexes();
        Batch updates = updateGroups(changes, rows);
        long[] counts = updates.getColumn(keyCount);
        int[] selection = scratch.allocateIndexes();
        int count = 0;
        for (int index = 0; index < updates.getRowCount(); index++) {
            selection[count] = index;
            count += counts[index] == 0 ? 0 : 1;
        }
        for (int index = 0; count < updates.getRowCount() && index < changes.getRowCount(); index++) {
            if (counts[2 * index + 1] == 0) {
                table.remove(rows[index]);
            }
        }
        emitRows(scratch.selectRows(updates, selection, count));
    }

    /** Adds the changes to the groups, whose row ids it sets, and returns each group's old and new stored row. */
    private Batch updateGroups(Batch changes, int[] rows) {
        int count = changes.getRowCount();
        table.findOrInsertAll(changes.getColumns(), count, rows);
        long[][] updates = scratch.allocateColumns(layout.getWidth());
        for (int column = 0; column < keyCount; column++) {
            duplicateWords(changes.getColumn(column), count, updates[column]);
        }
        long[] addresses = scratch.allocateColumn();
        for (int index = 0; index < count; index++) {
            addresses[index] = table.getAddress(rows[index]);
        }
        for (int column = keyCount; column < updates.length; column++) {
            readWords(addresses, count, column, updates[column]);
        }
        addCounts(changes.getWeights(), rows, count, updates[keyCount]);
        for (int column = keyCount + 1; column < updates.length; column++) {
            addMeasures(changes.getColumn(column - 1), rows, count, column, updates[column]);
        }
        return Updates.createBatch(updates, count);
    }

    private static void duplicateWords(long[] words, int count, long[] pairs) {
        for (int index = 0; index < count; index++) {
            pairs[2 * index] = words[index];
            pairs[2 * index + 1] = words[index];
        }
    }

    private static void readWords(long[] addresses, int count, int column, long[] pairs) {
        for (int index = 0; index < count; index++) {
            long word = Memory.getWord(addresses[index], column);
            pairs[2 * index] = word;
            pairs[2 * index + 1] = word;
        }
    }

    private void addCounts(long[] weights, int[] rows, int count, long[] pairs) {
        for (int index = 0; index < count; index++) {
            if (weights[index] != 0) {
                pairs[2 * index + 1] = Math.addExact(pairs[2 * index], weights[index]);
                table.set(rows[index], keyCount, pairs[2 * index + 1]);
            }
        }
    }

    private void addMeasures(long[] measures, int[] rows, int count, int column, long[] pairs) {
        for (int index = 0; index < count; index++) {
            pairs[2 * index + 1] = Measures.add(pairs[2 * index], measures[index], pool);
            table.set(rows[index], column, pairs[2 * index + 1]);
        }
    }

    private void emitRows(Batch storedRows) {
        finishSums(storedRows);
        emit(storedRows);
    }
}
