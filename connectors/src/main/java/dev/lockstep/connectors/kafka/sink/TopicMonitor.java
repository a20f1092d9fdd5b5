package dev.lockstep.connectors.kafka.sink;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.connectors.kafka.AdvertisedHosts;
import dev.lockstep.connectors.kafka.KafkaClients;
import dev.lockstep.connectors.kafka.KafkaFutures;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.IntervalTimer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Describes a connected sink's data topic periodically, since its producer follows a replaced topic, a truncated partition and new brokers silently. */
public final class TopicMonitor implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Admin admin;
    private final TopicDescription topic;
    private final AdvertisedHosts hosts;
    private final IntervalTimer timer = new IntervalTimer(INTERVAL);
    private @Nullable KafkaFuture<TopicDescription> request;
    /** Yields whether a partition ends before the records that were committed when it was sent. */
    private @Nullable KafkaFuture<Boolean> truncationRequest;

    public TopicMonitor(Map<String, Object> clientSettings, TopicDescription topic, AdvertisedHosts hosts) {
        admin = KafkaClients.createAdmin(clientSettings, hosts);
        this.topic = topic;
        this.hosts = hosts;
    }

    /**
     * Throws if the last description has failed or is of another topic, or a partition lacks records. It does not wait for the brokers.
     *
     * @param endOffsets by partition, the offset after the last committed record
     */
    public void checkTopic(long[] endOffsets) {
        if (truncationRequest != null && truncationRequest.isDone()) {
            // A partition without a leader stops only the transactions that write it.
            if (!truncationRequest.isCompletedExceptionally() && KafkaFutures.awaitResult(truncationRequest)) {
                throw ConnectorException.createTransient(
                        "topic \"%s\" has lost committed records; the sink takes a new snapshot", topic.name());
            }
            truncationRequest = null;
        }
        if (request != null && request.isDone()) {
            TopicDescription current = KafkaFutures.awaitResult(request);
            request = null;
            if (!current.topicId().equals(topic.topicId())) {
                throw ConnectorException.createTransient(
                        "topic \"%s\" was replaced; the sink takes a new snapshot", topic.name());
            }
            current.partitions().forEach(partition -> hosts.checkBrokers(partition.replicas()));
            if (truncationRequest == null) {
                truncationRequest = requestTruncationCheck(endOffsets.clone());
            }
        }
        if (request == null && timer.restartIfElapsed()) {
            request = requireNonNull(admin.describeTopics(List.of(topic.name()))
                    .topicNameValues()
                    .get(topic.name()));
        }
    }

    private KafkaFuture<Boolean> requestTruncationCheck(long[] endOffsets) {
        List<TopicPartition> partitions = IntStream.range(0, endOffsets.length)
                .mapToObj(index -> new TopicPartition(topic.name(), index))
                .toList();
        return admin.listOffsets(Maps.toMap(partitions, _ -> OffsetSpec.latest()))
                .all()
                .thenApply(latestOffsets -> latestOffsets.entrySet().stream()
                        .anyMatch(latest -> latest.getValue().offset()
                                < endOffsets[latest.getKey().partition()]));
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
