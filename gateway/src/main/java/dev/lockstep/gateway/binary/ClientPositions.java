package dev.lockstep.gateway.binary;

import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.CursorValidator;
import dev.lockstep.sequencer.ClusterHistory;

/** Compares what a Java client has seen with the cluster's history. */
public final class ClientPositions {
    private ClientPositions() {}

    /** Returns the position of a client that has read at strictTimestamp. */
    static Message.Position createPosition(ClusterHistory history, long strictTimestamp) {
        return new Message.Position(history.clusterId(), history.createCursor(strictTimestamp));
    }

    /**
     * Returns the cluster's position, or throws HISTORY_MISMATCH unless its history includes seen.
     *
     * @param strictTimestamp acquired after the client sent seen
     */
    public static Message.Position checkPosition(ClusterHistory history, long strictTimestamp, Message.Position seen) {
        if (seen.clusterId() == history.clusterId()) {
            CursorValidator.checkImported(history, seen.cursor().timestamp(), strictTimestamp);
        }
        boolean isIncluded = seen.clusterId() == history.clusterId()
                && seen.cursor().timestamp() <= strictTimestamp
                && history.containsCursor(seen.cursor());
        if (!isIncluded && !seen.equals(Message.Position.INITIAL)) {
            throw LockstepException.format(
                    ErrorCode.HISTORY_MISMATCH,
                    "this client has seen timestamp=%d of %s; create a new client",
                    seen.cursor().timestamp(),
                    seen.clusterId() == history.clusterId()
                            ? "another copy of this cluster, or a history that a restore has discarded"
                            : "another cluster");
        }
        return createPosition(history, strictTimestamp);
    }
}
