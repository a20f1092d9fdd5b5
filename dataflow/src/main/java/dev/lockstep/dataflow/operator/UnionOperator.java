package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamOperator;

/** dOut = the sum of the inputs' deltas. Also stands for the rows that an ad hoc query's caller supplies. */
public final class UnionOperator extends StreamOperator {
    public UnionOperator(OperatorContext context) {
        super(context);
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        emit(rows);
    }
}
