package dev.lockstep.connectors.kafka;

import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The topic no longer continues the records that the source has applied. */
final class GapException extends RuntimeException {
    private static final String COMPACTION_ADVICE =
            " (set allow_compaction = true if each record supersedes the earlier ones of its key)";

    /** What is missing, and therefore what ACCEPT GAP may pass. */
    enum Reason {
        REPLACED("the topic was replaced"),
        UNREAD_DELETED("unread records were deleted"),
        TRUNCATED("the log was truncated, so it lacks applied records, and may have new ones at their offsets"),
        LAST_DELETED("retention has deleted the last applied record while the source was not connected to the leader,"
                + " so the log may have been truncated and refilled"),
        GROUP_OFFSET_LOST(
                "the last applied record was deleted, and the brokers have lost the offset that the source then"
                        + " committed, so the log may have been restored and refilled"),
        LAST_COMPACTED("compaction has deleted the last applied record, so the log may have been truncated and refilled"
                + COMPACTION_ADVICE),
        UNREAD_COMPACTED("compaction may have deleted unread records" + COMPACTION_ADVICE),
        LAST_AND_UNREAD_COMPACTED("compaction may have deleted unread records, and the last applied one, which would"
                + " show a refilled log" + COMPACTION_ADVICE),
        TOMBSTONES_COMPACTED(
                "the table may have been behind for longer than the topic's delete.retention.ms, so compaction may have"
                        + " deleted unread tombstones, whose rows would stay");

        private final String description;

        Reason(String description) {
            this.description = description;
        }

        String getDescription() {
            return description;
        }

        /** Returns whether the partition's position does not exist or cannot be verified. */
        boolean affectsPosition() {
            return this != UNREAD_COMPACTED && this != TOMBSTONES_COMPACTED;
        }

        boolean isUnreadCompacted() {
            return this == UNREAD_COMPACTED || this == LAST_AND_UNREAD_COMPACTED || this == TOMBSTONES_COMPACTED;
        }
    }

    private final Reason reason;
    private final @Nullable TopicPartition partition;

    /** partition is null for {@link Reason#REPLACED}. */
    GapException(Reason reason, @Nullable TopicPartition partition) {
        super(reason.getDescription());
        this.reason = reason;
        this.partition = partition;
    }

    Reason getReason() {
        return reason;
    }

    @Nullable
    TopicPartition getPartition() {
        return partition;
    }
}
