package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.lockstep.server.local.Signals;
import dev.lockstep.testing.DelayingProxy;
import dev.lockstep.testing.PostgresServer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Prints how fast each connector drains a backlog, from its start until a reader sees the checked result. */
@EnabledIfSystemProperty(named = "lockstep.throughput", matches = "true")
final class ConnectorThroughputIT {
    private static final int ROW_COUNT = Integer.getInteger("lockstep.rowCount", 1_000_000);
    private static final int TRANSACTION_COUNT = 200_000;
    private static final int RECORD_COUNT = 900_000;
    private static final String ACCOUNTS =
            "CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(18,2), name text)";
    private static final String TOTAL_QUERY = "SELECT count(*), sum(balance) FROM accounts";

    private static final String OPTIONS = "host = '127.0.0.1', database = postgres, user = postgres, port = ";

    private static RunningCluster cluster;
    private static Database lockstep;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new RunningCluster(directory);
        lockstep = cluster.getDatabase();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.stopNodes();
    }

    @RepeatedTest(3)
    void measuresPostgresSourceAndSink(RepetitionInfo repetition) throws Throwable {
        try (PostgresServer server = startUpstream(repetition)) {
            Database postgres = new Database(() -> server.connect("postgres"));
            String options = OPTIONS + server.getPort();
            measureSource(postgres, options);
            measureSink(postgres, options);
            lockstep.execute("DROP TABLE accounts CASCADE");
        }
    }

    /** PostgreSQL's own clients read the same rows and transactions through the same proxy, and discard them. */
    @RepeatedTest(3)
    void measuresDistantPostgresSource(RepetitionInfo repetition) throws Throwable {
        Duration roundTripTime = Duration.ofMillis(Long.getLong("lockstep.roundTripMillis", 150));
        try (PostgresServer server = startUpstream(repetition);
                DelayingProxy proxy = new DelayingProxy(server.getPort(), roundTripTime)) {
            Database postgres = new Database(() -> server.connect("postgres"));
            postgres.execute("SELECT pg_create_logical_replication_slot('client', 'pgoutput')");
            printRate(
                    "psql: COPY rows",
                    ROW_COUNT,
                    () -> runClient("psql", proxy, "--no-psqlrc", "--command=COPY accounts TO STDOUT"));
            measureSource(postgres, OPTIONS + proxy.getPort());
            String endLsn =
                    postgres.queryRows("SELECT pg_current_wal_flush_lsn()").getFirst();
            printRate(
                    "pg_recvlogical: transactions of 4 updates",
                    TRANSACTION_COUNT,
                    () -> runClient(
                            "pg_recvlogical",
                            proxy,
                            "--start",
                            "--no-loop",
                            "--slot=client",
                            "--file=-",
                            "--endpos=" + endLsn,
                            "--option=proto_version=1",
                            "--option=publication_names=changes"));
            lockstep.execute("DROP TABLE accounts CASCADE");
        }
    }

    @RepeatedTest(3)
    void measuresKafkaSource(@TempDir Path directory) throws Throwable {
        KafkaBroker broker = new KafkaBroker(directory);
        try {
            broker.createTopic(KafkaLedger.TOPIC, KafkaLedger.PARTITION_COUNT);
            try (Producer<String, String> producer = broker.createProducer(Map.of("batch.size", 1 << 18))) {
                for (int index = 0; index < RECORD_COUNT; index++) {
                    producer.send(KafkaLedger.createRecord(
                            index % KafkaLedger.PARTITION_COUNT, index / KafkaLedger.PARTITION_COUNT + 1));
                }
            }
            lockstep.execute(KafkaLedger.SCHEMA);
            lockstep.execute("DROP MATERIALIZED VIEW summary");
            long number = RECORD_COUNT / KafkaLedger.PARTITION_COUNT;
            printRate("Kafka source: records", RECORD_COUNT, () -> {
                lockstep.execute(
                        "CREATE SOURCE ledger FROM kafka INTO entries, heads WITH (bootstrap_servers = '%s', topic = ledger)"
                                .formatted(broker.getAddress()));
                lockstep.waitForRows(
                        "SELECT DISTINCT last_number, balance FROM heads",
                        List.of(number + "|" + number * (number + 1) / 2));
            });
            lockstep.execute("DROP TABLE entries, heads CASCADE");
        } finally {
            broker.killProcess();
        }
    }

    private static PostgresServer startUpstream(RepetitionInfo repetition) throws SQLException {
        PostgresServer server =
                PostgresServer.start("wal_level = logical", "wal_sender_timeout = 0", "shared_buffers = 512MB");
        new Database(() -> server.connect("postgres"))
                .execute(
                        "SELECT setseed(%d / 10.0); %s; CREATE PUBLICATION changes FOR TABLE accounts; INSERT INTO accounts SELECT id, random() * 1e6, 'customer ' || id FROM generate_series(1, %d) id"
                                .formatted(repetition.getCurrentRepetition(), ACCOUNTS, ROW_COUNT));
        lockstep.execute(ACCOUNTS + "; CREATE MATERIALIZED VIEW total (row_count, balance) AS " + TOTAL_QUERY);
        return server;
    }

    private static void runClient(String programName, DelayingProxy proxy, String... arguments) throws Exception {
        List<String> command = Lists.asList(
                PostgresServer.getProgram(programName),
                "--dbname=host=127.0.0.1 user=postgres dbname=postgres port=" + proxy.getPort(),
                arguments);
        assertThat(new ProcessBuilder(command)
                        .redirectOutput(Redirect.DISCARD)
                        .redirectError(Redirect.INHERIT)
                        .start()
                        .waitFor())
                .isZero();
    }

    private static void measureSource(Database postgres, String options) throws Throwable {
        List<String> initialTotal = postgres.queryRows(TOTAL_QUERY);
        printRate("PostgreSQL source: snapshot rows", ROW_COUNT, () -> {
            lockstep.execute("CREATE SOURCE bank FROM postgres INTO accounts WITH (publication = changes, %s)"
                    .formatted(options));
            lockstep.waitForRows("SELECT * FROM total", initialTotal);
        });
        postgres.waitForRows("SELECT state FROM pg_stat_replication", List.of("streaming"));
        String senderPid =
                postgres.queryRows("SELECT pid FROM pg_stat_replication").getFirst();
        Signals.sendSignal("STOP", List.of(senderPid));
        try {
            postgres.execute("""
                    DO $$ DECLARE first_id int; BEGIN FOR i IN 1..%d LOOP
                        first_id := 1 + random() ^ 3 * %d;
                        UPDATE accounts SET balance = balance + 1 WHERE id BETWEEN first_id AND first_id + 3; COMMIT;
                    END LOOP; END $$""".formatted(TRANSACTION_COUNT, ROW_COUNT - 4));
            List<String> finalTotal = postgres.queryRows(TOTAL_QUERY);
            printRate("PostgreSQL source: transactions of 4 updates", TRANSACTION_COUNT, () -> {
                Signals.sendSignal("CONT", List.of(senderPid));
                lockstep.waitForRows("SELECT * FROM total", finalTotal);
            });
        } finally {
            Signals.sendSignal("CONT", List.of(senderPid));
        }
    }

    private static void measureSink(Database postgres, String options) throws Throwable {
        lockstep.execute("DROP SOURCE bank; CREATE MATERIALIZED VIEW copies AS SELECT * FROM accounts");
        printRate("PostgreSQL sink: snapshot rows", ROW_COUNT, () -> {
            lockstep.execute("CREATE SINK reports FROM total, copies INTO postgres WITH (%s)".formatted(options));
            postgres.waitForRows("SELECT row_count, balance FROM total", lockstep.queryRows("SELECT * FROM total"));
        });
        printRate("PostgreSQL sink: updated rows", ROW_COUNT / 4, () -> {
            lockstep.execute("UPDATE accounts SET balance = balance + 1 WHERE id % 4 = 0");
            postgres.waitForRows("SELECT row_count, balance FROM total", lockstep.queryRows("SELECT * FROM total"));
        });
        assertThat(postgres.queryRows("SELECT count(*), sum(balance) FROM copies"))
                .isEqualTo(lockstep.queryRows("SELECT * FROM total"));
    }

    private static void printRate(String description, long count, Executable work) throws Throwable {
        long startNanos = System.nanoTime();
        work.execute();
        System.out.printf(
                "%s per second: %,.0f%n", description, count * 1e9 / (double) (System.nanoTime() - startNanos));
    }
}
