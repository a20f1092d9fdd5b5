package dev.lockstep.gateway.binary;

import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.HistoryPosition;

/** Compares what a Java client has seen with the cluster's history. */
public final class ClientPositions {
    private ClientPositions() {}

    /** Returns the position of a client that has read at strictTimestamp. */
    static Message.Position createPosition(ClusterHistory history, long strictTimestamp) {
        return new Message.Position(history.clusterId(), history.getEpochId(), strictTimestamp);
    }

    /**
     * Returns the cluster's position, or throws HISTORY_MISMATCH unless its history includes seen.
     *
     * @param strictTimestamp acquired after the client sent seen
     */
    public static Message.Position checkPosition(ClusterHistory history, long strictTimestamp, Message.Position seen) {
        if ((seen.clusterId() != 0 && seen.clusterId() != history.clusterId())
                || !history.containsPosition(new HistoryPosition(seen.epochId(), seen.timestamp()), strictTimestamp)) {
            throw LockstepException.format(
                    ErrorCode.HISTORY_MISMATCH,
                    "this client has seen timestamp=%d of %s; create a new client",
                    seen.timestamp(),
                    seen.clusterId() == history.clusterId()
                            ? "a history that a restore has discarded"
                            : "another cluster");
        }
        return createPosition(history, strictTimestamp);
    }
}
