package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.testing.DelayingProxy;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KafkaSinkIT extends KafkaFixture {
    @Test
    void writesEachTimestampOnceAndWholeUnderFaultsAtADistance() throws Exception {
        broker.createTopic("ledger", 3);
        lockstep.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, version int)");
        lockstep.execute("INSERT INTO accounts SELECT id, 0, 0 FROM generate_series(1, 500) AS id");
        lockstep.execute("CREATE MATERIALIZED VIEW balances AS TABLE accounts");
        lockstep.execute("CREATE MATERIALIZED VIEW totals AS SELECT sum(version) AS version FROM accounts");
        try (DelayingProxy proxy = broker.startProxy(Duration.ofMillis(150));
                ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
                SinkConsumer consumer = new SinkConsumer(broker, "ledger", 3, KafkaSinkIT::checkLedger)) {
            createSink(
                    "ledger",
                    "balances, totals",
                    "ledger",
                    "bootstrap_servers = '127.0.0.1:%d'".formatted(proxy.getPort()));
            writer.scheduleWithFixedDelay(
                    () -> lockstep.tryExecute(
                            "UPDATE accounts SET balance = balance + 2 * id - 501, version = version + 1"),
                    0,
                    100,
                    TimeUnit.MILLISECONDS);
            waitForLedger(consumer);

            String owner = cluster.getConnectorStatus("ledger", "gateway");
            cluster.sendSignal("STOP", owner);
            try {
                waitForLedger(consumer);
            } finally {
                cluster.sendSignal("CONT", owner);
            }
            waitForLedger(consumer);
            broker.killProcess();
            broker.startProcess();
            waitForLedger(consumer);
            cluster.sendSignal("KILL", cluster.getConnectorStatus("ledger", "gateway"));
            cluster.startNodes();
            writer.shutdown();
            assertThat(writer.awaitTermination(90, TimeUnit.SECONDS)).isTrue();
            waitForLedger(consumer);

            assertThat(consumer.sumColumn("totals", "version"))
                    .isPositive()
                    .isEqualTo(lockstep.queryLong("TABLE totals"));
            assertThat(consumer.countSnapshots()).isOne();
            lockstep.execute("DROP SINK ledger");
        }
    }

    @Test
    void writesEveryChangeOfAKeyInOrderWithAClientCertificate() throws Exception {
        createView("alerts");
        createSink("alerts", "alerts", "alerts", "key_columns = id, " + broker.getTlsOptions());
        waitUntil(
                () -> assertThat(cluster.getConnectorStatus("alerts", "state")).isIn("failed", "retrying"));

        lockstep.execute("ALTER SINK alerts SET (%s)".formatted(broker.getClientCertificateOptions()));

        waitForState("alerts", "running");
        try (SinkConsumer consumer = new SinkConsumer(broker, "alerts", 1, _ -> {})) {
            lockstep.execute("UPDATE alerts_rows SET note = E'\"\\t'");
            lockstep.execute("DELETE FROM alerts_rows");
            consumer.applyUntil(() -> consumer.changes.size() >= 4);
            assertThat(consumer.changes)
                    .containsExactly(
                            "{\"id\":1} 1 {\"id\":1,\"note\":null}",
                            "{\"id\":1} -1 {\"id\":1,\"note\":null}",
                            "{\"id\":1} 1 {\"id\":1,\"note\":\"\\\"\\t\"}",
                            "{\"id\":1} -1 {\"id\":1,\"note\":\"\\\"\\t\"}");
        }
        lockstep.execute("DROP SINK alerts");
    }

    @Test
    void takesTheTopicOfNoOtherSinkAndThatOfAnotherHistoryOnlyAfterResume() throws Exception {
        startSink("owned");
        createSink("rival", "owned", "owned", getServerOption());
        waitForError("rival", "belongs to another sink");
        lockstep.execute("DROP SINK rival");

        try (SinkConsumer consumer = new SinkConsumer(broker, "owned", 1, _ -> {})) {
            consumer.applyUntil(() -> consumer.countSnapshots() == 1);
            lockstep.execute("ALTER SINK owned SET (topic = elsewhere)");
            try (SinkConsumer other = new SinkConsumer(broker, "elsewhere", 1, _ -> {})) {
                other.applyUntil(() -> other.countSnapshots() == 1);
            }
            JsonNode progress = consumer.progressRecords.getLast();
            String lineageId = progress.get("cursor").asText().split("-")[1];
            try (Producer<String, String> copy = broker.createProducer(Map.of("transactional.id", "lockstep_owned"))) {
                copy.initTransactions();
                copy.beginTransaction();
                ObjectNode emptySnapshot =
                        progress.<ObjectNode>deepCopy().set("start_offsets", progress.get("end_offsets"));
                copy.send(new ProducerRecord<>(
                        "owned.progress", emptySnapshot.toString().replace(lineageId, "12345")));
                copy.commitTransaction();
            }
            lockstep.execute("ALTER SINK owned SET (topic = owned)");
            waitForState("owned", "paused");

            lockstep.execute("ALTER SINK owned RESUME");

            consumer.applyUntil(() -> consumer.countSnapshots() == 3);
            assertThat(consumer.sumColumn("owned", "id")).isOne();
        }
        lockstep.execute("DROP SINK owned");
    }

    @ParameterizedTest
    @ValueSource(strings = {"replaced", "idle"})
    void takesASnapshotIfItsTopicIsReplaced(String name) throws Exception {
        startSink(name);
        try (Admin admin = broker.createAdmin()) {
            admin.deleteTopics(List.of(name)).all().get();
        }

        if (!name.equals("idle")) {
            lockstep.execute("INSERT INTO %s_rows VALUES (2)".formatted(name));
        }

        waitForSecondSnapshot(name);
    }

    /** A committed record without a progress record is what remains if the progress topic loses its newest records. */
    @Test
    void takesASnapshotIfItsTopicHasRecordsBeyondTheProgress() throws Exception {
        startSink("ahead");
        lockstep.execute("ALTER SINK ahead SET (topic = aside)");
        try (SinkConsumer other = new SinkConsumer(broker, "aside", 1, _ -> {})) {
            other.applyUntil(() -> other.countSnapshots() == 1);
        }
        sendRecord("ahead", null, "{}");

        lockstep.execute("ALTER SINK ahead SET (topic = ahead)");

        waitForSecondSnapshot("ahead");
    }

    @Test
    void failsAtAnOversizedRowBetweenOthers() throws Exception {
        startSink("middle");
        byte[] bytes = new byte[1_200_000];
        new Random(1).nextBytes(bytes);

        lockstep.execute(
                "INSERT INTO middle_rows SELECT id, CASE id WHEN 5 THEN '%s' END FROM generate_series(2, 9) AS id"
                        .formatted(HexFormat.of().formatHex(bytes)));

        waitForError("middle", "max message size");
        waitForState("middle", "failed");
        lockstep.execute("DROP SINK middle");
    }

    private static void waitForSecondSnapshot(String name) throws Exception {
        List<String> values = new ArrayList<>();
        try (var consumer = broker.createConsumer()) {
            consumer.assign(List.of(new TopicPartition(name + ".progress", 0)));
            waitUntil(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                assertThat(values)
                        .filteredOn(value -> value.contains("\"snapshot\":true"))
                        .hasSize(2);
            });
        }
        lockstep.execute("DROP SINK " + name);
    }

    @Test
    void writesNoPartOfATimestampUntilItsLargestRowFits() throws Exception {
        startSink("large");
        byte[] bytes = new byte[1_200_000];
        new Random(1).nextBytes(bytes);
        lockstep.execute("INSERT INTO large_rows VALUES (2, ''), (3, '%s')"
                .formatted(HexFormat.of().formatHex(bytes)));
        waitForError("large", "max message size");

        try (Admin admin = broker.createAdmin();
                SinkConsumer consumer = new SinkConsumer(
                        broker,
                        "large",
                        1,
                        copy -> assertThat(copy.sumColumn("large", "id")).isIn(0L, 1L, 6L))) {
            AlterConfigOp change =
                    new AlterConfigOp(new ConfigEntry("max.message.bytes", "4000000"), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(
                            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "large"), List.of(change)))
                    .all()
                    .get();
            consumer.applyUntil(() -> consumer.sumColumn("large", "id") == 6);
        }
        lockstep.execute("DROP SINK large");
    }

    private static void checkLedger(SinkConsumer copy) {
        assertThat(copy.sumColumn("balances", "balance")).isZero();
        assertThat(copy.sumColumn("balances", "version")).isEqualTo(copy.sumColumn("totals", "version"));
        assertThat(copy.getWeights("balances").values()).isSubsetOf(1L);
    }

    /** Applies the topic through a timestamp that is issued after this call. */
    private static void waitForLedger(SinkConsumer consumer) throws IOException {
        long nowMillis = System.currentTimeMillis();
        consumer.applyUntil(() -> !consumer.progressRecords.isEmpty()
                && consumer.progressRecords.getLast().get("timestamp").asLong() > nowMillis + 1000);
    }

    private static void startSink(String name) throws Exception {
        createView(name);
        createSink(name, name, name, getServerOption());
        waitForState(name, "running");
    }

    private static void createView(String name) throws SQLException {
        lockstep.execute("CREATE TABLE %s_rows (id int, note text)".formatted(name));
        lockstep.execute("INSERT INTO %s_rows VALUES (1)".formatted(name));
        lockstep.execute("CREATE MATERIALIZED VIEW %1$s AS TABLE %1$s_rows".formatted(name));
    }

    private static void createSink(String name, String viewNames, String topic, String options) throws SQLException {
        lockstep.execute(
                "CREATE SINK %s FROM %s INTO kafka WITH (topic = %s, %s)".formatted(name, viewNames, topic, options));
    }
}
