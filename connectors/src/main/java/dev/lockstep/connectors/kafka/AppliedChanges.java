package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.kafka.DebeziumEvent.Change;
import java.util.List;

/**
 * The last applied change of each partition of Debezium's topics, in the order of the upstream's stream: by the commit that precedes its
 * transaction, and then by its own LSN. That LSN alone gives no order, since a long transaction begins before the short ones that precede it.
 * A repetition of a record without a key can reach another partition, so those count for their topic.
 */
final class AppliedChanges {
    private static final String COMMIT_PREFIX = "previous commit lsn in ";
    private static final String LSN_PREFIX = "change lsn in ";

    private final OpenPositions positions;

    AppliedChanges(OpenPositions positions) {
        this.positions = positions;
    }

    void addChange(PartitionQueue queue, Change change) {
        raisePosition(getScope(queue, change), change.previousCommitLsn(), change.lsn());
    }

    /** Returns whether change, which is at the head of queue, can be a repetition. */
    boolean includesChange(PartitionQueue queue, Change change) {
        return includesPosition(getScope(queue, change), change.previousCommitLsn(), change.lsn());
    }

    /** Counts the transactions up to commitLsn as applied in queues. */
    void skipChanges(List<PartitionQueue> queues, long commitLsn) {
        for (PartitionQueue queue : queues) {
            raisePosition(queue.getTopic(), commitLsn, 0);
            raisePosition(formatPartition(queue), commitLsn, 0);
        }
    }

    private boolean includesPosition(String scope, long previousCommitLsn, long lsn) {
        long appliedCommitLsn = positions.getPosition(COMMIT_PREFIX + scope);
        return previousCommitLsn == appliedCommitLsn
                ? lsn <= positions.getPosition(LSN_PREFIX + scope)
                : previousCommitLsn < appliedCommitLsn;
    }

    private void raisePosition(String scope, long previousCommitLsn, long lsn) {
        if (!includesPosition(scope, previousCommitLsn, lsn)) {
            positions.putPosition(COMMIT_PREFIX + scope, previousCommitLsn);
            positions.putPosition(LSN_PREFIX + scope, lsn);
        }
    }

    private static String getScope(PartitionQueue queue, Change change) {
        return change.change().recordKey() == null ? queue.getTopic() : formatPartition(queue);
    }

    private static String formatPartition(PartitionQueue queue) {
        return queue.getTopic() + "/" + queue.getCursor().getPartition().partition();
    }
}
