package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.AccumulatingOperator;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.Sums;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.expression.value.Measures;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.memory.Memory;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Counts and sums by group: dOut = new row - old row for each changed group, once per timestamp. A stored row is the
 * keys, the weight and the measures; the output row has the measures' finished sums instead. The timestamp's input is
 * summed on the heap first, so a hot group costs one probe of the state.
 */
public final class AggregateOperator extends StreamOperator implements GroupSource, AccumulatingOperator {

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
        for (int column = keyCount + 1; column < layout.getWidth(); column++) {
            finishColumn(column, rows.getColumn(column), rows.getRowCount());
        }
        Batches.removeErrorRows(rows, keyColumns, scratch, (error, row) -> {
            for (int column = keyCount; column < rows.getColumnCount(); column++) {
                rows.getColumn(column)[row] = error;
            }
        });
    }

    private void finishColumn(int column, long[] sums, int count) {
        DataType type = measureTypes.get(column - keyCount - 1);
        if (!areFinished(sums, count, type)) {
            for (int row = 0; row < count; row++) {
                sums[row] = Measures.finishSum(sums[row], type, pool);
            }
        }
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
    public RowAccumulator getAccumulator() {
        return delta;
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
            delta.drain(chunkApplier);
        }
    }

    /** The only group exists even without rows, so its first output has no old row to retract. */
    private void flushGlobalGroup() {
        if (table.getRowCount() > 0) {
            delta.drain(changes -> emitStoredUpdates(updateGroups(changes, scratch.allocateIndexes())));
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
        UpdateBatch updates = updateGroups(changes, rows);
        long[] newCounts = updates.newColumns()[keyCount];
        if (Sums.containsZero(newCounts, updates.count())) {
            int emptyCount = 0;
            for (int index = 0; index < updates.count(); index++) {
                rows[emptyCount] = rows[index];
                emptyCount += newCounts[index] == 0 ? 1 : 0;
            }
            table.removeAll(rows, emptyCount);
        }
        emitStoredUpdates(updates.filterRows(updates.oldColumns()[keyCount], newCounts, scratch, this::emitRows));
    }

    /** Adds the changes to the groups, whose row ids it sets, and returns each group's old and new stored row. */
    private UpdateBatch updateGroups(Batch changes, int[] rows) {
        int count = changes.getRowCount();
        table.findOrInsertAll(changes.getColumns(), count, rows);
        long[] addresses = scratch.allocateColumn();
        table.getAddresses(rows, count, addresses);
        long[][] oldColumns = Arrays.copyOf(changes.getColumns(), layout.getWidth());
        long[][] newColumns = oldColumns.clone();
        for (int column = keyCount; column < oldColumns.length; column++) {
            long[] oldWords = scratch.allocateColumn();
            Memory.gatherWords(addresses, count, column, oldWords, 0);
            long[] addends = column == keyCount ? changes.getWeights() : changes.getColumn(column - 1);
            long[] newWords = oldWords;
            if (!Sums.areZero(addends, count)) {
                newWords = scratch.allocateColumn();
                addWords(column, oldWords, addends, count, newWords);
                table.setAll(rows, addresses, count, column, oldWords, newWords);
            }
            oldColumns[column] = oldWords;
            newColumns[column] = newWords;
        }
        return new UpdateBatch(oldColumns, newColumns, count);
    }

    private void addWords(int column, long[] oldWords, long[] addends, int count, long[] sums) {
        if (column > keyCount) {
            Sums.addMeasures(oldWords, addends, count, sums, pool);
            return;
        }
        for (int index = 0; index < count; index++) {
            sums[index] = Math.addExact(oldWords[index], addends[index]);
        }
    }

    private void emitRows(Batch storedRows) {
        finishSums(storedRows);
        emit(storedRows);
    }

    private void emitStoredUpdates(UpdateBatch stored) {
        if (stored.containsError(keyColumns)) {
            stored.forEachChunk(scratch, this::emitRows);
            return;
        }
        for (int column = keyCount + 1; column < stored.getColumnCount(); column++) {
            finishColumn(column, stored.newColumns()[column], stored.count());
            if (stored.isChanged(column)) {
                finishColumn(column, stored.oldColumns()[column], stored.count());
            }
        }
        emitUpdates(stored);
    }
}
