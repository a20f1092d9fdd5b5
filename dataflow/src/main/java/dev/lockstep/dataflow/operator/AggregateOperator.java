package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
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
public final class AggregateOperator extends StreamOperator {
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
        layout = TableLayout.of(keyCount, 1 + measureTypes.size())
                .withPartitioning(
                        OperatorContext.derivePartitioning(input.distribution(), Batches.listRange(0, keyCount)))
                .withGroupWidth(keyCount > 1 ? 1 : TableLayout.NO_GROUPS);
        table = context.openTable("groups", layout);
    }

    public RowTable getTable() {
        return table;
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
        if (keyCount == 0 && table.getRowCount() == 0 && context.getShard().ownsEmptyKey()) {
            Batch output = scratch.allocateBatch(layout.getWidth());
            table.readRows(new int[] {table.findOrInsert(new long[0])}, 1, output);
            emitGroups(output);
        }
        if (delta.getSize() > 0) {
            delta.drain(chunkApplier);
        }
    }

    private void applyChunk(Batch changes) {
        int[] rows = scratch.allocateIndexes();
        Batch output = scratch.allocateBatch(layout.getWidth());
        table.findOrInsertAll(changes.getColumns(), changes.getRowCount(), rows);
        for (int from = 0; from < changes.getRowCount(); from += MAX_GROUPS_PER_CHUNK) {
            int to = Math.min(changes.getRowCount(), from + MAX_GROUPS_PER_CHUNK);
            output.clear();
            for (int index = from; index < to; index++) {
                applyChange(changes, index, rows[index], output);
            }
            emitGroups(output);
        }
    }

    private void applyChange(Batch changes, int index, int row, Batch output) {
        long[][] source = changes.getColumns();
        long[][] target = output.getColumns();
        long oldCount = table.get(row, keyCount);
        long newCount = Math.addExact(oldCount, changes.getWeight(index));
        int oldIndex = output.getRowCount();
        int newIndex = oldCount != 0 || keyCount == 0 ? oldIndex + 1 : oldIndex;
        for (int column = 0; column < keyCount; column++) {
            long key = source[column][index];
            target[column][oldIndex] = key;
            target[column][newIndex] = key;
        }
        target[keyCount][oldIndex] = oldCount;
        target[keyCount][newIndex] = newCount;
        table.set(row, keyCount, newCount);
        for (int column = keyCount + 1; column < target.length; column++) {
            long oldSum = table.get(row, column);
            long newSum = Measures.add(oldSum, source[column - 1][index], pool);
            target[column][oldIndex] = oldSum;
            target[column][newIndex] = newSum;
            table.set(row, column, newSum);
        }
        output.getWeights()[oldIndex] = -1;
        output.getWeights()[newIndex] = 1;
        if (newCount != 0 || keyCount == 0) {
            output.setRowCount(newIndex + 1);
        } else {
            output.setRowCount(newIndex);
            table.remove(row);
        }
    }

    private void emitGroups(Batch output) {
        finishSums(output);
        emit(output);
    }
}
