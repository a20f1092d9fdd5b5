package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The progress of the upstream transaction that is being applied. It is saved with each part of one that is too large for one commit. */
final class OpenTransaction {
    /** The commit LSN of a transaction of which a part is saved, or 0. */
    static final String PARTIAL_LSN_NAME = "partial commit lsn";

    private static final String COUNT_PREFIX = "partial change count in ";

    private final Commit commit;
    private final @Nullable ResumedTransaction resumedTransaction;
    private final OpenPositions positions;
    /** By topic, how many changes are applied. */
    private final Map<String, Long> appliedCounts = new HashMap<>();

    OpenTransaction(
            Commit commit,
            @Nullable ResumedTransaction resumedTransaction,
            Set<String> topics,
            OpenPositions positions) {
        this.commit = commit;
        this.resumedTransaction = resumedTransaction;
        this.positions = positions;
        if (positions.getPosition(PARTIAL_LSN_NAME) == commit.lsn()) {
            topics.forEach(topic -> appliedCounts.put(topic, positions.getPosition(COUNT_PREFIX + topic)));
        }
    }

    static boolean hasSavedPart(OpenPositions positions) {
        return positions.getPosition(PARTIAL_LSN_NAME) != 0;
    }

    static void clearSavedPart(OpenPositions positions) {
        positions.putPosition(PARTIAL_LSN_NAME, 0);
    }

    Commit getCommit() {
        return commit;
    }

    /** Returns null unless Debezium may have renumbered the changes. */
    @Nullable
    ResumedTransaction getResumedTransaction() {
        return resumedTransaction;
    }

    Map<String, Long> getAppliedCounts() {
        return appliedCounts;
    }

    long getAppliedCount(String topic) {
        return appliedCounts.getOrDefault(topic, 0L);
    }

    void countChange(String topic) {
        appliedCounts.merge(topic, 1L, Long::sum);
    }

    /** Adds the progress in topics to the positions. */
    void putSavedPart(Set<String> topics) {
        positions.putPosition(PARTIAL_LSN_NAME, commit.lsn());
        topics.forEach(topic -> positions.putPosition(COUNT_PREFIX + topic, getAppliedCount(topic)));
    }
}
