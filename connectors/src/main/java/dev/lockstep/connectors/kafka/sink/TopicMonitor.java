package dev.lockstep.connectors.kafka.sink;

import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.kafka.AdvertisedHosts;
import dev.lockstep.connectors.kafka.KafkaFutures;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.IntervalTimer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.jspecify.annotations.Nullable;

/** Describes a connected sink's data topic periodically, since its producer follows a replaced topic and new brokers silently. */
final class TopicMonitor implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Admin admin;
    private final TopicDescription topic;
    private final AdvertisedHosts hosts;
    private final IntervalTimer timer = new IntervalTimer(INTERVAL);
    private @Nullable KafkaFuture<TopicDescription> request;

    TopicMonitor(Map<String, Object> clientSettings, TopicDescription topic, AdvertisedHosts hosts) {
        admin = Admin.create(clientSettings);
        this.topic = topic;
        this.hosts = hosts;
    }

    /** Throws if the last description has failed or is of another topic. It does not wait for the brokers. */
    void checkTopic() {
        if (request != null && request.isDone()) {
            TopicDescription current = KafkaFutures.awaitResult(request);
            request = null;
            if (!current.topicId().equals(topic.topicId())) {
                throw ConnectorException.createTransient(
                        "topic \"%s\" was replaced; the sink takes a new snapshot", topic.name());
            }
            current.partitions().forEach(partition -> hosts.checkBrokers(partition.replicas()));
        }
        if (request == null && timer.restartIfElapsed()) {
            request = requireNonNull(admin.describeTopics(List.of(topic.name()))
                    .topicNameValues()
                    .get(topic.name()));
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
