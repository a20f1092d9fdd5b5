package dev.lockstep.connectors.kafka;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;
import dev.lockstep.connectors.kafka.DebeziumEvent.SnapshotRow;
import dev.lockstep.connectors.kafka.format.DebeziumWriter;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.TableScan;
import dev.lockstep.core.TableDefinition;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a further snapshot in Debezium's topics means. The row of any snapshot but the current one stays in its queue until all that
 * precedes it in the stream is applied, so the decision does not depend on the order in which the partitions are read.
 */
final class SnapshotSuccession {
    /** The record timestamp of the transaction topic's first BEGIN record. */
    private static final String FIRST_BEGIN_TIME_NAME = "first begin time";

    private final GatewayAccess cluster;
    private final boolean hasStartOffsets;
    private final SourceState state;
    private final OpenPositions positions;
    private final AppliedChanges appliedChanges;
    private final SnapshotTracker snapshot;
    private final Collection<DebeziumWriter> tables;
    private final Collection<PartitionQueue> tableQueues;
    /** The end offsets that were fetched after a row of the next snapshot was read. */
    private @Nullable Map<TopicPartition, Long> barrierOffsets;

    SnapshotSuccession(
            GatewayAccess cluster,
            boolean hasStartOffsets,
            SourceState state,
            OpenPositions positions,
            AppliedChanges appliedChanges,
            SnapshotTracker snapshot,
            Collection<DebeziumWriter> tables,
            Collection<PartitionQueue> tableQueues) {
        this.cluster = cluster;
        this.hasStartOffsets = hasStartOffsets;
        this.state = state;
        this.positions = positions;
        this.appliedChanges = appliedChanges;
        this.snapshot = snapshot;
        this.tables = tables;
        this.tableQueues = tableQueues;
    }

    /** Notes the BEGIN record that the cursor of commits is reading. */
    static void recordBegin(PartitionQueue commits, long recordMillis) {
        if (commits.getPosition(FIRST_BEGIN_TIME_NAME) == null) {
            commits.putPosition(FIRST_BEGIN_TIME_NAME, recordMillis);
        }
    }

    /** Returns the queue with the earliest row of a snapshot after the current one, if any. */
    @Nullable
    PartitionQueue findNextSnapshot(PartitionQueue commits) {
        return tableQueues.stream()
                .filter(queue -> queue.peekSnapshotRow() != null && !snapshot.isCurrentRow(getFirstRow(queue), commits))
                .min(Comparator.comparing(
                        SnapshotSuccession::getFirstRow,
                        Comparator.comparingLong(SnapshotRow::recordMillis).thenComparingLong(SnapshotRow::lsn)))
                .orElse(null);
    }

    private static SnapshotRow getFirstRow(PartitionQueue queue) {
        return requireNonNull(queue.peekSnapshotRow());
    }

    /** Starts the next snapshot if no earlier record can be applied any more, and returns whether it has. Throws if that is a gap. */
    boolean startNextSnapshot(
            PartitionQueue commits, boolean hasOpenTransaction, Supplier<Map<TopicPartition, Long>> endOffsetsFetcher) {
        PartitionQueue queue = findNextSnapshot(commits);
        if (queue == null) {
            return false;
        }
        if (barrierOffsets == null) {
            barrierOffsets = endOffsetsFetcher.get();
        }
        Map<TopicPartition, Long> endOffsets = barrierOffsets;
        SnapshotRow row = getFirstRow(queue);
        if (commits.awaitsFetch()
                || !commits.hasEventOrReached(endOffsets)
                || !tableQueues.stream().allMatch(other -> other.hasEventOrReached(endOffsets))
                || (!hasOpenTransaction && commits.peekEvent() instanceof Commit next && row.followsCommit(next))) {
            return false;
        }
        barrierOffsets = null;
        if (!snapshot.hasStarted() && !appliedChanges.hasChange(tableQueues)) {
            startFirstSnapshot(queue, row);
        } else if (!hasOpenTransaction && isInterruptedBefore(row, commits)) {
            tables.forEach(DebeziumWriter::deleteAllRows);
            startLaterSnapshot(row);
        } else {
            throw positions.saveGap(
                    state,
                    queue.describeSnapshotRow()
                            + " is of a new snapshot, so Debezium may have missed changes, and deleted rows would stay",
                    () -> {
                        snapshot.markGap();
                        startLaterSnapshot(row);
                    });
        }
        return true;
    }

    /** The rows that a dropped source has left incomplete are deleted, unless start_offsets may omit their records. Any others may be the only copy, and so are a gap. */
    private void startFirstSnapshot(PartitionQueue queue, SnapshotRow row) {
        positions.saveCommitted();
        Set<Integer> partialTableIds = state.takeOverPartialTables();
        for (DebeziumWriter target : tables) {
            TableDefinition table = target.getTable();
            if (partialTableIds.contains(table.id()) && !hasStartOffsets) {
                target.deleteAllRows();
            } else if (!snapshot.followsGap()
                    && new TableScan(cluster, table, "true", table.primaryKey()).fetchBatch() != null) {
                throw positions.saveGap(
                        state,
                        queue.describeSnapshotRow()
                                + " begins a snapshot, but table \"%s\" has rows, which would stay even if the upstream lacks them"
                                        .formatted(table.name()),
                        snapshot::markGap);
            }
        }
        snapshot.startSnapshot(row);
    }

    /** Returns whether Debezium has begun the snapshot of row instead of ending the current one. Only such a snapshot covers all tables. */
    private boolean isInterruptedBefore(SnapshotRow row, PartitionQueue commits) {
        Long firstBeginMillis = commits.getPosition(FIRST_BEGIN_TIME_NAME);
        boolean hasStreamed = row.previousCommitLsn() != 0
                || appliedChanges.hasCommit()
                || (firstBeginMillis != null && firstBeginMillis <= row.recordMillis());
        return !hasStreamed && snapshot.isUnfinishedBefore(row);
    }

    private void startLaterSnapshot(SnapshotRow row) {
        snapshot.startLaterSnapshot(row);
        if (row.previousCommitLsn() == 0) {
            appliedChanges.startStream(tableQueues, row);
            OpenTransaction.clearSavedPart(positions);
        }
    }
}
