package dev.lockstep.dataflow.graph;

import dev.lockstep.dataflow.operator.ConstantOperator;
import dev.lockstep.plan.physical.PhysicalNode;

/** Fixed rows as the source of a backfill, which is the only time that they are emitted. */
final class ConstantSource extends BackfillSource {
    private final ConstantOperator constant;

    ConstantSource(ConstantOperator constant) {
        this.constant = constant;
    }

    @Override
    int getStage() {
        return PhysicalNode.SOURCE_STAGE;
    }

    @Override
    long getRowCount() {
        return 0;
    }

    @Override
    long getPositionLimit() {
        return 1;
    }

    @Override
    long getRangeEnd(long fromPosition, int rowCount) {
        return 1;
    }

    @Override
    void emitRange(long fromPosition, long toPosition) {
        constant.emitRows();
    }
}
