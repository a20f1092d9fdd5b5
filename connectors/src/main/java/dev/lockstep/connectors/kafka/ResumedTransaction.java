package dev.lockstep.connectors.kafka;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.connectors.kafka.DebeziumEvent.Change;
import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the end of a transaction within which Debezium may have restarted its numbering. Its END record then counts only the changes after
 * the restart. Those are told from the earlier ones by their record timestamps. The earlier ones precede the end offsets, since Kafka
 * Connect stores a position only after the brokers have acknowledged all records before it.
 */
final class ResumedTransaction {
    private final Commit commit;
    private final long restartMillis;
    private final Map<TopicPartition, Long> endOffsets;
    private final Map<String, RangeSet<Long>> ordersByTopic = new HashMap<>();
    private final Map<PartitionQueue, Long> maxLsnsByQueue = new HashMap<>();
    /** The partitions in which a repetition has set rows to earlier values, and has yet to reach the later ones again. */
    private final Set<PartitionQueue> replayingQueues = new HashSet<>();

    /** endOffsets must have been fetched after commit was read. */
    ResumedTransaction(Commit commit, long restartMillis, Map<TopicPartition, Long> endOffsets) {
        this.commit = commit;
        this.restartMillis = restartMillis;
        this.endOffsets = endOffsets;
    }

    void addChange(PartitionQueue queue, Change change) {
        if (change.lsn() < maxLsnsByQueue.merge(queue, change.lsn(), Math::max)) {
            replayingQueues.add(queue);
        } else {
            replayingQueues.remove(queue);
        }
        if (change.recordMillis() >= restartMillis) {
            getOrders(queue.getTopic()).add(Range.openClosed(change.order() - 1, change.order()));
        }
    }

    boolean isComplete(Collection<PartitionQueue> queues) {
        return replayingQueues.isEmpty()
                && queues.stream()
                        .allMatch(queue -> queue.hasChangeOrReached(endOffsets) && hasAllOrders(queue.getTopic()));
    }

    private boolean hasAllOrders(String topic) {
        long changeCount = commit.changeCountsByTopic().getOrDefault(topic, 0L);
        return changeCount == 0 || getOrders(topic).encloses(Range.openClosed(0L, changeCount));
    }

    private RangeSet<Long> getOrders(String topic) {
        return ordersByTopic.computeIfAbsent(topic, _ -> TreeRangeSet.create());
    }
}
