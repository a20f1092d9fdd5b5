package dev.lockstep.client.session;

import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.concurrent.atomic.LongAccumulator;

/** What a client has seen of one cluster's history. Each gateway checks it before it serves the client. Thread-safe. */
public final class SeenHistory {
    private final LongAccumulator highestTimestamp = new LongAccumulator(Math::max, 0);
    private final LongAccumulator highestIssuedTimestamp = new LongAccumulator(Math::max, 0);
    private Message.Position position = new Message.Position(0, 0, 0);

    /** Returns the highest timestamp of a commit, read or event. */
    public long getHighestTimestamp() {
        return highestTimestamp.get();
    }

    /** Records the timestamp of a commit or an event. */
    public void recordTimestamp(long timestamp) {
        highestTimestamp.accumulate(timestamp);
        highestIssuedTimestamp.accumulate(timestamp);
    }

    /** Records the timestamp of a read, which with AS OF may be a number that the cluster has skipped. */
    public void recordReadTimestamp(long timestamp) {
        highestTimestamp.accumulate(timestamp);
    }

    public synchronized Message.Position getPosition() {
        return new Message.Position(
                position.clusterId(), position.epochId(), Math.max(position.timestamp(), highestIssuedTimestamp.get()));
    }

    /** Records a gateway's position, or throws if an earlier gateway belonged to another cluster. */
    public synchronized void recordPosition(Message.Position reported) {
        if (position.clusterId() != 0 && position.clusterId() != reported.clusterId()) {
            throw LockstepException.format(
                    ErrorCode.HISTORY_MISMATCH,
                    "this client has used clusterId=%016x, but a gateway has clusterId=%016x",
                    position.clusterId(),
                    reported.clusterId());
        }
        position = reported.timestamp() >= position.timestamp() ? reported : position;
    }
}
