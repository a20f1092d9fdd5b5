package dev.lockstep.connectors.kafka;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.connectors.kafka.DebeziumEvent.Change;
import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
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

    /** endOffsets must have been fetched after commit was read. */
    ResumedTransaction(Commit commit, long restartMillis, Map<TopicPartition, Long> endOffsets) {
        this.commit = commit;
        this.restartMillis = restartMillis;
        this.endOffsets = endOffsets;
    }

    void addChange(String topic, Change change) {
        if (change.recordMillis() >= restartMillis) {
            getOrders(topic).add(Range.openClosed(change.order() - 1, change.order()));
        }
    }

    boolean isComplete(Collection<PartitionQueue> queues) {
        return queues.stream()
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
