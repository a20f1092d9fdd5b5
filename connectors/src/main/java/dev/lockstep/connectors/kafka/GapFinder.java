package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.kafka.GapException.Reason;
import dev.lockstep.connectors.runtime.IntervalTimer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Examines partitions at their positions without applying records, so that one error can name the gaps of all. */
record GapFinder(RecordFetcher fetcher, BatchReader batchReader) {
    /** A partition that is in neither collection could not be examined. */
    record Result(Map<TopicPartition, Reason> reasons, Map<TopicPartition, PartitionCursor> verifiedCursors) {}

    /**
     * Moves each of the dry-run cursors through one fetch, or more until its position is verified or timeout has elapsed. An open
     * transaction in a refilled log can keep the last record's offset from being fetched.
     */
    Result findGaps(
            Collection<PartitionCursor> cursors,
            Map<TopicPartition, Long> firstOffsets,
            Map<TopicPartition, Long> endOffsets,
            Duration timeout) {
        Map<TopicPartition, Reason> reasons = new HashMap<>();
        Map<TopicPartition, PartitionCursor> verifiedCursors = new HashMap<>();
        Map<TopicPartition, PartitionCursor> pendingCursors = new HashMap<>();
        for (PartitionCursor cursor : cursors) {
            TopicPartition partition = cursor.getPartition();
            try {
                cursor.checkEndOffset(
                        requireNonNull(endOffsets.get(partition)),
                        requireNonNull(fetcher.getEpochs().get(partition)));
                cursor.rewindToLastRecord(requireNonNull(firstOffsets.get(partition)));
                pendingCursors.put(partition, cursor);
            } catch (GapException gap) {
                reasons.put(partition, gap.getReason());
            }
        }
        IntervalTimer timer = new IntervalTimer(timeout);
        while (!pendingCursors.isEmpty() && !timer.restartIfElapsed()) {
            fetcher.pollPartitions(pendingCursors.values()).forEach((partition, data) -> {
                PartitionCursor cursor = requireNonNull(pendingCursors.remove(partition));
                try {
                    batchReader.applyFetch(cursor, data);
                    if (cursor.isPositionVerified()) {
                        verifiedCursors.put(partition, cursor);
                    } else {
                        pendingCursors.put(partition, cursor);
                    }
                } catch (GapException gap) {
                    reasons.put(partition, gap.getReason());
                }
            });
        }
        return new Result(reasons, verifiedCursors);
    }
}
