package dev.lockstep.dataflow.operator;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ChunkBuffer;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.Updates;
import dev.lockstep.plan.physical.Operator;

/** Projects a base table's delta, and drops the updates that leave the projected columns unchanged. */
public final class ScanOperator extends StreamOperator {
    /** The input index of a chunk that has no such updates, or too few to look for. */
    public static final int ALL_ROWS_CHANGED = 1;

    private static final int MAX_DEFERRED_ROW_COUNT = 1 << 15;

    private final int[] columns;
    private final ChunkBuffer deferredRows;
    private boolean isDeferred;

    public ScanOperator(OperatorContext context, Operator.Scan scan) {
        super(context);
        columns = Ints.toArray(scan.columns());
        deferredRows = new ChunkBuffer(columns.length, scratch);
    }

    /** Sets whether rows may wait for the flush, so that the consumers' work can fill a wait for other shards. */
    public void setDeferred(boolean isDeferred) {
        this.isDeferred = isDeferred && context.getShard().shardCount() > 1;
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        Batch projected = Batches.projectColumns(rows, columns);
        Batch changed = inputIndex == ALL_ROWS_CHANGED ? projected : Updates.dropUnchanged(projected, scratch);
        // After an odd number of rows, the buffer would split updates between chunks.
        if (!isDeferred || changed.getRowCount() % 2 != 0) {
            emit(changed);
            return;
        }
        deferredRows.appendRows(changed, 0, changed.getRowCount());
        if (deferredRows.getRowCount() >= MAX_DEFERRED_ROW_COUNT) {
            flush();
        }
    }

    @Override
    protected void flush() {
        if (!deferredRows.isEmpty()) {
            deferredRows.drain(this::emit);
        }
    }
}
