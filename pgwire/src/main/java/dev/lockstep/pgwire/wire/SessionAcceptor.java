package dev.lockstep.pgwire.wire;

import dev.lockstep.core.LockstepException;

/** Receives the connections that have finished negotiating encryption. Calls come from event loops. */
public interface SessionAcceptor {
    /** Starts a session, whose first message is the startup message, or throws {@link LockstepException}. */
    void startSession(ClientChannel channel);

    void cancelStatement(int sessionId, int secretKey);
}
