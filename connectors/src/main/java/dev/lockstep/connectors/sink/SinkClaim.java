package dev.lockstep.connectors.sink;

import dev.lockstep.core.Cursor;
import dev.lockstep.sequencer.ClusterHistory;
import org.jspecify.annotations.Nullable;

/**
 * What a target has stored about its writer.
 *
 * @param targetName describes the table or topic in messages
 * @param timestamp that of the target's content, or 0 if it has none
 */
public record SinkClaim(String targetName, String sinkName, SinkIdentity owner, long timestamp) {
    /** Returns whether the cursor or pending snapshot is of history, which must be at least as new as this claim. */
    boolean isInHistory(ClusterHistory history) {
        if (owner.lineageId() == 0) {
            return timestamp == 0 || !history.isForeign(timestamp);
        }
        return history.containsCursor(new Cursor(owner.hasPendingSnapshot() ? 0 : timestamp, owner.lineageId()));
    }

    /** Returns the cursor from which sink continues, or null if it needs a snapshot. A bare timestamp may be of any history. */
    @Nullable
    Cursor findCursor(SinkIdentity sink, ClusterHistory history) {
        return timestamp != 0 && owner.lineageId() != 0 && sink.continues(owner) && isInHistory(history)
                ? new Cursor(timestamp, owner.lineageId())
                : null;
    }
}
