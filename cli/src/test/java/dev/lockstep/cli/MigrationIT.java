package dev.lockstep.cli;

import static dev.lockstep.cli.Database.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.testing.PostgresServer;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Migrates a mirrored table and replaces its view under load, while nodes are killed. Transfers keep every column's total constant, and
 * each version of the view shows another column, so the feed and the sink must always have one version's total.
 */
@EnabledIfSystemProperty(named = "lockstep.migration.accounts", matches = ".+")
@Timeout(1800)
final class MigrationIT {
    private static final int ACCOUNT_COUNT = Integer.getInteger("lockstep.migration.accounts", 0);
    private static final int WRITER_COUNT = 4;
    private static final String SINK_QUERY = "SELECT version, sum(total) FROM totals GROUP BY version";
    private static final String ROWS_QUERY = "SELECT branch, version, total FROM totals";

    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final Map<List<Object>, Long> feedRows = new ConcurrentHashMap<>();
    private final Multiset<String> counts = ConcurrentHashMultiset.create();
    private volatile int upstreamVersion = 1;
    private volatile boolean isRunning = true;

    @Test
    void keepsEveryTotalRight(@TempDir Path directory) throws Exception {
        RunningCluster cluster = new RunningCluster(directory);
        String hosts = cluster.fetchNodes()
                .filter(node -> node.has("client_url"))
                .map(node -> "127.0.0.1:"
                        + URI.create(node.get("client_url").asText()).getPort())
                .collect(Collectors.joining(","));
        try (PostgresServer server = PostgresServer.start("wal_level = logical");
                LockstepClient client = LockstepClient.connect("lockstep://%s@%s"
                        .formatted(cluster.getUrl("client_url").getRawUserInfo(), hosts))) {
            Database postgres = new Database(() -> server.connect("postgres"));
            createSchema(postgres, cluster.getDatabase(), server.getPort());
            Subscription feed = client.subscribe(SubscriptionRequest.of("totals"), this::checkEvent);
            List<CompletableFuture<?>> clients = new ArrayList<>(List.of(startClient(postgres, this::checkSink)));
            IntStream.range(0, WRITER_COUNT).forEach(_ -> clients.add(startClient(postgres, this::runTransfer)));
            List<String> gateways = cluster.listNodeIds("gateway");
            for (List<String> nodeIds : List.of(
                    List.<String>of(),
                    List.of(cluster.getLeaderId(), cluster.listNodeIds("log").getFirst()),
                    cluster.listNodeIds("worker").subList(0, 1),
                    gateways.subList(0, 1),
                    gateways.subList(1, 2),
                    cluster.listNodeIds("worker"))) {
                migrateSchema(postgres, cluster, nodeIds);
            }
            isRunning = false;
            clients.forEach(CompletableFuture::join);

            List<String> expectedRows = postgres.queryRows(formatQuery(upstreamVersion));
            postgres.waitForRows(ROWS_QUERY, expectedRows);
            waitUntil(() -> assertThat(feedRows.keySet())
                    .map(row -> Joiner.on('|').join(row))
                    .containsExactlyInAnyOrderElementsOf(expectedRows));
            System.out.println("migration counts: " + counts);
            assertThat(violations).isEmpty();
            assertThat(feed.getCompletion()).isNotDone();
            assertThat(counts.count("snapshots")).isOne();
        } finally {
            isRunning = false;
            cluster.stopNodes();
        }
    }

    private static void createSchema(Database postgres, Database lockstep, int port) throws Exception {
        String definition = "CREATE TABLE accounts (id int PRIMARY KEY, c1 bigint NOT NULL);";
        String options = "host = '127.0.0.1', port = %d, database = postgres, user = postgres".formatted(port);
        postgres.execute(definition
                + "INSERT INTO accounts SELECT n, 1 FROM generate_series(1, %d) n; CREATE PUBLICATION changes FOR TABLE accounts"
                        .formatted(ACCOUNT_COUNT));
        lockstep.execute(definition + """
   CREATE SOURCE bank FROM postgres INTO accounts WITH (%1$s, publication = changes);
   CREATE MATERIALIZED VIEW totals AS %2$s;
   CREATE SINK copies FROM totals INTO postgres WITH (%1$s)""".formatted(options, formatQuery(1)));
        postgres.waitForRows(SINK_QUERY, List.of(formatTotal(1)));
    }

    /** Adds a column and shows it in the view, killing {@code nodeIds} during each of the two, and drops the previous column. */
    private void migrateSchema(Database postgres, RunningCluster cluster, List<String> nodeIds) throws Exception {
        int version = upstreamVersion + 1;
        String addition =
                "ALTER TABLE accounts ADD IF NOT EXISTS c%1$d bigint NOT NULL DEFAULT %1$d".formatted(version);
        postgres.execute(addition);
        upstreamVersion = version;
        Database lockstep = cluster.getDatabase();
        for (String statement :
                List.of(addition, "CREATE OR REPLACE MATERIALIZED VIEW totals AS " + formatQuery(version))) {
            FutureTask<Void> change = new FutureTask<>(() -> {
                waitUntil(() -> lockstep.execute(statement));
                return null;
            });
            Thread.startVirtualThread(change);
            Thread.sleep(ThreadLocalRandom.current().nextInt(200, 1500));
            for (String nodeId : nodeIds) {
                cluster.sendSignal("KILL", nodeId);
                counts.add("kills");
            }
            Thread.sleep(1000);
            cluster.startNodes();
            change.get();
            lockstep.waitForRows(
                    "SELECT %1$d, sum(c%1$d) FROM accounts".formatted(version), List.of(formatTotal(version)));
        }
        postgres.waitForRows(SINK_QUERY, List.of(formatTotal(version)));
        waitUntil(() -> lockstep.execute("ALTER TABLE accounts DROP IF EXISTS c" + (version - 1)));
    }

    private static String formatQuery(int version) {
        return "SELECT id %% 100 AS branch, %1$d AS version, sum(c%1$d) AS total FROM accounts GROUP BY 1"
                .formatted(version);
    }

    private static String formatTotal(int version) {
        return version + "|" + (long) version * ACCOUNT_COUNT;
    }

    private interface Action {
        void runOnce(Statement statement) throws SQLException;
    }

    private CompletableFuture<?> startClient(Database postgres, Action action) {
        return CompletableFuture.runAsync(
                () -> {
                    try (Connection connection = postgres.factory().connect();
                            Statement statement = connection.createStatement()) {
                        while (isRunning) {
                            action.runOnce(statement);
                            Thread.sleep(1);
                        }
                    } catch (SQLException | InterruptedException failure) {
                        throw new IllegalStateException(failure);
                    }
                },
                Thread::startVirtualThread);
    }

    private void runTransfer(Statement statement) throws SQLException {
        int firstId = ThreadLocalRandom.current().nextInt(1, ACCOUNT_COUNT);
        String update = IntStream.rangeClosed(1, upstreamVersion)
                .mapToObj("c%1$d = c%1$d + 7"::formatted)
                .collect(Collectors.joining(", ", "UPDATE accounts SET ", " WHERE id = "));
        statement.execute(update + firstId + ";" + update.replace('+', '-')
                + ThreadLocalRandom.current().nextInt(firstId + 1, ACCOUNT_COUNT + 1));
        counts.add("transfers");
    }

    private void checkSink(Statement statement) throws SQLException {
        List<String> totals = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery(SINK_QUERY)) {
            while (rows.next()) {
                totals.add(rows.getString(1) + "|" + rows.getString(2));
            }
        }
        checkTotals("sink polls", totals);
    }

    private void checkEvent(ChangeEvent event) {
        counts.add("snapshots", event.isSnapshot() ? 1 : 0);
        if (!event.getErrors().isEmpty()) {
            counts.add("events in error");
            return;
        }
        event.getChanges("totals").applyTo(feedRows);
        Map<Object, BigDecimal> totals = new HashMap<>();
        feedRows.forEach((row, weight) -> totals.merge(
                row.get(1), ((BigDecimal) row.get(2)).multiply(BigDecimal.valueOf(weight)), BigDecimal::add));
        checkTotals(
                "events",
                totals.entrySet().stream()
                        .map(total -> total.getKey() + "|" + total.getValue())
                        .toList());
    }

    private void checkTotals(String kind, List<String> totals) {
        counts.add(kind);
        if (IntStream.rangeClosed(1, upstreamVersion)
                .noneMatch(version -> totals.equals(List.of(formatTotal(version))))) {
            violations.add(kind + ": " + totals);
        }
    }
}
