package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import org.jspecify.annotations.Nullable;

/** Passes each chunk to its {@link ReplicatedJoin}, and emits the rows that the join returns because it has no copy of their key. */
public final class BypassOperator extends StreamOperator {
    static final int RETURNED_INPUT = 1;

    private @Nullable ReplicatedJoin join;

    public BypassOperator(OperatorContext context) {
        super(context);
    }

    void setJoin(ReplicatedJoin newJoin) {
        join = newJoin;
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        if (join == null || inputIndex == RETURNED_INPUT || join.isCopyClosed()) {
            emit(rows);
        } else {
            join.push(ReplicatedJoin.LOCAL_INPUT, rows);
        }
    }
}
