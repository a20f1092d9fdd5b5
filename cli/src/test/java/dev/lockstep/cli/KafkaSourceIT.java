package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
final class KafkaSourceIT {
    private static RunningCluster cluster;
    private static KafkaBroker broker;
    private static Database lockstep;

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

    @Test
    void stopsAtAMalformedRecordAndResumesAtGivenOffsets() throws Exception {
        createTopicAndTable("strict");
        sendRecords(
                "strict",
                0,
                formatRecord("strict", "1"),
                formatRecord("strict", "2", "\"x\""),
                formatRecord("strict", "3"));
        createSource("strict", "");

        waitForError("strict", "malformed record at topic=strict partition=0 offset=1: change 2: value \"x\"");
        assertThat(cluster.getConnectorStatus("strict", "state, position")).isEqualTo("failed|0:1");
        assertThat(lockstep.queryRows("SELECT id FROM strict")).containsExactly("1");

        lockstep.execute("DROP SOURCE strict");
        createSource("strict", ", start_offsets = '0:2'");
        lockstep.waitForRows("SELECT id FROM strict", List.of("1", "3"));
    }

    @Test
    void listsRejectedRecordsAndFindsNewPartitions() throws Exception {
        createTopicAndTable("lenient");
        String[] largeIds = Collections.nCopies(20_000, "7").toArray(String[]::new);
        String large = formatRecord("lenient", largeIds);
        sendRecords("lenient", 0, "{", null, large.replace("]}", ",0]}"), formatRecord("other", "1"), large);
        createSource("lenient", ", on_error = reject");
        String query = "SELECT id, count(*) FROM lenient GROUP BY id";

        lockstep.waitForRows(query, List.of("7|20000"));
        assertThat(lockstep.queryRows("SELECT record_offset FROM lockstep.rejected_records"))
                .containsExactlyInAnyOrder("0", "1", "2", "3");

        try (Admin admin = broker.createAdmin()) {
            admin.createPartitions(Map.of("lenient", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
        }
        sendRecords("lenient", 1, formatRecord("lenient", "8"));
        lockstep.waitForRows(query, List.of("7|20000", "8|1"));
    }

    @Test
    void stopsIfUnreadRecordsWereDeleted() throws Exception {
        createTopicAndTable("expired");
        sendRecords("expired", 0, formatRecord("expired", "1"), formatRecord("expired", "2"));
        try (Admin admin = broker.createAdmin()) {
            admin.deleteRecords(Map.of(new TopicPartition("expired", 0), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
        }
        createSource("expired", ", start_offsets = '0:0'");

        waitForError("expired", "unread records were deleted");
        assertThat(lockstep.queryRows("SELECT id FROM expired")).isEmpty();
    }

    @Test
    void stopsIfTheTopicIsReplacedAndFilledPastItsPosition() throws Exception {
        createTopicAndTable("replaced");
        sendRecords("replaced", 0, formatRecord("replaced", "1"));
        createSource("replaced", "");
        lockstep.waitForRows("SELECT id FROM replaced", List.of("1"));

        String owner = cluster.getConnectorStatus("replaced", "gateway");
        cluster.sendSignal("STOP", owner);
        try (Admin admin = broker.createAdmin()) {
            admin.deleteTopics(List.of("replaced")).all().get();
            waitUntil(() -> broker.createTopic("replaced", 1));
            sendRecords("replaced", 0, formatRecord("replaced", "2"), formatRecord("replaced", "3"));
        } finally {
            cluster.sendSignal("CONT", owner);
        }

        waitForError("replaced", "was replaced");
        assertThat(lockstep.queryRows("SELECT id FROM replaced")).containsExactly("1");
    }

    @Test
    void authenticatesWithSasl() throws Exception {
        createTopicAndTable("guarded");
        sendRecords("guarded", 0, formatRecord("guarded", "1"));
        String statement = """
                CREATE SOURCE %s FROM kafka INTO guarded WITH (bootstrap_servers = '%s', topic = guarded,
                    security_protocol = sasl_plaintext, sasl_mechanism = plain, user = reader, password = '%s')""";
        lockstep.execute(statement.formatted("accepted", broker.getSaslAddress(), KafkaBroker.PASSWORD));
        lockstep.execute(statement.formatted("refused", broker.getSaslAddress(), "wrong " + KafkaBroker.PASSWORD));

        waitForError("refused", "Authentication failed");
        lockstep.waitForRows("SELECT id FROM guarded", List.of("1"));
        lockstep.execute("DROP SOURCE refused");
    }

    @Test
    void appliesEachCommittedRecordOnceAndInOrderUnderFaults() throws Exception {
        KafkaLedger ledger = new KafkaLedger(broker, lockstep);
        createSource(KafkaLedger.TOPIC, KafkaLedger.TABLES, "");
        try (ledger) {
            ledger.waitForProgress();
            for (int round = 0; round < 2; round++) {
                pauseOwner(ledger);
            }
            broker.killProcess();
            cluster.sendSignal("KILL", cluster.getConnectorStatus(KafkaLedger.TOPIC, "gateway"));
            cluster.sendSignal("KILL", cluster.getLeaderId());
            cluster.sendSignal("KILL", cluster.listNodeIds("worker").getFirst());
            cluster.sendSignal("KILL", cluster.listNodeIds("log").getFirst());
            broker.startProcess();
            ledger.waitForProgress();
        }
        ledger.verifyHistory();
    }

    private static void pauseOwner(KafkaLedger ledger) throws Exception {
        String owner = cluster.getConnectorStatus(KafkaLedger.TOPIC, "gateway");
        cluster.sendSignal("STOP", owner);
        try {
            ledger.waitForProgress();
        } finally {
            cluster.sendSignal("CONT", owner);
        }
        ledger.waitForProgress();
    }

    private static void createTopicAndTable(String name) throws Exception {
        broker.createTopic(name, 1);
        lockstep.execute("CREATE TABLE %s (id int)".formatted(name));
    }

    private static void createSource(String topic, String moreOptions) throws SQLException {
        createSource(topic, topic, moreOptions);
    }

    private static void createSource(String topic, String tables, String moreOptions) throws SQLException {
        lockstep.execute("CREATE SOURCE %1$s FROM kafka INTO %2$s WITH (bootstrap_servers = '%3$s', topic = %1$s%4$s)"
                .formatted(topic, tables, broker.getAddress(), moreOptions));
    }

    private static String formatRecord(String table, String... ids) {
        List<String> changes = List.of(ids).stream()
                .map(id -> "{\"op\":\"insert\",\"table\":\"%s\",\"row\":{\"id\":%s}}".formatted(table, id))
                .toList();
        return "{\"changes\":[" + String.join(",", changes) + "]}";
    }

    private static void sendRecords(String topic, int partition, String... values) throws Exception {
        try (Producer<String, String> producer =
                broker.createProducer(Map.of("compression.type", "zstd", "max.request.size", 4 << 20))) {
            for (String value : values) {
                producer.send(new ProducerRecord<>(topic, partition, null, value))
                        .get();
            }
        }
    }

    private static void waitForError(String name, String expectedError) throws InterruptedException {
        waitUntil(
                () -> assertThat(cluster.getConnectorStatus(name, "last_error")).contains(expectedError));
    }
}
