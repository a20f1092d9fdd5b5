package dev.lockstep.gateway.ingest;

import dev.lockstep.core.LockstepException;

/**
 * A refusal of a {@link ClientStream}'s transaction that says nothing about a copy on an earlier connection. Only the
 * client can tell whether it has sent one.
 */
public final class UnfencedRefusalException extends LockstepException {
    private static final long serialVersionUID = 1;

    UnfencedRefusalException(LockstepException refusal) {
        super(refusal.getCode(), refusal.getMessage(), refusal);
    }
}
