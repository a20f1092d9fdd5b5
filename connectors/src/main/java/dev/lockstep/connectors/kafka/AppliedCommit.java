package dev.lockstep.connectors.kafka;

import com.google.common.base.Splitter;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.sql.binder.KafkaSourceRules;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The upstream commit that the tables of a Debezium source equal. It is the last item of {@code position} and {@code start_offsets}, since
 * offsets within a replay do not show which of the following records are repetitions.
 *
 * @param timeMillis the highest commit time of the applied transactions
 * @param restartMillis see {@link AppliedChanges#getRestartMillis}
 */
record AppliedCommit(long lsn, long timeMillis, long restartMillis) {
    /** Returns null unless the tables were available at savedPositions, and had a transaction. */
    static @Nullable AppliedCommit findSaved(Map<String, Long> savedPositions) {
        long lsn = savedPositions.getOrDefault(AppliedChanges.COMMIT_LSN_NAME, 0L);
        boolean isAvailable = savedPositions.getOrDefault(SnapshotTracker.COMPLETE_NAME, 0L) == 1
                && savedPositions.getOrDefault(OpenTransaction.PARTIAL_LSN_NAME, 0L) == 0
                && !savedPositions.containsKey(SourceState.GAP_REVISION);
        return lsn == 0 || !isAvailable
                ? null
                : new AppliedCommit(
                        lsn,
                        savedPositions.getOrDefault(AppliedChanges.COMMIT_TIME_NAME, 0L),
                        savedPositions.getOrDefault(AppliedChanges.RESTART_TIME_NAME, 0L));
    }

    /** Returns null if startOffsets, which the binder has validated, has no such item. */
    static @Nullable AppliedCommit parseItem(String startOffsets) {
        int itemIndex = startOffsets.indexOf(KafkaSourceRules.COMMIT_PREFIX);
        if (itemIndex < 0) {
            return null;
        }
        List<Long> numbers = Splitter.on(':')
                .trimResults()
                .splitToStream(startOffsets.substring(itemIndex + KafkaSourceRules.COMMIT_PREFIX.length()))
                .map(Long::valueOf)
                .toList();
        return new AppliedCommit(numbers.get(0), numbers.get(1), numbers.get(2));
    }

    /** Returns offsets with this item, which ends with their checksum. */
    String formatPosition(String offsets) {
        return "%s,%s%d:%d:%d:%d"
                .formatted(
                        offsets,
                        KafkaSourceRules.COMMIT_PREFIX,
                        lsn,
                        timeMillis,
                        restartMillis,
                        KafkaSourceRules.computeOffsetsChecksum(offsets));
    }
}
