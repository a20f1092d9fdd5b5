package dev.lockstep.dataflow.operator;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.dataflow.runtime.Updates;
import dev.lockstep.plan.physical.Operator;

/** Projects a base table's delta, and drops the updates that leave the projected columns unchanged. */
public final class ScanOperator extends StreamOperator {
    /** The input index of a chunk that has no such updates, or too few to look for. */
    public static final int ALL_ROWS_CHANGED = 1;

    private final int[] columns;

    public ScanOperator(OperatorContext context, Operator.Scan scan) {
        super(context);
        columns = Ints.toArray(scan.columns());
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        Batch projected = Batches.projectColumns(rows, columns);
        emit(inputIndex == ALL_ROWS_CHANGED ? projected : Updates.dropUnchanged(projected, scratch));
    }

    @Override
    protected void acceptUpdates(int inputIndex, UpdateBatch updates) {
        UpdateBatch projected = updates.projectColumns(columns);
        emitUpdates(inputIndex == ALL_ROWS_CHANGED ? projected : projected.dropUnchanged(scratch));
    }
}
