package dev.lockstep.connectors.kafka;

import dev.lockstep.connectors.kafka.format.RowWriter;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.source.SourceState;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a source's tables unavailable until Debezium's snapshot is complete. Debezium marks only the last row of each table, in one of
 * its partitions, and nothing for an empty table. Only a change in every partition proves that no row is still on its way.
 * Otherwise the operator confirms the delivery, and the source then reads every partition to its end offset.
 */
final class SnapshotTracker {
    /** The end offsets are fetched only after this long without a row. */
    private static final Duration QUIET_INTERVAL = Duration.ofSeconds(2);

    private static final String REASON =
            "the source awaits the end of Debezium's snapshot or its first transaction, and then snapshot_delivered = true";
    private static final String LSN_NAME = "snapshot lsn";
    /** 1 once the tables have become available, until the next row of a snapshot. */
    private static final String COMPLETE_NAME = "snapshot is complete";
    /** Precedes a topic's name in the position that is the highest ordinal of its {@link Stage}. */
    private static final String STAGE_PREFIX = "snapshot stage in ";

    /** The ordinal is stored. */
    private enum Stage {
        UNKNOWN,
        STARTED,
        TABLE_ENDED,
        ALL_ENDED
    }

    private final SourceState state;
    private final Map<String, RowWriter> tablesByTopic;
    private final OpenPositions positions;
    private final boolean isDeliveryConfirmed;
    private boolean needsConfirmation;
    private IntervalTimer quietTimer = new IntervalTimer(QUIET_INTERVAL);
    private @Nullable Map<TopicPartition, Long> endOffsets;
    private boolean isMarkedPartial;

    SnapshotTracker(
            SourceState state,
            Map<String, RowWriter> tablesByTopic,
            OpenPositions positions,
            boolean isDeliveryConfirmed) {
        this.isDeliveryConfirmed = isDeliveryConfirmed;
        this.state = state;
        this.tablesByTopic = tablesByTopic;
        this.positions = positions;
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
        if (isComplete()) {
            state.revealTables();
        } else {
            state.hideTables(REASON, false);
        }
    }

    boolean isOfAnotherSnapshot(DebeziumEvent.SnapshotRow row) {
        return row.lsn() != positions.getPosition(LSN_NAME);
    }

    /** Returns whether row must be applied. A snapshot that Debezium has started again replaces the rows of the interrupted one. */
    boolean admitRow(String topic, DebeziumEvent.SnapshotRow row) {
        long lsn = positions.getPosition(LSN_NAME);
        if (row.lsn() < lsn) {
            return false;
        }
        if (row.lsn() > lsn) {
            if (lsn != 0) {
                tablesByTopic.values().forEach(RowWriter::deleteAllRows);
            }
            startSnapshot(row.lsn());
        }
        if (!isMarkedPartial) {
            state.hideTables(REASON, true);
            positions.putPosition(COMPLETE_NAME, 0L);
            isMarkedPartial = true;
        }
        Stage stage = switch (row.marker()) {
            case "last" -> Stage.ALL_ENDED;
            case "last_in_data_collection" -> Stage.TABLE_ENDED;
            // The only row of a table may be marked as the first.
            case "first", "first_in_data_collection" -> Stage.UNKNOWN;
            default -> Stage.STARTED;
        };
        positions.raisePosition(STAGE_PREFIX + topic, stage.ordinal());
        quietTimer = new IntervalTimer(QUIET_INTERVAL);
        endOffsets = null;
        return true;
    }

    /** Expects the rows of the snapshot at lsn, from the next commit on. */
    void startSnapshot(long lsn) {
        positions.putPosition(LSN_NAME, lsn);
        positions.putPosition(COMPLETE_NAME, 0L);
        tablesByTopic.keySet().forEach(topic -> positions.putPosition(STAGE_PREFIX + topic, 0L));
    }

    /**
     * Makes the tables available with the open transaction if the snapshot has ended. No queue may begin with a row of it.
     *
     * @param hasTransaction whether a transaction was read, which Debezium writes only after its snapshot
     */
    void completeIfEnded(
            boolean hasTransaction,
            Collection<PartitionQueue> queues,
            Supplier<Map<TopicPartition, Long>> endOffsetsFetcher) {
        needsConfirmation = false;
        List<Stage> stages = tablesByTopic.keySet().stream()
                .map(topic -> Stage.values()[(int) positions.getPosition(STAGE_PREFIX + topic)])
                .toList();
        if (stages.contains(Stage.STARTED)
                || (stages.contains(Stage.UNKNOWN) && !stages.contains(Stage.ALL_ENDED) && !hasTransaction)) {
            quietTimer = new IntervalTimer(QUIET_INTERVAL);
            return;
        }
        if (endOffsets == null && quietTimer.restartIfElapsed()) {
            endOffsets = endOffsetsFetcher.get();
        }
        Map<TopicPartition, Long> offsets = endOffsets;
        if (offsets == null || !queues.stream().allMatch(queue -> queue.hasChangeOrReached(offsets))) {
            return;
        }
        needsConfirmation = !isDeliveryConfirmed
                && !queues.stream().allMatch(queue -> queue.peekEvent() instanceof DebeziumEvent.Change);
        if (!needsConfirmation) {
            positions.putPosition(COMPLETE_NAME, 1L);
            isMarkedPartial = false;
            state.revealTables();
        }
    }
}
