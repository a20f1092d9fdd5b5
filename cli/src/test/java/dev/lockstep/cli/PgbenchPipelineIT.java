package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** pgbench, through the source, views and the sink, into a second PostgreSQL, while everything is killed in turn. */
@Timeout(600)
final class PgbenchPipelineIT {
    /** The short retention makes the sink depend on its hold while its database is down. */
    private static final String SCHEMA = """
            CREATE TABLE pgbench_accounts (aid int PRIMARY KEY, bid int, abalance int);
            CREATE TABLE pgbench_tellers (tid int PRIMARY KEY, bid int, tbalance int);
            CREATE TABLE pgbench_branches (bid int PRIMARY KEY, bbalance int);
            CREATE TABLE pgbench_history (tid int, aid int, delta int, mtime timestamp);
            CREATE MATERIALIZED VIEW accounts WITH (history_retention = '1 second') AS
                SELECT aid % 100 AS id, sum(abalance) AS total FROM pgbench_accounts GROUP BY 1;
            CREATE MATERIALIZED VIEW tellers AS SELECT tid AS id, tbalance AS total FROM pgbench_tellers;
            CREATE MATERIALIZED VIEW branches AS SELECT bid AS id, bbalance AS total FROM pgbench_branches;
            CREATE MATERIALIZED VIEW history AS SELECT count(*) AS row_count, coalesce(sum(delta), 0) AS total FROM pgbench_history""";

    private static final String TOTALS_QUERY = """
            SELECT row_count, total, (SELECT sum(total) FROM accounts), (SELECT sum(total) FROM tellers),
                (SELECT sum(total) FROM branches), (SELECT count(*) FROM accounts)
            FROM history WHERE EXISTS (SELECT FROM accounts UNION ALL SELECT FROM tellers UNION ALL SELECT FROM branches)""";
    private static final String PROGRESS_QUERY = "SELECT row_count FROM history";

    private final PostgresServer sourceServer = PostgresServer.start("wal_level = logical");
    private final PostgresServer sinkServer = PostgresServer.start();
    private final Database source = new Database(() -> sourceServer.connect("postgres"));
    private final Database sink = new Database(() -> sinkServer.connect("postgres"));
    private RunningCluster cluster;
    private Process pgbench;
    private volatile boolean isFinished;

    @BeforeEach
    void startPipeline(@TempDir Path directory) throws Exception {
        assertThat(startPgbench("--initialize").waitFor()).isZero();
        source.execute("CREATE PUBLICATION changes FOR ALL TABLES");
        cluster = new RunningCluster(directory);
        startTraffic();
        cluster.getDatabase().execute(SCHEMA);
        String options = "host = '127.0.0.1', database = postgres, user = postgres, port = ";
        cluster.getDatabase().execute("""
                CREATE SOURCE bank FROM postgres INTO pgbench_accounts, pgbench_tellers, pgbench_branches, pgbench_history
                    WITH (publication = changes, %1$s%2$d);
                CREATE SINK reports FROM accounts, tellers, branches, history INTO postgres WITH (%1$s%3$d)""".formatted(options, sourceServer.getPort(), sinkServer.getPort()));
    }

    @AfterEach
    void stopPipeline() throws Exception {
        isFinished = true;
        pgbench.destroy();
        cluster.stopNodes();
        sourceServer.close();
        sinkServer.close();
    }

    @Test
    void keepsTotalsEqualInEverySnapshotOfTheSink() throws Exception {
        CompletableFuture<List<String>> snapshots = CompletableFuture.supplyAsync(this::recordSnapshots);
        sink.waitForIncrease(PROGRESS_QUERY);

        crashDatabases();
        pauseOwner("bank");
        pauseOwner("reports");
        killNodes();

        pgbench.destroy();
        source.waitForRows("SELECT pid FROM pg_stat_activity WHERE application_name = 'pgbench'", List.of());
        sink.waitForRows(
                "SELECT row_count, total FROM history",
                source.queryRows("SELECT count(*), sum(delta) FROM pgbench_history"));
        isFinished = true;
        checkSnapshots(snapshots.join());
        compareTable("accounts", "SELECT aid % 100, sum(abalance) FROM pgbench_accounts GROUP BY 1");
        compareTable("tellers", "SELECT tid, tbalance FROM pgbench_tellers");
        compareTable("branches", "SELECT bid, bbalance FROM pgbench_branches");
        assertThat(cluster.readLogs()).doesNotContain("takes a new snapshot");
        String endLsn = source.queryRows("SELECT pg_current_wal_lsn()").getFirst();
        source.waitForRows(
                "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots".formatted(endLsn), List.of("t"));
    }

    private void crashDatabases() throws Exception {
        sinkServer.crash();
        sourceServer.crash();
        pgbench.waitFor();
        sourceServer.restart();
        startTraffic();
        cluster.getDatabase().waitForIncrease(PROGRESS_QUERY);
        waitUntil(
                () -> assertThat(cluster.getConnectorStatus("reports", "state")).isEqualTo("retrying"));
        sinkServer.restart();
        sink.waitForIncrease(PROGRESS_QUERY);
    }

    /** When the gateway wakes up, it and its successor both run the connector. */
    private void pauseOwner(String connectorName) throws Exception {
        String owner = cluster.getConnectorStatus(connectorName, "gateway");
        cluster.sendSignal("STOP", owner);
        try {
            waitUntil(() -> assertThat(cluster.getConnectorStatus(connectorName, "state, gateway"))
                    .startsWith("running")
                    .doesNotContain(owner));
            sink.waitForIncrease(PROGRESS_QUERY);
        } finally {
            cluster.sendSignal("CONT", owner);
        }
        sink.waitForIncrease(PROGRESS_QUERY);
    }

    private void killNodes() throws Exception {
        for (String nodeId : List.of(
                cluster.getConnectorStatus("bank", "gateway"),
                cluster.getLeaderId(),
                cluster.listNodeIds("worker").getFirst(),
                cluster.listNodeIds("log").getFirst())) {
            cluster.sendSignal("KILL", nodeId);
        }
        long rowCount = source.queryLong("SELECT count(*) FROM pgbench_history");
        waitUntil(() -> assertThat(sink.queryLong(PROGRESS_QUERY)).isGreaterThan(rowCount));
    }

    private List<String> recordSnapshots() {
        List<String> snapshots = new ArrayList<>();
        while (!isFinished) {
            try {
                snapshots.addAll(sink.queryRows(TOTALS_QUERY));
            } catch (SQLException _) {
                // The database is down, or the sink has not created its tables yet.
            }
            LockSupport.parkNanos(5_000_000);
        }
        return snapshots;
    }

    private static void checkSnapshots(List<String> snapshots) {
        assertThat(snapshots.stream().distinct()).hasSizeGreaterThan(10);
        assertThat(snapshots).allMatch(snapshot -> snapshot.matches("\\d+(\\|-?\\d+)\\1\\1\\1\\|100"));
        assertThat(snapshots.stream()
                        .map(snapshot -> Long.parseLong(snapshot.split("\\|")[0]))
                        .toList())
                .isSorted();
    }

    private void compareTable(String name, String sourceQuery) throws SQLException {
        assertThat(sink.queryRows("SELECT id, total FROM " + name))
                .containsExactlyInAnyOrderElementsOf(source.queryRows(sourceQuery));
    }

    private void startTraffic() throws IOException {
        pgbench = startPgbench("--no-vacuum", "--client=4", "--rate=500", "--time=600");
    }

    private Process startPgbench(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                PostgresServer.getProgram("pgbench"),
                "--host=127.0.0.1",
                "--port=" + sourceServer.getPort(),
                "--username=postgres"));
        command.addAll(List.of(arguments));
        command.add("postgres");
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }
}
