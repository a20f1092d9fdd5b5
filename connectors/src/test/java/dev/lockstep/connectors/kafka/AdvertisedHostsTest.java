package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.runtime.ConnectorContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

final class AdvertisedHostsTest extends KafkaFixture {
    /** The JDK parses this as 127.0.0.1, without a name lookup, but it is no loopback address by the connectors' rule. */
    private static final String OTHER_HOST = "127.1";

    @Test
    void readsFromAnotherAdvertisedHostOnlyWithAnExplicitProtocol() {
        leader.setAdvertisedHost(OTHER_HOST);
        follower.setAdvertisedHost(OTHER_HOST);
        waitForRefusal(name);
        FakeBroker.State state = new FakeBroker.State(List.of(leader, follower), 0, listRecords(3));
        leader.setState(state);
        follower.setState(state);

        execute("ALTER SOURCE $t SET (security_protocol = plaintext)");

        waitForRowCount(3);
    }

    @Test
    void connectsASinkToNoOtherAdvertisedHost() throws Exception {
        try (FakeBroker bootstrap = new FakeBroker();
                FakeBroker advertised = new FakeBroker()) {
            bootstrap.setAdvertisedHost(OTHER_HOST);
            bootstrap.setState(new FakeBroker.State(List.of(advertised), 0, List.of()));
            execute("CREATE MATERIALIZED VIEW $t_view AS TABLE $t");

            execute("CREATE SINK $t_sink FROM $t_view INTO kafka WITH (bootstrap_servers = '127.0.0.1:%d', topic = t)"
                    .formatted(bootstrap.getPort()));

            waitForRefusal(name + "_sink");
            assertThat(advertised.getConnectionCount()).isZero();
            execute("DROP SINK $t_sink");
        }
    }

    /** The broker joins after the first description of the cluster. */
    @Test
    void connectsToNoOtherHostThatIsAdvertisedLater() throws Exception {
        try (FakeBroker bootstrap = new FakeBroker();
                FakeBroker advertised = new FakeBroker()) {
            advertised.setAdvertisedHost(OTHER_HOST);
            bootstrap.setMetadataListener(() -> {
                bootstrap.setAdvertisedHost(OTHER_HOST);
                bootstrap.setState(new FakeBroker.State(List.of(advertised), 0, List.of()));
            });

            execute("ALTER SOURCE $t SET (bootstrap_servers = '127.0.0.1:%d')".formatted(bootstrap.getPort()));

            waitForRefusal(name);
            assertThat(advertised.getConnectionCount())
                    .as("the connections to the new broker")
                    .isZero();
        }
    }

    /** Each client learns of the partition's leader from the bootstrap server. */
    @Test
    void connectsNoClientOfASinkToAnotherHost() throws Exception {
        ConnectorContext context = new ConnectorContext(
                CLUSTER.getAccess(),
                requireNonNull(CLUSTER.getCatalog().findConnector(name)),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));
        AdvertisedHosts hosts = new AdvertisedHosts(context);
        try (FakeBroker bootstrap = new FakeBroker();
                FakeBroker advertised = new FakeBroker()) {
            bootstrap.setAdvertisedHost(OTHER_HOST);
            bootstrap.setState(new FakeBroker.State(List.of(advertised), 0, List.of()));
            Map<String, Object> settings =
                    KafkaSettings.createClientSettings(context, "127.0.0.1:" + bootstrap.getPort());
            settings.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, false);
            KafkaProducer<byte[], byte[]> producer = KafkaClients.createProducer(settings, hosts);
            try (KafkaConsumer<byte[], byte[]> consumer = KafkaClients.createConsumer(settings, hosts)) {
                var _ = producer.send(new ProducerRecord<>(FakeBroker.TOPIC, 0, null, new byte[1]));
                assertThat(consumer.partitionsFor(FakeBroker.TOPIC)).hasSize(1);

                assertThatThrownBy(() -> consumer.endOffsets(
                                List.of(new TopicPartition(FakeBroker.TOPIC, 0)), Duration.ofSeconds(1)))
                        .isInstanceOf(TimeoutException.class);
            } finally {
                producer.close(Duration.ZERO);
            }

            assertThat(advertised.getConnectionCount()).isZero();
        }
    }

    private static void waitForRefusal(String connectorName) {
        waitUntil(() -> assertThat(CLUSTER.queryRows(
                        "SELECT state, last_error FROM lockstep.connectors WHERE name = '%s'".formatted(connectorName)))
                .singleElement()
                .asString()
                .startsWith("failed|a broker is advertised at host=" + OTHER_HOST));
    }
}
