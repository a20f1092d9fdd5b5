package dev.lockstep.client.session;

import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.concurrent.atomic.LongAccumulator;

/** What a client has seen of one cluster's history. Each gateway checks it before it serves the client. Thread-safe. */
public final class SeenHistory {
    private final LongAccumulator highestTimestamp = new LongAccumulator(Math::max, 0);
    private volatile Message.Position position = Message.Position.INITIAL;

    /** Returns the highest timestamp of a commit, read or event. */
    public long getHighestTimestamp() {
        return highestTimestamp.get();
    }

    /** Records the cursor of a commit or an event, which follows the position of its connection. */
    public void recordCursor(Cursor cursor) {
        highestTimestamp.accumulate(cursor.timestamp());
        if (cursor.timestamp() > position.cursor().timestamp()) {
            recordPosition(new Message.Position(position.clusterId(), cursor));
        }
    }

    /** Records the timestamp of a read, which with AS OF may be a number that the cluster has skipped. */
    public void recordReadTimestamp(long timestamp) {
        highestTimestamp.accumulate(timestamp);
    }

    public Message.Position getPosition() {
        return position;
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
        position = reported.cursor().timestamp() >= position.cursor().timestamp() ? reported : position;
    }
}
