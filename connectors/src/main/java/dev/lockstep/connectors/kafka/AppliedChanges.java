package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.kafka.DebeziumEvent.Change;
import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;
import dev.lockstep.connectors.kafka.DebeziumEvent.SnapshotRow;
import dev.lockstep.connectors.kafka.format.DebeziumChange;
import java.util.Collection;
import java.util.List;

/**
 * How far the upstream's stream is applied, which tells repeated records from new ones. It keeps the last commit, and the last change of
 * each partition in the order of the stream: by the commit that precedes its
 * transaction, and then by its own LSN. That LSN alone gives no order, since a long transaction begins before the short ones that precede it.
 * A repetition of a record without a key can reach another partition, so those count for their topic.
 */
final class AppliedChanges {
    private static final String COMMIT_PREFIX = "previous commit lsn in ";
    private static final String LSN_PREFIX = "change lsn in ";
    /** Precedes a partition's name in the position that is the time of its last change, in microseconds. */
    private static final String TIME_PREFIX = "change time in ";
    /** Precedes a scope in the position that is the LSN of its last delete, until the insert of that key update is applied. */
    private static final String DELETE_PREFIX = "delete lsn in ";
    /** Precedes a topic's name in the position that is the commit LSN of its last truncation. */
    private static final String TRUNCATION_PREFIX = "truncation lsn in ";

    static final String COMMIT_LSN_NAME = "commit lsn";
    /** The highest commit time of the applied transactions. */
    static final String COMMIT_TIME_NAME = "commit time";
    /** The record timestamp at which Debezium has last begun a stream without an earlier position, and that snapshot's transaction. */
    private static final String START_TIME_NAME = "stream start time";

    private static final String START_TRANSACTION_NAME = "stream start transaction";

    /** The record timestamp of the last END record if that was repeated without its changes, or else 0. */
    static final String RESTART_TIME_NAME = "restart time";

    /** The commit LSN of the first transaction after Debezium has last lost its position. */
    private static final String LOST_POSITION_NAME = "commit lsn after lost position";

    private final OpenPositions positions;

    AppliedChanges(OpenPositions positions) {
        this.positions = positions;
    }

    long getCommitLsn() {
        return positions.getPosition(COMMIT_LSN_NAME);
    }

    long getCommitTimeMillis() {
        return positions.getPosition(COMMIT_TIME_NAME);
    }

    long getRestartMillis() {
        return positions.getPosition(RESTART_TIME_NAME);
    }

    void putRestartMillis(long recordMillis) {
        positions.putPosition(RESTART_TIME_NAME, recordMillis);
    }

    boolean hasCommit() {
        return getCommitTimeMillis() > 0;
    }

    boolean hasChange(Collection<PartitionQueue> queues) {
        return queues.stream()
                .flatMap(queue -> listScopes(queue).stream())
                .anyMatch(scope -> positions.getPosition(LSN_PREFIX + scope) > 0);
    }

    void addCommit(Commit commit) {
        positions.putPosition(COMMIT_LSN_NAME, commit.lsn());
        positions.raisePosition(COMMIT_TIME_NAME, commit.timeMillis());
    }

    /** Counts the transactions through commit as applied, with a change in each of queues. */
    void continueAfter(AppliedCommit commit, Collection<PartitionQueue> queues) {
        positions.putPosition(COMMIT_LSN_NAME, commit.lsn());
        positions.putPosition(COMMIT_TIME_NAME, commit.timeMillis());
        putRestartMillis(commit.restartMillis());
        for (PartitionQueue queue : queues) {
            listScopes(queue).forEach(scope -> raisePosition(scope, commit.lsn() - 1, commit.lsn()));
        }
    }

    void addChange(PartitionQueue queue, Change change, Commit commit) {
        String scope = getScope(queue, change);
        if (isInsertAfterDelete(scope, change)) {
            positions.putPosition(DELETE_PREFIX + scope, 0);
        } else if (change.change().operation() == DebeziumChange.Operation.DELETE && !includesChange(queue, change)) {
            positions.putPosition(DELETE_PREFIX + scope, change.lsn());
        }
        raisePosition(scope, change.previousCommitLsn(), change.lsn());
        positions.putPosition(
                TIME_PREFIX + formatPartition(queue), getTimeMicros(change.change(), change.recordMillis()));
        if (change.change().operation() == DebeziumChange.Operation.TRUNCATE) {
            positions.putPosition(TRUNCATION_PREFIX + queue.getTopic(), commit.lsn());
        }
    }

    /** Returns whether change, which is at the head of queue, can be a repetition. */
    boolean includesChange(PartitionQueue queue, Change change) {
        String scope = getScope(queue, change);
        return includesPosition(scope, change.previousCommitLsn(), change.lsn()) && !isInsertAfterDelete(scope, change);
    }

    /** An update of a key is a delete and an insert with one LSN. Returns whether change is that insert, and the delete is the last change of scope. */
    private boolean isInsertAfterDelete(String scope, Change change) {
        return change.change().operation() != DebeziumChange.Operation.DELETE
                && change.lsn() == positions.getPosition(DELETE_PREFIX + scope)
                && change.lsn() == positions.getPosition(LSN_PREFIX + scope);
    }

    /**
     * Returns whether row, which is at the head of queue, precedes an applied truncation or an applied change of its partition. Every row
     * that exists after a truncation has a change of its own. A row that follows a later change in its partition is a repetition.
     */
    boolean isOutdated(PartitionQueue queue, SnapshotRow row) {
        return hasChangeAfter(queue, row) || row.getStreamLsn() < getTruncationLsn(queue.getTopic());
    }

    /** Returns the commit LSN of the last applied truncation in topic, or 0. */
    long getTruncationLsn(String topic) {
        return positions.getPosition(TRUNCATION_PREFIX + topic);
    }

    /** Returns whether the last applied change of queue follows row in the stream. */
    boolean hasChangeAfter(PartitionQueue queue, SnapshotRow row) {
        String scope = formatPartition(queue);
        long previousCommitLsn = positions.getPosition(COMMIT_PREFIX + scope);
        long changeLsn = positions.getPosition(LSN_PREFIX + scope);
        // LSNs alone give no order within a transaction, and a repetition has its original's time.
        long delayMicros = getLastChangeMicros(queue) - getTimeMicros(row.change(), row.recordMillis());
        boolean precedesChange = previousCommitLsn == row.previousCommitLsn()
                ? delayMicros > 0 || changeLsn > row.lsn()
                : previousCommitLsn > row.previousCommitLsn();
        return changeLsn > 0 && delayMicros >= 0 && precedesChange;
    }

    long getLastChangeMicros(PartitionQueue queue) {
        return positions.getPosition(TIME_PREFIX + formatPartition(queue));
    }

    /** Returns whether change, which is of commit, follows applied commits of which Debezium no longer knows, and that gap is not saved yet. */
    boolean followsLostPosition(Change change, Commit commit) {
        return change.previousCommitLsn() == 0
                && getCommitLsn() != 0
                && positions.getPosition(LOST_POSITION_NAME) != commit.lsn();
    }

    void markLostPosition(Commit commit) {
        positions.putPosition(LOST_POSITION_NAME, commit.lsn());
    }

    /** Returns whether a change or commit belongs to a stream that a later snapshot has ended. No replay completes its transaction. */
    boolean isSuperseded(long transactionId, long recordMillis) {
        return recordMillis < positions.getPosition(START_TIME_NAME)
                && transactionId != positions.getPosition(START_TRANSACTION_NAME);
    }

    /** Counts the transactions up to commitLsn as applied in queues. */
    void skipChanges(List<PartitionQueue> queues, long commitLsn) {
        queues.forEach(queue -> listScopes(queue).forEach(scope -> raisePosition(scope, commitLsn, 0)));
    }

    /** Removes all LSNs, since those of the following records do not continue them. */
    void clearLsns(Collection<PartitionQueue> queues) {
        positions.putPosition(COMMIT_LSN_NAME, 0);
        for (PartitionQueue queue : queues) {
            positions.putPosition(TRUNCATION_PREFIX + queue.getTopic(), 0);
            for (String scope : listScopes(queue)) {
                positions.putPosition(COMMIT_PREFIX + scope, 0);
                positions.putPosition(LSN_PREFIX + scope, 0);
            }
        }
    }

    /** Begins a new stream with the snapshot of firstRow, before which Debezium knows no commit. */
    void startStream(Collection<PartitionQueue> queues, SnapshotRow firstRow) {
        clearLsns(queues);
        positions.putPosition(COMMIT_TIME_NAME, 0);
        putRestartMillis(0);
        positions.putPosition(START_TIME_NAME, firstRow.recordMillis());
        // A blocking snapshot can interrupt the stream's first transaction, and then has its id.
        positions.putPosition(START_TRANSACTION_NAME, firstRow.change().transactionId());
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

    static long getTimeMicros(DebeziumChange change, long recordMillis) {
        return change.createdMicros() == 0 ? recordMillis * 1000 : change.createdMicros();
    }

    private static String getScope(PartitionQueue queue, Change change) {
        return change.change().recordKey() == null ? queue.getTopic() : formatPartition(queue);
    }

    private static List<String> listScopes(PartitionQueue queue) {
        return List.of(queue.getTopic(), formatPartition(queue));
    }

    private static String formatPartition(PartitionQueue queue) {
        return queue.getTopic() + "/" + queue.getCursor().getPartition().partition();
    }
}
