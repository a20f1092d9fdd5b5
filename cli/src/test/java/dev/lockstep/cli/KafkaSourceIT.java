package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KafkaSourceIT extends KafkaFixture {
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
        assertThat(
                        lockstep.queryRows(
                                "SELECT record_offset FROM lockstep.rejected_records JOIN lockstep.connectors ON id = source_id WHERE name = 'lenient'"))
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
        deleteRecords("expired", 1);
        createSource("expired", ", start_offsets = '0:0'");

        acceptGap("expired", "unread records were deleted");
        lockstep.waitForRows("SELECT id FROM expired", List.of("2"));
    }

    @Test
    void stopsIfANewPartitionWasTrimmedBeforeItWasFound() throws Throwable {
        createSourceWithRecord("trimmed");
        runWhileStopped("trimmed", () -> {
            try (Admin admin = broker.createAdmin()) {
                admin.createPartitions(Map.of("trimmed", NewPartitions.increaseTo(2)))
                        .all()
                        .get();
                sendRecords("trimmed", 1, formatRecord("trimmed", "2"), formatRecord("trimmed", "3"));
                admin.deleteRecords(Map.of(new TopicPartition("trimmed", 1), RecordsToDelete.beforeOffset(1)))
                        .all()
                        .get();
            }
        });

        acceptGap("trimmed", "unread records were deleted");
        lockstep.waitForRows("SELECT id FROM trimmed", List.of("1", "3"));
    }

    @Test
    void stopsIfTheLogIsTruncatedAndFilledPastItsPosition() throws Throwable {
        createSourceWithRecord("truncated");
        Path segment = broker.getDirectory().resolve("truncated-0/00000000000000000000.log");
        byte[] firstRecord = Files.readAllBytes(segment);
        sendRecords("truncated", 0, formatRecord("truncated", "2"));
        lockstep.waitForRows("SELECT id FROM truncated", List.of("1", "2"));
        runWhileStopped("truncated", () -> {
            broker.killProcess();
            Files.write(segment, firstRecord);
            broker.startProcess();
            sendRecords("truncated", 0, formatRecord("truncated", "3"), formatRecord("truncated", "4"));
        });

        acceptGap("truncated", "was truncated");
        lockstep.waitForRows("SELECT id FROM truncated", List.of("1", "2", "4"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"compact", "delete"})
    void stopsIfCompactionHasDeletedUnreadRecords(String laterPolicy) throws Exception {
        String name = "compacted_" + laterPolicy;
        createCompactedTopicAndTable(name);
        sendUntilCompacted(name, "1");
        try (Admin admin = broker.createAdmin()) {
            AlterConfigOp change =
                    new AlterConfigOp(new ConfigEntry("cleanup.policy", laterPolicy), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, name), List.of(change)))
                    .all()
                    .get();
        }
        createSource(name, "");

        waitForError(name, "compaction may have deleted");
        lockstep.execute("ALTER SOURCE %s SET (allow_compaction = true)".formatted(name));
        acceptGap(name, "compaction may have deleted");
        lockstep.waitForRows("SELECT id FROM " + name, List.of("1"));
    }

    @Test
    void continuesIfAllowedCompactionHasDeletedTheLastAppliedRecord() throws Throwable {
        createCompactedTopicAndTable("superseded");
        try (Producer<String, String> producer = broker.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>("superseded", "key", formatRecord("superseded", "1")))
                    .get();
        }
        createSource("superseded", ", allow_compaction = true");
        lockstep.waitForRows("SELECT id FROM superseded", List.of("1"));

        runWhileStopped("superseded", () -> sendUntilCompacted("superseded", "2"));

        lockstep.waitForRows("SELECT id FROM superseded", List.of("1", "2"));
    }

    @Test
    void readsATransactionalTopicWhosePolicyIsCompact() throws Exception {
        createCompactedTopicAndTable("marked");
        try (Producer<String, String> producer = broker.createProducer(Map.of("transactional.id", "marked"))) {
            producer.initTransactions();
            for (String id : List.of("1", "2")) {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>("marked", id, formatRecord("marked", id)))
                        .get();
                producer.commitTransaction();
            }
        }

        createSource("marked", "");

        lockstep.waitForRows("SELECT id FROM marked", List.of("1", "2"));
    }

    @Test
    void stopsOnlyIfItsLastRecordIsDeletedWhileItIsDisconnected() throws Throwable {
        createSourceWithRecord("retained");
        deleteRecords("retained", 1);
        lockstep.waitForRows("""
                SELECT value FROM lockstep.source_positions p JOIN lockstep.connectors c ON id = source_id
                WHERE c.name = 'retained' AND p.name = 'deleted offset of 0'""", List.of("0"));
        runWhileStopped("retained", () -> sendRecords("retained", 0, formatRecord("retained", "2")));
        lockstep.waitForRows("SELECT id FROM retained", List.of("1", "2"));

        runWhileStopped("retained", () -> {
            sendRecords("retained", 0, formatRecord("retained", "3"));
            deleteRecords("retained", 2);
        });

        acceptGap("retained", "may have been truncated and refilled");
        lockstep.waitForRows("SELECT id FROM retained", List.of("1", "2", "3"));
    }

    @Test
    void namesTheLostRecordsOfAPartitionBesideAHarmlessGapOfAnother() throws Throwable {
        broker.createTopic("masked", 2);
        lockstep.execute("CREATE TABLE masked (id int)");
        sendRecords("masked", 1, formatRecord("masked", "1"));
        createSource("masked", "");
        lockstep.waitForRows("SELECT id FROM masked", List.of("1"));

        runWhileStopped("masked", () -> {
            sendRecords("masked", 0, formatRecord("masked", "2"), formatRecord("masked", "3"));
            deleteRecords("masked", 1);
            try (Admin admin = broker.createAdmin()) {
                admin.deleteRecords(Map.of(new TopicPartition("masked", 1), RecordsToDelete.beforeOffset(1)))
                        .all()
                        .get();
            }
        });

        acceptGap("masked", "partition=masked-0 has lost the unread offsets 0 to 0");
        lockstep.waitForRows("SELECT id FROM masked", List.of("1", "3"));
    }

    @Test
    void usesStartOffsetsOnlyAtItsFirstStart() throws Throwable {
        createSourceWithRecord("widened");

        runWhileStopped("widened", () -> {
            lockstep.execute("ALTER SOURCE widened SET (start_offsets = '0:0,1:1')");
            try (Admin admin = broker.createAdmin()) {
                admin.createPartitions(Map.of("widened", NewPartitions.increaseTo(2)))
                        .all()
                        .get();
            }
            sendRecords("widened", 1, formatRecord("widened", "2"), formatRecord("widened", "3"));
        });

        lockstep.waitForRows("SELECT id FROM widened", List.of("1", "2", "3"));
    }

    @Test
    void movesNoPartitionWhileItIsAtAMalformedRecord() throws Throwable {
        int partitionCount = 24;
        broker.createTopic("blocked", partitionCount);
        lockstep.execute("CREATE TABLE blocked (id int)");
        sendRecords("blocked", 3, "{");
        createSource("blocked", "");
        waitForError("blocked", "malformed record");

        runWhileStopped("blocked", () -> {
            for (int partition = 0; partition < partitionCount; partition++) {
                sendRecords("blocked", partition, formatRecord("blocked", "1"));
            }
        });
        waitForError("blocked", "malformed record");
        assertThat(lockstep.queryRows("SELECT count(*) FROM blocked")).containsExactly("0");

        lockstep.execute("ALTER SOURCE blocked SET (on_error = reject)");
        lockstep.waitForRows("SELECT count(*) FROM blocked", List.of("24"));
    }

    @Test
    void reportsAndRejectsRecordsOfAnySize() throws Exception {
        createTopicAndTable("oversized");
        sendRecords(
                "oversized",
                0,
                "{\"changes\":[{\"table\":\"oversized\",\"op\":\"%s\"}]}".formatted("x".repeat(5_000_000)),
                " ".repeat(70_000_000) + formatRecord("oversized", "1"),
                formatRecord("oversized", "2"));
        createSource("oversized", "");
        waitForError("oversized", "malformed record at topic=oversized partition=0 offset=0");

        lockstep.execute("ALTER SOURCE oversized SET (on_error = reject)");

        lockstep.waitForRows("SELECT id FROM oversized", List.of("2"));
    }

    @Test
    void countsItsLagTowardAFreshnessBound() throws Throwable {
        createSourceWithRecord("bounded");
        Database bounded = new Database(() -> {
            Connection connection = lockstep.factory().connect();
            connection.createStatement().execute("SET min_timestamp = 0; SET max_staleness = '3s'");
            return connection;
        });
        bounded.waitForRows("SELECT id FROM bounded", List.of("1"));

        runWhileStopped(
                "bounded",
                () -> waitUntil(() -> assertThatThrownBy(() -> bounded.queryRows("SELECT id FROM bounded"))
                        .hasMessageContaining("source")));
        bounded.waitForRows("SELECT id FROM bounded", List.of("1"));
    }

    @Test
    void stopsIfTheTopicIsReplacedAndFilledPastItsPosition() throws Exception {
        createSourceWithRecord("replaced");

        String owner = cluster.getConnectorStatus("replaced", "gateway");
        cluster.sendSignal("STOP", owner);
        try (Admin admin = broker.createAdmin()) {
            admin.deleteTopics(List.of("replaced")).all().get();
            waitUntil(() -> broker.createTopic("replaced", 1));
            sendRecords("replaced", 0, formatRecord("replaced", "2"), formatRecord("replaced", "3"));
        } finally {
            cluster.sendSignal("CONT", owner);
        }

        acceptGap("replaced", "was replaced");
        lockstep.waitForRows("SELECT id FROM replaced", List.of("1", "2", "3"));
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

    /** Checks that the source's table stays unavailable, also after a retry, until the gap is accepted. */
    private static void acceptGap(String name, String expectedError) throws Exception {
        waitForError(name, expectedError);
        lockstep.execute("ALTER SOURCE %s RETRY".formatted(name));
        assertThatThrownBy(() -> lockstep.queryRows("SELECT id FROM " + name)).hasMessageContaining("is unavailable");
        lockstep.execute("ALTER SOURCE %s ACCEPT GAP".formatted(name));
    }

    /** Runs {@code action} while the broker refuses the source's password. */
    private static void runWhileStopped(String name, Executable action) throws Throwable {
        lockstep.execute("""
                ALTER SOURCE %s SET (bootstrap_servers = '%s', security_protocol = sasl_plaintext, sasl_mechanism = plain,
                    user = reader, password = 'incorrect')""".formatted(name, broker.getSaslAddress()));
        waitForError(name, "Authentication failed");
        action.execute();
        lockstep.execute("ALTER SOURCE %s SET (password = '%s')".formatted(name, KafkaBroker.PASSWORD));
    }

    private static void createSourceWithRecord(String name) throws Exception {
        createTopicAndTable(name);
        sendRecords(name, 0, formatRecord(name, "1"));
        createSource(name, "");
        lockstep.waitForRows("SELECT id FROM " + name, List.of("1"));
    }

    private static void createCompactedTopicAndTable(String name) throws Exception {
        try (Admin admin = broker.createAdmin()) {
            Map<String, String> settings =
                    Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0");
            admin.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(settings)))
                    .all()
                    .get();
        }
        lockstep.execute("CREATE TABLE %s (id int PRIMARY KEY)".formatted(name));
    }

    /** Sends records of one key until the cleaner has removed offset 0. */
    private static void sendUntilCompacted(String name, String id) throws Exception {
        try (Producer<String, String> producer = broker.createProducer(Map.of());
                Consumer<String, String> consumer = broker.createConsumer()) {
            consumer.assign(List.of(new TopicPartition(name, 0)));
            waitUntil(() -> {
                producer.send(new ProducerRecord<>(name, "key", formatRecord(name, id)))
                        .get();
                consumer.seekToBeginning(consumer.assignment());
                assertThat(consumer.poll(Duration.ofSeconds(1))
                                .iterator()
                                .next()
                                .offset())
                        .isPositive();
            });
        }
    }

    private static void deleteRecords(String topic, long endOffset) throws Exception {
        try (Admin admin = broker.createAdmin()) {
            admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(endOffset)))
                    .all()
                    .get();
        }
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
        try (Producer<String, String> producer = broker.createProducer(
                Map.of("compression.type", "zstd", "max.request.size", 80 << 20, "buffer.memory", 80 << 20))) {
            for (String value : values) {
                producer.send(new ProducerRecord<>(topic, partition, null, value))
                        .get();
            }
        }
    }
}
