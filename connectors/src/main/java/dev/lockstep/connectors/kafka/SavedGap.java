package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.kafka.GapException.Reason;
import dev.lockstep.connectors.source.SourceWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The losses that a gap's message names, saved as positions. ACCEPT GAP passes only these, so any other is a new gap. */
record SavedGap(SourceWriter writer, TopicMetadata metadata) {
    private static final String PREFIX = "gap ";
    private static final String TOPIC_ID_NAME = PREFIX + "topic_id";
    private static final String RESUME_OFFSET_PREFIX = PREFIX + "resume offset of ";
    private static final String COMPACTION_END_PREFIX = PREFIX + "compaction end of ";

    /** The total for all partitions. With the reasons, it stays below the length at which an error is cut. */
    private static final int MAX_DETAILS_LENGTH = 2500;

    /** A partition with a gap, whose log has the offsets from firstOffset to before endOffset. */
    record Loss(TopicPartition partition, Reason reason, long position, long firstOffset, long endOffset) {
        private long getResumeOffset() {
            return Math.min(Math.max(position, firstOffset), endOffset);
        }

        private String describeOffsets() {
            if (position < firstOffset) {
                return "has lost the unread offsets %d to %d".formatted(position, firstOffset - 1);
            }
            if (position > endOffset) {
                return "has lost the applied offsets %d to %d".formatted(endOffset, position - 1);
            }
            return reason.isUnreadCompacted()
                    ? "lacks some of the offsets %d to %d".formatted(position, endOffset - 1)
                    : "before offset=" + position;
        }
    }

    /** Commits as many of the losses as one message can name, and returns that message. */
    String commitLosses(long topicId, List<Loss> losses) {
        removeLosses();
        Map<Reason, List<String>> detailsByReason = new EnumMap<>(Reason.class);
        int length = 0;
        int omittedCount = 0;
        for (Loss loss : losses.stream()
                .sorted(Comparator.comparing(Loss::reason).thenComparingInt(loss -> loss.partition.partition()))
                .toList()) {
            String detail = "partition=%s %s".formatted(loss.partition, loss.describeOffsets());
            length += detail.length() + ", ".length();
            if (length > MAX_DETAILS_LENGTH) {
                omittedCount++;
                continue;
            }
            detailsByReason.computeIfAbsent(loss.reason, _ -> new ArrayList<>()).add(detail);
            if (loss.reason.affectsPosition()) {
                writer.putPosition(
                        RESUME_OFFSET_PREFIX + metadata.formatPartition(loss.partition), loss.getResumeOffset());
            }
            if (loss.reason.isUnreadCompacted()) {
                writer.putPosition(COMPACTION_END_PREFIX + metadata.formatPartition(loss.partition), loss.endOffset);
            }
        }
        writer.commitTransaction(TOPIC_ID_NAME, topicId);
        StringJoiner message = new StringJoiner("; ");
        detailsByReason.forEach(
                (reason, details) -> message.add(reason.getDescription() + ": " + String.join(", ", details)));
        if (omittedCount > 0) {
            message.add("%d more partitions have gaps, which the next error names".formatted(omittedCount));
        }
        if (losses.stream().anyMatch(loss -> loss.position > loss.endOffset)) {
            message.add(
                    "unless the applied offsets return, add AT 'partition:offset,...' with the offsets to read next");
        }
        return message.toString();
    }

    /** Returns false for a gap of another topic, and for one that an earlier release saved without its losses. */
    boolean describesTopic(long topicId) {
        return Long.valueOf(topicId).equals(writer.getPosition(TOPIC_ID_NAME));
    }

    /** Returns null unless the message has named a loss at the partition's position. */
    @Nullable
    Long getResumeOffset(TopicPartition partition) {
        return writer.getPosition(RESUME_OFFSET_PREFIX + metadata.formatPartition(partition));
    }

    /** Returns the offset before which the message has named compacted records, or null. */
    @Nullable
    Long getCompactionEnd(TopicPartition partition) {
        return writer.getPosition(COMPACTION_END_PREFIX + metadata.formatPartition(partition));
    }

    /** Deletes the losses in the open transaction. */
    void removeLosses() {
        writer.getPositions().keySet().stream()
                .filter(name -> name.startsWith(PREFIX))
                .forEach(writer::removePosition);
    }
}
