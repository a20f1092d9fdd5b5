package dev.lockstep.query;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;

/** Reports the failures that follow a commit. Every code but OUTCOME_UNKNOWN means that nothing was applied, and so invites a retry. */
public final class CommitFailures {
    private CommitFailures() {}

    /** Returns {@code failure} as an OUTCOME_UNKNOWN. {@code effect} says what has been applied before it. */
    public static LockstepException createPartialFailure(String effect, LockstepException failure) {
        return failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
                ? failure
                : new LockstepException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "%s and must not be repeated; it then failed with SQLSTATE %s: %s"
                                .formatted(effect, failure.getCode().getSqlState(), failure.getMessage()),
                        failure);
    }
}
