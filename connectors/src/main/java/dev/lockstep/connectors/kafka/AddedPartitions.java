package dev.lockstep.connectors.kafka;

import com.google.common.collect.ListMultimap;
import dev.lockstep.connectors.kafka.DebeziumEvent.SnapshotRow;
import dev.lockstep.connectors.source.SourceState;
import java.util.List;
import org.apache.kafka.common.utils.Utils;

/**
 * Finds the rows of Debezium's snapshots that added partitions have put out of order. No transaction counts such a row, so only its
 * partition orders it before the later changes of its key. Once the key has moved to another partition, a delayed or repeated row can
 * arrive after those.
 */
record AddedPartitions(
        SourceState state,
        OpenPositions positions,
        AppliedChanges appliedChanges,
        ListMultimap<String, PartitionQueue> tableQueues) {
    /** Precedes a topic's name in the position that is its number of partitions at the source's first start. */
    private static final String FIRST_COUNT_PREFIX = "first partition count of ";

    /** Precedes a topic's name in the position that is the time of its last change before its last gap of this kind, in microseconds. */
    private static final String GAP_TIME_PREFIX = "late row time in ";

    /** Commits the numbers of partitions, unless an earlier start has. */
    void recordFirstCounts() {
        for (String topic : tableQueues.keySet()) {
            if (positions.getPosition(FIRST_COUNT_PREFIX + topic) == 0) {
                positions.putPosition(
                        FIRST_COUNT_PREFIX + topic, tableQueues.get(topic).size());
                positions.commitTransaction();
            }
        }
    }

    /**
     * Returns whether a later change of the key of row, which is at the head of queue, may be applied. The row must then be omitted, so
     * this saves and throws a gap unless the row precedes an earlier one.
     */
    boolean checkLateRow(PartitionQueue queue, SnapshotRow row) {
        String topic = queue.getTopic();
        List<PartitionQueue> queues = tableQueues.get(topic);
        byte[] key = row.change().recordKey();
        if (key == null || queues.size() == positions.getPosition(FIRST_COUNT_PREFIX + topic)) {
            return false;
        }
        // This is the producer's default partitioner.
        int currentIndex = Utils.toPositive(Utils.murmur2(key)) % queues.size();
        boolean isLate = queues.stream()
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
}
