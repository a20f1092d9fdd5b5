package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster and a broker that the tests of one class share. */
@Timeout(600)
abstract class KafkaFixture {
    static RunningCluster cluster;
    static KafkaBroker broker;
    static Database lockstep;

    @BeforeAll
    static void startServers(@TempDir Path clusterDirectory, @TempDir Path brokerDirectory) throws Exception {
        broker = new KafkaBroker(brokerDirectory);
        cluster = new RunningCluster(clusterDirectory);
        lockstep = cluster.getDatabase();
    }

    @AfterAll
    static void stopServers() throws Exception {
        broker.killProcess();
        cluster.stopNodes();
        assertThat(cluster.readLogs()).doesNotContain(KafkaBroker.PASSWORD);
    }

    static String getServerOption() {
        return "bootstrap_servers = '%s'".formatted(broker.getAddress());
    }

    static void sendRecord(String topic, String key, String value) throws Exception {
        try (var producer = broker.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(topic, key, value)).get();
        }
    }

    static void waitForState(String name, String expectedState) throws InterruptedException {
        waitUntil(() -> assertThat(cluster.getConnectorStatus(name, "state, last_error"))
                .startsWith(expectedState));
    }

    static void waitForError(String name, String expectedError) throws InterruptedException {
        waitUntil(
                () -> assertThat(cluster.getConnectorStatus(name, "last_error")).contains(expectedError));
    }
}
