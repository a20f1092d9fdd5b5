package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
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
    private final List<DataType> measureTypes;
    private final RowAccumulator delta;
    private final TableLayout layout;
    private final RowTable table;
    private final Consumer<Batch> chunkApplier = this::applyChunk;

    public AggregateOperator(OperatorContext context) {
        super(context);
        PhysicalNode input = context.getInput(0);
        keyCount = input.valueTypes().size();
        measureTypes = input.measureTypes();
        delta = context.createAccumulator(keyCount, measureTypes.size());
        layout = context.getInputShape(0)
                .createLayout(Batches.listRange(0, keyCount), 1 + measureTypes.size())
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

    /** Turns stored rows into output rows, in place. */
    public void finishSums(Batch rows) {
        for (int measure = 0; measure < measureTypes.size(); measure++) {
            long[] sums = rows.getColumn(keyCount + 1 + measure);
            DataType type = measureTypes.get(measure);
            for (int row = 0; row < rows.getRowCount(); row++) {
                sums[row] = Measures.finishSum(sums[row], type, pool);
            }
        }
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

    private void addCounts(long[] weights, int[] rows, int count, long[] pairs) {
        for (int index = 0; index < count; index++) {
            long oldCount = table.get(rows[index], keyCount);
            pairs[2 * index] = oldCount;
            pairs[2 * index + 1] = Math.addExact(oldCount, weights[index]);
            if (weights[index] != 0) {
                table.set(rows[index], keyCount, pairs[2 * index + 1]);
            }
        }
    }

    private void addMeasures(long[] measures, int[] rows, int count, int column, long[] pairs) {
        for (int index = 0; index < count; index++) {
            long oldSum = table.get(rows[index], column);
            long newSum = Measures.add(oldSum, measures[index], pool);
            pairs[2 * index] = oldSum;
            pairs[2 * index + 1] = newSum;
            table.set(rows[index], column, newSum);
        }
    }

    private void emitRows(Batch storedRows) {
        finishSums(storedRows);
        emit(storedRows);
    }
}
