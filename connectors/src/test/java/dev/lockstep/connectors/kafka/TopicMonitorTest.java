package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.kafka.sink.SinkTopics;
import dev.lockstep.connectors.kafka.sink.TopicMonitor;
import dev.lockstep.connectors.runtime.ConnectorContext;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.junit.jupiter.api.Test;

final class TopicMonitorTest extends KafkaFixture {
    /** The partition has two records. */
    @Test
    void findsAPartitionThatEndsBeforeTheCommittedRecords() {
        ConnectorContext context = new ConnectorContext(
                CLUSTER.getAccess(),
                requireNonNull(CLUSTER.getCatalog().findConnector(name)),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));
        Map<String, Object> settings =
                KafkaSettings.createClientSettings(context, context.getOption("bootstrap_servers"));
        TopicDescription topic;
        try (Admin admin = Admin.create(settings)) {
            topic = KafkaFutures.awaitResult(requireNonNull(admin.describeTopics(List.of(FakeBroker.TOPIC))
                    .topicNameValues()
                    .get(FakeBroker.TOPIC)));
        }

        try (TopicMonitor monitor = new TopicMonitor(settings, topic, new AdvertisedHosts(context))) {
            waitUntil(() -> assertThatThrownBy(() -> monitor.checkTopic(new long[] {3}))
                    .hasMessageContaining("has lost committed records"));
        }
    }

    /** The markers stand for the aborted records that have refilled the lost offset 2. */
    @Test
    void findsALostRecordWhoseOffsetIsRefilled() {
        stopSource();
        ConnectorContext context = new ConnectorContext(
                CLUSTER.getAccess(),
                requireNonNull(CLUSTER.getCatalog().findConnector(name)),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));
        List<String> values = List.of("a", "b", FakeBroker.MARKER, FakeBroker.MARKER);
        leader.setState(new FakeBroker.State(List.of(leader), 0, values));

        try (SinkTopics topics = new SinkTopics(
                Map.of("bootstrap.servers", "127.0.0.1:" + leader.getPort()),
                new AdvertisedHosts(context),
                FakeBroker.TOPIC)) {
            assertThat(topics.endsAtOffsets(new long[] {1}, 0)).isFalse();
            assertThat(topics.endsAtOffsets(new long[] {2}, 0)).isTrue();
            assertThat(topics.endsAtOffsets(new long[] {3}, 0)).isFalse();
            leader.setState(new FakeBroker.State(List.of(leader), 0, values, 3));
            assertThat(topics.endsAtOffsets(new long[] {3}, 0)).isTrue();
        }
    }
}
