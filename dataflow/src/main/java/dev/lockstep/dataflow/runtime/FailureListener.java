package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;

/** Decides what happens to an operator that cannot continue. */
public interface FailureListener {
    /** Aborts an ad hoc query. */
    FailureListener ABORT = (_, message) -> {
        throw new AbortedException(new LockstepException(ErrorCode.LIMIT_EXCEEDED, message));
    };

    /** Fails {@code operator} or throws. {@code message} names the limit and the value. */
    void reportFailure(StreamOperator operator, String message);
}
