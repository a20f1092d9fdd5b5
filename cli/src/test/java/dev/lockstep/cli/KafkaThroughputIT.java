package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.DelayingProxy;
import dev.lockstep.testing.PostgresServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Prints the time of each format for a backlog that Debezium has written, and that of the sink for large and small changes. */
@EnabledIfSystemProperty(named = "lockstep.throughput", matches = "true")
final class KafkaThroughputIT extends KafkaFixture {
    private static final int ROW_COUNT = 200_000;
    private static final List<String> TABLES = List.of("pairs", "bulk", "plain");
    private static final String COLUMNS = "(id int PRIMARY KEY, amount numeric(12, 2), booked timestamptz, note text)";
    private static final String FLATTENING =
            "transforms=flat\ntransforms.flat.type=io.debezium.transforms.ExtractNewRecordState\n";

    @Test
    void measureFormatsAndSink(@TempDir Path directory) throws Exception {
        try (ApicurioRegistry registry = new ApicurioRegistry(directory);
                PostgresServer postgres = PostgresServer.start("wal_level = logical");
                DelayingProxy proxy = broker.startProxy(Duration.ofMillis(150))) {
            Map<String, String> settings = new TreeMap<>();
            Map.of("json", "", "avro", registry.getConverterSettings()).forEach((format, converter) -> {
                settings.put(format + "_pairs", converter + "publication.name=pairs");
                settings.put(format + "_bulk", converter + "publication.name=bulk");
                settings.put(
                        format + "_plain",
                        "value.converter=org.apache.kafka.connect.json.JsonConverter\nvalue.converter.schemas.enable=false\ndecimal.handling.mode=string\n"
                                + converter + FLATTENING + "publication.name=plain");
            });
            writeTopics(directory, postgres, registry, settings);
            for (String servers :
                    List.of(getServerOption(), "bootstrap_servers = '127.0.0.1:%d'".formatted(proxy.getPort()))) {
                System.out.println(servers.equals(getServerOption()) ? "result: nearby" : "result: at 150 ms");
                for (String prefix : settings.keySet()) {
                    measureSource(
                            prefix,
                            servers
                                    + (prefix.startsWith("avro")
                                            ? ", schema_registry_url = '%s'".formatted(registry.getConfluentUrl())
                                            : ""));
                }
                measureSink(servers);
            }
        }
    }

    private static void writeTopics(
            Path directory, PostgresServer postgres, ApicurioRegistry registry, Map<String, String> settings)
            throws Exception {
        Database upstream = new Database(() -> postgres.connect("postgres"));
        for (String table : TABLES) {
            upstream.execute(
                    "CREATE TABLE %1$s %2$s; CREATE PUBLICATION %1$s FOR TABLE %1$s".formatted(table, COLUMNS));
        }
        registry.waitForStart();
        try (JavaServer _ = DebeziumWorker.startWorker(directory, broker, postgres, settings);
                var consumer = broker.createConsumer()) {
            upstream.waitForRows("SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'", List.of("6"));
            // The registry's database cannot register schemas concurrently.
            for (String table : TABLES) {
                upstream.execute("INSERT INTO %s VALUES (0)".formatted(table));
                waitForOffset(consumer, "avro_%s.transaction".formatted(table), 2);
                waitForOffset(consumer, getTopic("avro_" + table), 1);
            }
            String rows = "SELECT id, id / 100.0, now(), md5(id::text) FROM generate_series(%s) AS id";
            upstream.execute("INSERT INTO bulk %s; INSERT INTO plain SELECT * FROM bulk WHERE id > 0"
                    .formatted(rows.formatted("1, " + ROW_COUNT)));
            upstream.execute("DO 'BEGIN FOR pair IN 1..%d LOOP INSERT INTO pairs %s; COMMIT; END LOOP; END'"
                    .formatted(ROW_COUNT / 2 + 5000, rows.formatted("2 * pair - 1, 2 * pair")));
            for (String prefix : settings.keySet()) {
                waitForOffset(consumer, getTopic(prefix), 1 + ROW_COUNT + (prefix.endsWith("pairs") ? 10_000 : 0));
            }
        }
    }

    private static void waitForOffset(Consumer<String, String> consumer, String topic, long offset)
            throws InterruptedException {
        TopicPartition partition = new TopicPartition(topic, 0);
        waitUntil(() -> assertThat(consumer.endOffsets(List.of(partition)).get(partition))
                .isGreaterThanOrEqualTo(offset));
    }

    private static String getTopic(String prefix) {
        return prefix + ".public." + prefix.split("_")[1];
    }

    private static void measureSource(String prefix, String options) throws Exception {
        lockstep.execute("DROP TABLE IF EXISTS target CASCADE; CREATE TABLE target " + COLUMNS);
        lockstep.execute("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM target");
        long startNanos = System.nanoTime();
        lockstep.execute("CREATE SOURCE %s FROM kafka INTO target WITH (%s, topic = '%s', format = %s, %s)"
                .formatted(
                        prefix,
                        options,
                        getTopic(prefix),
                        prefix.split("_")[0],
                        prefix.endsWith("plain")
                                ? "atomicity = record"
                                : "envelope = debezium, snapshot_delivered = true, all_changes_delivered = true, transaction_topic = '%s.transaction'"
                                        .formatted(prefix)));
        waitUntil(() -> assertThat(lockstep.queryLong("TABLE total")).isGreaterThanOrEqualTo(ROW_COUNT));
        printTime(prefix, startNanos);
    }

    private static void measureSink(String servers) throws Exception {
        String topic = "sink" + System.nanoTime();
        broker.createTopic(topic, 3);
        lockstep.execute("CREATE MATERIALIZED VIEW copied AS SELECT * FROM target WHERE id BETWEEN 1 AND " + ROW_COUNT);
        try (SinkConsumer consumer = new SinkConsumer(broker, topic, 3, _ -> {})) {
            long startNanos = System.nanoTime();
            lockstep.execute(
                    "CREATE SINK %1$s FROM copied INTO kafka WITH (%2$s, topic = %1$s)".formatted(topic, servers));
            consumer.applyUntil(() -> consumer.changes.size() == ROW_COUNT);
            printTime("sink, snapshot", startNanos);
            for (int maxId : new int[] {1, 2, 3, ROW_COUNT}) {
                startNanos = System.nanoTime();
                lockstep.execute("DELETE FROM target WHERE id " + (maxId < ROW_COUNT ? "= " : "<= ") + maxId);
                consumer.applyUntil(() -> consumer.changes.size() == ROW_COUNT + maxId);
                printTime("sink, deletion through id=" + maxId, startNanos);
            }
        }
    }

    private static void printTime(String name, long startNanos) {
        System.out.printf("result: %s: %d ms%n", name, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
}
