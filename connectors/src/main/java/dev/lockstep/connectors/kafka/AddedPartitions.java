package dev.lockstep.connectors.kafka;

import com.google.common.collect.ListMultimap;
import dev.lockstep.connectors.kafka.DebeziumEvent.Change;
import dev.lockstep.connectors.kafka.DebeziumEvent.SnapshotRow;
import dev.lockstep.connectors.source.SourceState;
import java.util.List;
import org.apache.kafka.common.utils.Utils;

/**
 * Finds the rows of Debezium's snapshots that added partitions have put out of order. No transaction counts such a row, so only its
 * partition orders it before the later changes of its key. Once the key has moved to another partition, a delayed or repeated row can
 * arrive after those. It also finds the original of a repeated change whose key has moved.
 */
record AddedPartitions(
        SourceState state,
        OpenPositions positions,
        AppliedChanges appliedChanges,
        ListMultimap<String, PartitionQueue> tableQueues) {
    /** These precede a topic's name in the positions that are its number of partitions, and that before the last addition or 0. */
    private static final String COUNT_PREFIX = "partition count of ";

    private static final String PREVIOUS_COUNT_PREFIX = "previous partition count of ";

    /** Precedes a topic's name in the position that is the number of partitions with which a key was last seen to have moved. */
    private static final String USED_COUNT_PREFIX = "used partition count of ";

    /** Precedes a topic's name in the position that is the previous commit LSN of the first change that was seen with that number. */
    private static final String MOVE_LSN_PREFIX = "first moved key lsn in ";

    /** Precedes a topic's name in the position that is the time of its last change before its last gap of this kind, in microseconds. */
    private static final String GAP_TIME_PREFIX = "late row time in ";

    /** Commits the numbers of partitions that have changed. */
    void recordCounts() {
        for (String topic : tableQueues.keySet()) {
            long savedCount = positions.getPosition(COUNT_PREFIX + topic);
            if (savedCount != tableQueues.get(topic).size()) {
                positions.putPosition(PREVIOUS_COUNT_PREFIX + topic, savedCount);
                positions.putPosition(
                        COUNT_PREFIX + topic, tableQueues.get(topic).size());
                positions.commitTransaction();
            }
        }
    }

    /** Notes an applied change of queue. The producer uses added partitions only after a refresh of its metadata, which a moved key shows. */
    void addChange(PartitionQueue queue, Change change) {
        String topic = queue.getTopic();
        int partitionIndex = queue.getCursor().getPartition().partition();
        int partitionCount = tableQueues.get(topic).size();
        long previousCount = positions.getPosition(PREVIOUS_COUNT_PREFIX + topic);
        byte[] key = change.change().recordKey();
        if (key != null
                && previousCount != 0
                && positions.getPosition(USED_COUNT_PREFIX + topic) < partitionCount
                && computePartition(key, partitionCount) == partitionIndex
                && computePartition(key, previousCount) != partitionIndex) {
            positions.putPosition(USED_COUNT_PREFIX + topic, partitionCount);
            positions.putPosition(MOVE_LSN_PREFIX + topic, change.previousCommitLsn());
        }
    }

    /** Returns whether change, which is at the head of queue, can repeat an applied one of the partition that its key has before or after the last addition. */
    boolean includesOriginal(PartitionQueue queue, Change change) {
        String topic = queue.getTopic();
        List<PartitionQueue> queues = tableQueues.get(topic);
        long previousCount = positions.getPosition(PREVIOUS_COUNT_PREFIX + topic);
        byte[] key = change.change().recordKey();
        boolean followsMove = positions.getPosition(USED_COUNT_PREFIX + topic) == queues.size()
                && change.previousCommitLsn() > positions.getPosition(MOVE_LSN_PREFIX + topic);
        if (key == null || previousCount == 0 || followsMove) {
            return false;
        }
        List<Long> indexes = List.of(computePartition(key, previousCount), computePartition(key, queues.size()));
        return queues.stream()
                .anyMatch(other ->
                        indexes.contains((long) other.getCursor().getPartition().partition())
                                && appliedChanges.includesChange(other, change));
    }

    /**
     * Returns whether a later change of the key of row, which is at the head of queue, may be applied. The row must then be omitted, so
     * this saves and throws a gap unless the row precedes an earlier one.
     */
    boolean checkLateRow(PartitionQueue queue, SnapshotRow row) {
        String topic = queue.getTopic();
        List<PartitionQueue> queues = tableQueues.get(topic);
        byte[] key = row.change().recordKey();
        long usedCount = positions.getPosition(USED_COUNT_PREFIX + topic);
        if (key == null || usedCount == 0) {
            return false;
        }
        long currentIndex = computePartition(key, usedCount);
        // A row can be the first record with a newer number of partitions.
        boolean isLate = computePartition(key, queues.size())
                        != queue.getCursor().getPartition().partition()
                && queues.stream()
                        .anyMatch(other -> other.getCursor().getPartition().partition() == currentIndex
                                && appliedChanges.hasChangeAfter(other, row));
        if (isLate
                && AppliedChanges.getTimeMicros(row.change(), row.recordMillis())
                        > positions.getPosition(GAP_TIME_PREFIX + topic)) {
            long gapMicros = queues.stream()
                    .mapToLong(appliedChanges::getLastChangeMicros)
                    .max()
                    .orElseThrow();
            throw positions.saveGap(
                    state,
                    queue.describeFirstRecord()
                            + " is a snapshot's row that has arrived after later changes, since its topic has got more partitions;"
                            + " such rows are omitted, so take an incremental snapshot of the table afterward",
                    () -> positions.putPosition(GAP_TIME_PREFIX + topic, gapMicros));
        }
        return isLate;
    }

    /** This is the producer's default partitioner. */
    private static long computePartition(byte[] key, long partitionCount) {
        return Utils.toPositive(Utils.murmur2(key)) % partitionCount;
    }
}
