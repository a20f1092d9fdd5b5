package dev.lockstep.gateway.ingest;

import dev.lockstep.core.LockstepException;

/**
 * The end of a producer's stream that holds for the copies of its transactions on all connections, as the sequencers' history proves. After any other
 * refusal, a copy on an earlier connection may be applied, and only the client can tell whether it has sent one.
 */
public final class FinalRefusalException extends LockstepException {
    private static final long serialVersionUID = 1;

    FinalRefusalException(LockstepException refusal) {
        super(refusal.getCode(), refusal.getMessage(), refusal);
    }
}
