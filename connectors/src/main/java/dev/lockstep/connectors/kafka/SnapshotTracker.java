package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;
import dev.lockstep.connectors.kafka.DebeziumEvent.SnapshotRow;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.source.SourceState;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Identifies Debezium's current snapshot, and keeps a source's tables unavailable until they equal an upstream commit. No record proves
 * that. Debezium marks only the last row of each table, in one of its partitions. Unless it has just created its slot, it also reads each
 * table at another time, and then streams transactions that the rows partly include. The operator therefore confirms that the rows and
 * those transactions are in Kafka, and the source applies every partition up to its end offset.
 */
final class SnapshotTracker {
    private static final String REASON =
            "the source awaits the end of Debezium's snapshot or its first transaction, and then snapshot_delivered = true";
    /** 0 before the first snapshot. */
    private static final String LSN_NAME = "snapshot lsn";
    /** 1 once the tables have become available, until the next row of a snapshot. */
    static final String COMPLETE_NAME = "snapshot is complete";
    /** Precedes a topic's name in the position that is the highest ordinal of its {@link Stage}. */
    private static final String STAGE_PREFIX = "snapshot stage in ";
    /** The record timestamp of the row that began the snapshot. An END record that was sent by then can reach Kafka later. */
    private static final String FIRST_ROW_TIME_NAME = "first snapshot row time";
    /** The highest record timestamp of the snapshot's rows. */
    private static final String LAST_ROW_TIME_NAME = "snapshot row time";
    /** The record timestamp of the first END record after the snapshot, or 0. A later row is of another snapshot, whatever its LSN. */
    private static final String NEXT_COMMIT_TIME_NAME = "commit time after snapshot";

    /** 1 once a snapshot has begun with a gap, and so adds to earlier rows. */
    private static final String FOLLOWS_GAP_NAME = "snapshot follows gap";

    /** 1 from a gap at incremental rows that may be newer than the stream, until the tables become available. */
    private static final String EARLY_ROWS_NAME = "snapshot has early rows";

    /** 1 from an accepted loss of records in an incomplete snapshot, whose last rows may be among the lost records, until the tables become available. */
    private static final String LOST_ROWS_NAME = "snapshot may lack rows";

    /** Unless 0, the offset of the transaction topic up to which a dropped source may have applied transactions beyond start_offsets. */
    private static final String OVERLAP_END_NAME = "end of overlap with former source";

    private static final String OVERLAP_REASON =
            "the source is applying the transactions after start_offsets that were in Kafka at its first start";

    /** The ordinal is stored. */
    private enum Stage {
        UNKNOWN,
        STARTED,
        TABLE_ENDED,
        ALL_ENDED
    }

    private final SourceState state;
    private final Set<String> topics;
    private final OpenPositions positions;
    private final boolean isDeliveryConfirmed;
    private final Duration quietInterval;
    private boolean needsConfirmation;
    private IntervalTimer quietTimer;
    private @Nullable Map<TopicPartition, Long> endOffsets;
    private boolean isMarkedPartial;

    /** The end offsets are fetched only after quietInterval without a row or an overlapping transaction, in case of an early confirmation. */
    SnapshotTracker(
            SourceState state,
            Set<String> topics,
            OpenPositions positions,
            boolean isDeliveryConfirmed,
            Duration quietInterval) {
        this.isDeliveryConfirmed = isDeliveryConfirmed;
        this.state = state;
        this.topics = topics;
        this.positions = positions;
        this.quietInterval = quietInterval;
        quietTimer = new IntervalTimer(quietInterval);
    }

    boolean hasStarted() {
        return positions.getPosition(LSN_NAME) != 0;
    }

    /** Returns whether the tables have only the rows of one unfinished snapshot, which precedes that of row. */
    boolean isUnfinishedBefore(SnapshotRow row) {
        return !isComplete()
                && !listStages().contains(Stage.ALL_ENDED)
                && !followsGap()
                && row.lsn() > positions.getPosition(LSN_NAME);
    }

    boolean followsGap() {
        return positions.getPosition(FOLLOWS_GAP_NAME) == 1;
    }

    void markGap() {
        positions.putPosition(FOLLOWS_GAP_NAME, 1);
    }

    /** Makes the incremental rows count like those of any other snapshot, which the stream has yet to catch up with. */
    void markEarlyRows() {
        positions.putPosition(EARLY_ROWS_NAME, 1);
        positions.putPosition(COMPLETE_NAME, 0);
    }

    /** Notes in the writer's open transaction that it accepts a gap with lost records. */
    void markAcceptedGap() {
        if (!isComplete()) {
            positions.putPosition(LOST_ROWS_NAME, 1);
        }
        // A replaced or truncated topic may never reach that offset.
        positions.putPosition(OVERLAP_END_NAME, 0);
        positions.writePositions();
    }

    boolean acceptsEarlyRows() {
        return positions.getPosition(EARLY_ROWS_NAME) == 1;
    }

    boolean isComplete() {
        return positions.getPosition(COMPLETE_NAME) == 1;
    }

    /** Returns whether only the operator's confirmation is missing. */
    boolean needsConfirmation() {
        return needsConfirmation;
    }

    /** Adds the tables' availability to the open transaction. */
    void updateAvailability() {
        if (!isComplete()) {
            state.hideTables(REASON, false);
        } else if (positions.getPosition(OVERLAP_END_NAME) != 0) {
            state.hideTables(OVERLAP_REASON, false);
        } else {
            state.revealTables();
        }
    }

    /** Keeps the tables hidden until commitQueue has passed its element of currentEndOffsets, since they may be ahead of start_offsets. */
    void beginOverlap(PartitionQueue commitQueue, Map<TopicPartition, Long> currentEndOffsets) {
        positions.putPosition(
                OVERLAP_END_NAME,
                requireNonNull(currentEndOffsets.get(commitQueue.getCursor().getPartition())));
    }

    /** Call it only while no transaction is open or partly saved. */
    void endOverlapIfPassed(PartitionQueue commitQueue) {
        long endOffset = positions.getPosition(OVERLAP_END_NAME);
        if (endOffset != 0
                && commitQueue.hasPassed(Map.of(commitQueue.getCursor().getPartition(), endOffset))) {
            positions.putPosition(OVERLAP_END_NAME, 0);
            updateAvailability();
        }
    }

    /** Returns whether row is of the current snapshot, as far as the head of commitQueue shows. */
    boolean isCurrentRow(SnapshotRow row, PartitionQueue commitQueue) {
        long nextCommitMillis = positions.getPosition(NEXT_COMMIT_TIME_NAME);
        if (nextCommitMillis == 0 && commitQueue.peekEvent() instanceof Commit commit) {
            nextCommitMillis = commit.recordMillis();
        }
        return row.lsn() == positions.getPosition(LSN_NAME)
                && (nextCommitMillis == 0 || row.recordMillis() <= nextCommitMillis);
    }

    /** Notes a row of the current snapshot, which hides the tables from the open transaction on. */
    void addRow(String topic, SnapshotRow row) {
        if (!isMarkedPartial) {
            state.hideTables(REASON, true);
            positions.putPosition(COMPLETE_NAME, 0L);
            isMarkedPartial = true;
        }
        Stage stage = switch (row.marker()) {
            case "last" -> Stage.ALL_ENDED;
            case "last_in_data_collection" -> Stage.TABLE_ENDED;
            // The only row of a table may be marked as the first.
            case "first", "first_in_data_collection", "incremental" -> Stage.UNKNOWN;
            default -> Stage.STARTED;
        };
        positions.raisePosition(STAGE_PREFIX + topic, stage.ordinal());
        positions.raisePosition(LAST_ROW_TIME_NAME, row.recordMillis());
        restartQuietInterval();
    }

    /** Notes a transaction that is opened. */
    void addCommit(Commit commit) {
        if (positions.getPosition(NEXT_COMMIT_TIME_NAME) == 0
                && commit.recordMillis() > positions.getPosition(FIRST_ROW_TIME_NAME)) {
            positions.putPosition(NEXT_COMMIT_TIME_NAME, commit.recordMillis());
        }
        if (commit.timeMillis() <= positions.getPosition(LAST_ROW_TIME_NAME)) {
            restartQuietInterval();
        }
    }

    /** Like {@link #startSnapshot}, after another snapshot or a change. An earlier loss of records does not stand for this snapshot's last row. */
    void startLaterSnapshot(SnapshotRow firstRow) {
        // A blocking snapshot may omit a table whose rows the previous snapshot has left incomplete.
        boolean keepsStarted =
                firstRow.previousCommitLsn() != 0 && !isComplete() && positions.getPosition(LOST_ROWS_NAME) == 0;
        List<String> startedNames = topics.stream()
                .map(topic -> STAGE_PREFIX + topic)
                .filter(name -> keepsStarted && positions.getPosition(name) == Stage.STARTED.ordinal())
                .toList();
        startSnapshot(firstRow);
        startedNames.forEach(name -> positions.putPosition(name, Stage.STARTED.ordinal()));
        positions.putPosition(LOST_ROWS_NAME, 0);
    }

    /** Makes the snapshot of firstRow the current one. */
    void startSnapshot(SnapshotRow firstRow) {
        positions.putPosition(LSN_NAME, firstRow.lsn());
        positions.putPosition(FIRST_ROW_TIME_NAME, firstRow.recordMillis());
        positions.putPosition(COMPLETE_NAME, 0L);
        positions.putPosition(NEXT_COMMIT_TIME_NAME, 0L);
        topics.forEach(topic -> positions.putPosition(STAGE_PREFIX + topic, 0L));
    }

    /**
     * Makes the tables available with the open transaction if they equal an upstream commit. No upstream transaction may be open, and no
     * queue may begin with a snapshot's row.
     *
     * @param hasTransaction whether a transaction was read, which Debezium writes only after its snapshot
     */
    void completeIfEnded(
            boolean hasTransaction,
            Collection<PartitionQueue> tableQueues,
            PartitionQueue commitQueue,
            Supplier<Map<TopicPartition, Long>> endOffsetsFetcher) {
        List<Stage> stages = listStages();
        boolean hasLostEnd = positions.getPosition(LOST_ROWS_NAME) == 1
                && positions.getPosition(NEXT_COMMIT_TIME_NAME) >= positions.getPosition(LAST_ROW_TIME_NAME);
        if ((stages.contains(Stage.STARTED) && !hasLostEnd)
                || (stages.contains(Stage.UNKNOWN) && !stages.contains(Stage.ALL_ENDED) && !hasTransaction)) {
            needsConfirmation = false;
            restartQuietInterval();
            return;
        }
        // A change at the start of every partition proves that there is no snapshot.
        needsConfirmation = !isDeliveryConfirmed
                && (hasStarted() || !tableQueues.stream().allMatch(PartitionQueue::hasStreamedEvent));
        if (endOffsets == null && !needsConfirmation && quietTimer.restartIfElapsed()) {
            endOffsets = endOffsetsFetcher.get();
        }
        Map<TopicPartition, Long> offsets = endOffsets;
        if (offsets == null || needsConfirmation) {
            return;
        }
        boolean hasEnded = (hasStarted() || acceptsEarlyRows())
                ? commitQueue.hasPassed(offsets) && tableQueues.stream().allMatch(queue -> queue.hasPassed(offsets))
                : tableQueues.stream().allMatch(queue -> queue.hasChangeOrReached(offsets));
        if (hasEnded) {
            markComplete();
        }
    }

    /** Makes the tables, which equal an upstream commit, available with the open transaction. */
    void markComplete() {
        positions.putPosition(COMPLETE_NAME, 1L);
        positions.putPosition(EARLY_ROWS_NAME, 0);
        positions.putPosition(LOST_ROWS_NAME, 0);
        isMarkedPartial = false;
        updateAvailability();
    }

    private void restartQuietInterval() {
        quietTimer = new IntervalTimer(quietInterval);
        endOffsets = null;
    }

    private List<Stage> listStages() {
        return topics.stream()
                .map(topic -> Stage.values()[(int) positions.getPosition(STAGE_PREFIX + topic)])
                .toList();
    }
}
