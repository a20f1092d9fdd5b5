package dev.lockstep.connectors.kafka;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.connectors.kafka.DebeziumEvent.Change;
import dev.lockstep.connectors.kafka.DebeziumEvent.Commit;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the end of a transaction within which Debezium may have restarted its numbering. Its END record then counts only the changes after
 * the restart. Those are told from the earlier ones by their record timestamps. The earlier ones precede the end offsets, since Kafka
 * Connect stores a position only after the brokers have acknowledged all records before it.
 */
final class ResumedTransaction {
    private static final Comparator<Change> SEND_ORDER =
            Comparator.comparingLong(Change::recordMillis).thenComparingLong(Change::lsn);

    private final Commit commit;
    private final long restartMillis;
    private final Map<TopicPartition, Long> endOffsets;
    private final Map<String, RangeSet<Long>> ordersByTopic = new HashMap<>();
    private final Map<PartitionQueue, Long> maxLsnsByQueue = new HashMap<>();
    /** The partitions in which a repetition has set rows to earlier values, and has yet to reach the later ones again. */
    private final Set<PartitionQueue> replayingQueues = new HashSet<>();

    /** By topic, the last applied change without a record key. */
    private final Map<String, Change> lastKeylessChanges = new HashMap<>();

    /** endOffsets must have been fetched after commit was read. */
    ResumedTransaction(Commit commit, long restartMillis, Map<TopicPartition, Long> endOffsets) {
        this.commit = commit;
        this.restartMillis = restartMillis;
        this.endOffsets = endOffsets;
    }

    /** Returns whether a change without a record key precedes an applied one, or repeats it. */
    boolean isRepeated(String topic, Change change) {
        Change last = lastKeylessChanges.get(topic);
        if (last == null) {
            return false;
        }
        return followsRestart(change)
                ? getOrders(topic).contains(change.order())
                : SEND_ORDER.compare(change, last) < 0;
    }

    /**
     * Returns whether change is the next one of its topic, in the order in which they were sent, or repeats an applied one.
     *
     * @param queues those of the topic, which begin with no repeated change
     */
    boolean isDue(Change change, List<PartitionQueue> queues) {
        boolean isFirst = queues.stream()
                .allMatch(queue -> queue.peekEvent() instanceof Change other
                        ? other.transactionId() != commit.transactionId()
                                || followsRestart(other)
                                || SEND_ORDER.compare(other, change) >= 0
                        : queue.hasEventOrReached(endOffsets));
        return isFirst
                && (!followsRestart(change)
                        || change.order() == 1
                        || getOrders(queues.getFirst().getTopic()).contains(change.order() - 1));
    }

    /** needsMerge says whether change has no record key, and its topic several partitions. */
    void addChange(PartitionQueue queue, Change change, boolean needsMerge) {
        if (needsMerge) {
            lastKeylessChanges.put(queue.getTopic(), change);
        } else if (change.lsn() < maxLsnsByQueue.merge(queue, change.lsn(), Math::max)) {
            replayingQueues.add(queue);
        } else {
            replayingQueues.remove(queue);
        }
        if (followsRestart(change)) {
            getOrders(queue.getTopic()).add(Range.openClosed(change.order() - 1, change.order()));
        }
    }

    boolean isComplete(Collection<PartitionQueue> queues) {
        return replayingQueues.isEmpty()
                && queues.stream()
                        .allMatch(queue -> queue.hasChangeOrReached(endOffsets) && hasAllOrders(queue.getTopic()));
    }

    private boolean followsRestart(Change change) {
        return change.recordMillis() >= restartMillis;
    }

    private boolean hasAllOrders(String topic) {
        long changeCount = commit.changeCountsByTopic().getOrDefault(topic, 0L);
        return changeCount == 0 || getOrders(topic).encloses(Range.openClosed(0L, changeCount));
    }

    private RangeSet<Long> getOrders(String topic) {
        return ordersByTopic.computeIfAbsent(topic, _ -> TreeRangeSet.create());
    }
}
