package dev.lockstep.connectors.kafka.sink;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.connectors.kafka.AdvertisedHosts;
import dev.lockstep.connectors.kafka.KafkaClients;
import dev.lockstep.connectors.kafka.KafkaFutures;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.IntervalTimer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Creates and reads a sink's two topics while it connects. */
public final class SinkTopics implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    /** A fetch at the end of one partition delays that of the next. */
    private static final int FETCH_WAIT_MILLIS = 5;

    private static final int INITIAL_OFFSET_COUNT = 16;

    private final Admin admin;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final String dataTopic;
    private final TopicPartition progressPartition;

    public SinkTopics(Map<String, Object> clientSettings, AdvertisedHosts hosts, String dataTopic) {
        this.dataTopic = dataTopic;
        progressPartition = new TopicPartition(getProgressTopic(dataTopic), 0);
        Map<String, Object> settings = new HashMap<>(clientSettings);
        settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, FETCH_WAIT_MILLIS);
        consumer = KafkaClients.createConsumer(settings, hosts);
        consumer.assign(List.of(progressPartition));
        admin = KafkaClients.createAdmin(clientSettings, hosts);
    }

    static String getProgressTopic(String dataTopic) {
        return dataTopic + ".progress";
    }

    /** Creates the missing topics with the brokers' defaults, and describes the data topic. */
    TopicDescription createTopics() {
        createTopic(progressPartition.topic(), Optional.of(1));
        return createTopic(dataTopic, Optional.empty());
    }

    /**
     * Returns whether the data topic has exactly the records that a progress record describes. Either topic may have lost its newest ones.
     *
     * @param endOffsets by partition, with 0 for one that has had no record since the last snapshot began
     */
    public boolean endsAtOffsets(long[] endOffsets, long timestamp) {
        List<TopicPartition> partitions = IntStream.range(0, endOffsets.length)
                .mapToObj(index -> new TopicPartition(dataTopic, index))
                .toList();
        Map<TopicPartition, ListOffsetsResultInfo> latestOffsets =
                KafkaFutures.awaitResult(admin.listOffsets(Maps.toMap(partitions, _ -> OffsetSpec.latest()))
                        .all());
        for (TopicPartition partition : partitions) {
            long endOffset = endOffsets[partition.partition()];
            long latestOffset = requireNonNull(latestOffsets.get(partition)).offset();
            if (latestOffset < endOffset || !endsAtOffset(partition, endOffset, latestOffset, timestamp)) {
                return false;
            }
        }
        return true;
    }

    /** Aborted records can have refilled the offsets of lost ones, so the last record must exist unless retention has deleted it. */
    private boolean endsAtOffset(TopicPartition partition, long endOffset, long latestOffset, long timestamp) {
        if (endOffset == 0) {
            ConsumerRecord<byte[], byte[]> last = latestOffset > 1 ? findLastRecord(partition, 0, latestOffset) : null;
            return last == null || RecordBuffer.parseTimestamp(last.value()) <= timestamp;
        }
        ConsumerRecord<byte[], byte[]> last = findLastRecord(partition, endOffset - 1, latestOffset);
        return last == null ? fetchFirstOffset(partition) >= endOffset : last.offset() == endOffset - 1;
    }

    private long fetchFirstOffset(TopicPartition partition) {
        return requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    }

    /** Returns a recent progress record. A later one may be committing. */
    @Nullable
    Progress readRecentProgress() {
        return readProgressBefore(
                requireNonNull(consumer.endOffsets(List.of(progressPartition)).get(progressPartition)));
    }

    /** Returns the last committed progress record before endOffset, or null if there is none. */
    @Nullable
    Progress readProgressBefore(long endOffset) {
        ConsumerRecord<byte[], byte[]> last = findLastRecord(progressPartition, 0, endOffset);
        return last == null ? null : Progress.parseRecord(last);
    }

    @Override
    public void close() {
        try (consumer) {
            admin.close(Duration.ZERO);
        }
    }

    /** Returns the last committed record from startOffset to before endOffset, or null if there is none. */
    private @Nullable ConsumerRecord<byte[], byte[]> findLastRecord(
            TopicPartition partition, long startOffset, long endOffset) {
        consumer.assign(List.of(partition));
        long firstOffset = Math.max(startOffset, fetchFirstOffset(partition));
        long upperOffset = endOffset;
        for (long offsetCount = INITIAL_OFFSET_COUNT; upperOffset > firstOffset; offsetCount *= 8) {
            long lowerOffset = Math.max(firstOffset, upperOffset - offsetCount);
            ConsumerRecord<byte[], byte[]> last = readLastRecord(partition, lowerOffset, upperOffset);
            if (last != null) {
                return last;
            }
            upperOffset = lowerOffset;
        }
        return null;
    }

    private @Nullable ConsumerRecord<byte[], byte[]> readLastRecord(
            TopicPartition partition, long lowerOffset, long upperOffset) {
        ConsumerRecord<byte[], byte[]> last = null;
        IntervalTimer timer = new IntervalTimer(TIMEOUT);
        consumer.seek(partition, lowerOffset);
        while (consumer.position(partition) < upperOffset) {
            if (timer.restartIfElapsed()) {
                throw ConnectorException.createTransient(
                        "partition=%s has not returned the records before offset=%d within %d s",
                        partition, upperOffset, TIMEOUT.toSeconds());
            }
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                last = record.offset() < upperOffset ? record : last;
            }
        }
        return last;
    }

    /** Describes first, so that existing topics need no permission to create them. A broker learns of a new topic with a delay. */
    private TopicDescription createTopic(String name, Optional<Integer> partitionCount) {
        IntervalTimer timer = new IntervalTimer(TIMEOUT);
        while (true) {
            try {
                return KafkaFutures.awaitResult(requireNonNull(
                        admin.describeTopics(List.of(name)).topicNameValues().get(name)));
            } catch (UnknownTopicOrPartitionException failure) {
                if (timer.restartIfElapsed()) {
                    throw failure;
                }
            }
            try {
                KafkaFutures.awaitResult(
                        admin.createTopics(List.of(new NewTopic(name, partitionCount, Optional.empty())))
                                .all());
            } catch (TopicExistsException _) {
                LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
            }
        }
    }
}
