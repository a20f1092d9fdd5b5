package dev.lockstep.gateway.ingest;

import dev.lockstep.core.LockstepException;

/**
 * The refusal of a {@link ClientStream}'s transaction that equals an applied one, which another epoch or a copy on an earlier
 * connection may have written. Only the client can tell whether it has sent such a copy.
 */
public final class UnknownWriterException extends LockstepException {
    private static final long serialVersionUID = 1;

    UnknownWriterException(LockstepException refusal) {
        super(refusal.getCode(), refusal.getMessage(), refusal);
    }
}
