package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.core.Batch;
import dev.lockstep.core.CatalogDifference;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.SqlSession;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.transport.runtime.NodeEnvironment;
import dev.lockstep.worker.DataflowOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views in other pools, through SQL and the Java client. A blocked event loop stands for a paused worker. */
class PoolsTest {
    private static final Map<String, NodeEnvironment> WORKERS_BY_POOL = new HashMap<>();
    private static TestCluster cluster;
    private static LockstepClient client;

    private final String table = cluster.createAccounts();
    private final String view = table + "_pooled";

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(DataflowOptions.DEFAULT);
        client = cluster.administrator;
        client.execute(
                "CREATE TABLE rates (id bigint PRIMARY KEY, rate bigint); INSERT INTO rates VALUES (0, 1), (1, 1)");
        ResourceLimits limits = new ResourceLimits(Long.MAX_VALUE, 100, Long.MAX_VALUE);
        WORKERS_BY_POOL.put("risk", cluster.startWorker("risk", DataflowOptions.DEFAULT.withPool("risk")));
        WORKERS_BY_POOL.put(
                "small",
                cluster.startWorker("small", new DataflowOptions(limits, 256, SemanticsVersion.CURRENT, "small")));
        TestCluster.waitUntil(() -> client.query("SELECT * FROM lockstep.pools").getRowCount() == 3);
    }

    @BeforeEach
    void createView() {
        execute("INSERT INTO %1$s SELECT id, 10, 'a note of account ' || id FROM generate_series(1, 100) id");
        execute(
                "CREATE MATERIALIZED VIEW %2$s WITH (pool = 'risk') AS SELECT sum(balance * rate)::bigint AS total FROM %1$s a JOIN rates r ON r.id = a.id %% 2");
    }

    @Test
    void holdsBackNeitherWritesNorDdlNorAnotherPoolWhilePaused() {
        execute("CREATE MATERIALIZED VIEW %2$s_other WITH (pool = 'small') AS SELECT count(*) FROM %1$s");
        execute("CREATE USER %1$s PASSWORD 'secret'; GRANT SELECT ON %2$s TO %1$s");
        try (LockstepClient reader = TestCluster.connect(
                        table, "secret", cluster.servers.getFirst().getClientPort());
                Subscription feed = reader.subscribe(SubscriptionRequest.of(view), _ -> {})) {
            TestCluster.waitUntil(() -> feed.getCursor() != null);
            runWhilePaused(() -> {
                execute("DELETE FROM %1$s WHERE id > 50");
                execute("CREATE MATERIALIZED VIEW %2$s_default AS SELECT max(id) FROM %1$s");
                execute("REVOKE SELECT ON %2$s FROM %1$s");
                assertThat(queryValue("SELECT * FROM %2$s_default")).isEqualTo(50L);
                assertThat(queryValue("SELECT * FROM %2$s_other")).isEqualTo(50L);
                assertThatThrownBy(feed.getCompletion()::join).hasMessageContaining("permission denied");
            });
        }
        assertThat(queryValue("SELECT total + count FROM %2$s, %2$s_other")).isEqualTo(550L);
    }

    @Test
    void awaitsStrictSnapshotAndScanDuringStepThatExceedsTheStallTimeout() {
        Gateway gateway = cluster.gateways.getFirst();
        Catalog catalog = gateway.fetchStrictSnapshot().join().catalog();
        int viewId = catalog.getRelation(view).id();
        ReadOptions strict = ReadOptions.STRICT.withRelations(catalog, List.of(viewId));
        Snapshot earlier = gateway.acquireSnapshot(strict).join();
        ReadRequest request =
                new ReadRequest(viewId, earlier.timestamp(), Expressions.TRUE, List.of(), ReadRequest.START);

        CompletableFuture<Void> release = new CompletableFuture<>();
        List<CompletableFuture<?>> results;
        try {
            blockComputeThreads(release);
            long blockTimestamp = gateway.fetchStrictSnapshot().join().timestamp();
            TestCluster.waitUntil(() -> gateway.getPublishedTimestamp() > blockTimestamp + 500);
            results = List.of(
                    gateway.acquireSnapshot(strict),
                    gateway.openScan(earlier, request).fetchPages());
            TestCluster.waitUntil(() -> gateway.getPublishedTimestamp() > blockTimestamp + 13_000);
        } finally {
            release.complete(null);
        }

        assertThat(results).allSatisfy(result -> assertThat(result).succeedsWithin(Duration.ofMinutes(1)));
    }

    @Test
    void recomputesSkippedTimestampAndRefusesItsCursor() {
        List<Snapshot> snapshots = new ArrayList<>();
        Gateway gateway = cluster.gateways.getFirst();
        runWhilePaused(() -> {
            execute("UPDATE %1$s SET balance = 20");
            snapshots.add(gateway.acquireSnapshot(ReadOptions.STRICT).join());
            execute("UPDATE %1$s SET balance = 30");
            Catalog catalog = gateway.getCachedCatalog();
            ReadOptions bounded = new ReadOptions(null, 300L, 0)
                    .withRelations(catalog, List.of(catalog.getRelation(view).id()));
            assertThatThrownBy(gateway.acquireSnapshot(bounded)::join).hasMessageContaining("max_staleness_ms=300");
        });
        long timestamp = snapshots.getFirst().timestamp();
        assertThat(queryValue("SELECT * FROM %2$s AS OF " + timestamp)).isEqualTo(2000L);
        assertThat(queryValue("SELECT * FROM %2$s")).isEqualTo(3000L);
        try (Subscription feed = client.subscribe(
                SubscriptionRequest.of(view)
                        .withCursor(gateway.createCursor(timestamp).toString()),
                _ -> {})) {
            assertThatThrownBy(feed.getCompletion()::join).hasMessageContaining("pool=risk has skipped");
        }
    }

    @Test
    void consolidatesTheChangesOfSkippedTimestampsInFeedOverTwoPools() {
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        try (Subscription feed = client.subscribe(SubscriptionRequest.of(view, table + "_total"), events::add)) {
            TestCluster.waitUntil(() -> feed.getCursor() != null);
            runWhilePaused(() -> IntStream.range(0, 5).forEach(_ -> execute("UPDATE %1$s SET balance = balance + 1")));
            TestCluster.waitUntil(() -> countChanges(events, view) > 1);
        }
        assertThat(countChanges(events, view)).isEqualTo(3);
        assertThat(countChanges(events, table + "_total")).isEqualTo(3);
    }

    @Test
    void keepsFeedsAndCursorsThroughMoves() {
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        List<ChangeEvent> resumedEvents = new CopyOnWriteArrayList<>();
        try (Subscription feed = client.subscribe(SubscriptionRequest.of(view), events::add)) {
            TestCluster.waitUntil(() -> feed.getCursor() != null);
            for (String pool : List.of("default", "small", "risk")) {
                execute("ALTER MATERIALIZED VIEW %2$s SET (pool = '" + pool + "')");
                assertThat(getPool(view)).isEqualTo(pool);
                execute("UPDATE %1$s SET balance = balance + 1");
                assertThat(queryValue("SELECT a.total = b.total FROM %2$s a, %1$s_total b"))
                        .isEqualTo(true);
            }
            try (var _ = client.subscribe(
                    SubscriptionRequest.of(view).withCursor(events.getFirst().getCursor()), resumedEvents::add)) {
                TestCluster.waitUntil(() -> countChanges(events, view) == 7 && countChanges(resumedEvents, view) == 6);
            }
            assertThat(queryValue(
                            "SELECT * FROM %2$s AS OF " + events.getFirst().getTimestamp()))
                    .isEqualTo(1000L);
        }
    }

    @Test
    void reportsAnErrorThatAViewHadBeforeItsMove() {
        execute("CREATE MATERIALIZED VIEW %2$s_ratios AS SELECT id, 100 / balance AS ratio FROM %1$s");
        execute("CREATE MATERIALIZED VIEW %2$s_valid AS SELECT count(*) FROM %2$s_ratios WHERE id <> 1");
        long timestamp = client.execute("UPDATE %s SET balance = 0 WHERE id = 1".formatted(table))
                .timestamp();
        execute("UPDATE %1$s SET balance = 1 WHERE id = 1");
        execute("ALTER MATERIALIZED VIEW %2$s_ratios SET (pool = 'risk')");
        execute("ALTER MATERIALIZED VIEW %2$s_valid SET (pool = 'risk')");

        assertThatThrownBy(() -> queryValue("SELECT ratio FROM %2$s_ratios WHERE id = 2 AS OF " + timestamp))
                .hasMessageContaining("division by zero");
        assertThat(queryValue("SELECT * FROM %2$s_valid AS OF " + timestamp)).isEqualTo(99L);
    }

    /** The move takes one view out of a family, so the other gets new operators. */
    @Test
    void keepsCursorOfViewInErrorWhenAnotherViewLeavesItsPool() {
        execute("UPDATE %1$s SET note = (id %% 2)::text WHERE id < 10");
        for (int parity = 0; parity < 2; parity++) {
            execute("CREATE MATERIALIZED VIEW %2$s_" + parity
                    + " WITH (pool = 'risk') AS SELECT id / 10 AS decade, sum(balance)::bigint AS total FROM %1$s"
                    + " WHERE note = '" + parity + "' AND 100 / balance > 1 GROUP BY 1");
        }
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        SubscriptionRequest request = SubscriptionRequest.of(view + "_0");
        try (var _ = client.subscribe(request, events::add)) {
            TestCluster.waitUntil(() -> !events.isEmpty());
        }
        execute("UPDATE %1$s SET balance = 0 WHERE id = 2");
        execute("ALTER MATERIALIZED VIEW %2$s_1 SET (pool = 'default')");
        execute("UPDATE %1$s SET balance = 15 WHERE id = 2");

        try (Subscription feed =
                client.subscribe(request.withCursor(events.getLast().getCursor()), events::add)) {
            TestCluster.waitUntil(() -> feed.getCompletion().isDone() || countChanges(events, view + "_0") > 1);
            assertThat(feed.getCompletion()).isNotDone();
        }
        assertThat(sumChanges(events, view + "_0")).isEqualTo(Map.of(List.of(0L, 45L), 1L));
    }

    @Test
    void replacesViewsOfSeveralPoolsAtOneTimestampAndKeepsTheirFeed() {
        execute("CREATE MATERIALIZED VIEW %2$s_copy WITH (pool = 'default') AS SELECT total FROM %2$s");
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        try (Subscription feed = client.subscribe(SubscriptionRequest.of(view, view + "_copy"), events::add)) {
            TestCluster.waitUntil(() -> feed.getCursor() != null);
            execute(
                    "ALTER TABLE %1$s ADD bonus int NOT NULL DEFAULT 3; CREATE OR REPLACE MATERIALIZED VIEW %2$s AS SELECT sum(balance + bonus)::bigint AS total FROM %1$s");
            assertThat(queryValue("SELECT a.total + b.total FROM %2$s a, %2$s_copy b"))
                    .isEqualTo(2600L);
            TestCluster.waitUntil(() -> countChanges(events, view) == 3);
        }
        assertThat(events)
                .allSatisfy(event -> assertThat(event.getChanges(view).getRowCount())
                        .isEqualTo(event.getChanges(view + "_copy").getRowCount()));
        assertThat(getPool(view)).isEqualTo("risk");
        assertThat(queryValue("SELECT * FROM %2$s AS OF " + events.getFirst().getTimestamp()))
                .isEqualTo(1000L);
    }

    @Test
    void createsViewsElsewhereWhileAReplacementWaitsForItsPausedPool() {
        List<CompletableFuture<Void>> replacements = new ArrayList<>();
        runWhilePaused(() -> {
            replacements.add(CompletableFuture.runAsync(
                    () -> {
                        try (LockstepClient other = cluster.connectAdministrator()) {
                            other.execute("CREATE OR REPLACE MATERIALIZED VIEW %s AS SELECT count(*) AS total FROM %s"
                                    .formatted(view, table));
                        }
                    },
                    Thread::startVirtualThread));
            TestCluster.waitUntil(
                    () -> cluster.gateways.getFirst().getCachedCatalog().findPreparedPlan() != null);
            Catalog before = cluster.gateways.getFirst().getCachedCatalog();
            execute("CREATE MATERIALIZED VIEW %2$s_copy WITH (pool = 'default') AS SELECT total FROM %2$s");
            Catalog after = cluster.gateways.getFirst().fetchCatalog().join();
            assertThat(mergeVersions(before, after).findPreparedPlan()).isEqualTo(after.findPreparedPlan());
            execute("DELETE FROM %1$s WHERE id > 40");
            assertThat(queryValue("SELECT * FROM %2$s_copy")).isEqualTo(400L);
        });
        replacements.getFirst().join();
        assertThat(queryValue("SELECT a.total + b.total FROM %2$s a, %2$s_copy b"))
                .isEqualTo(80L);
    }

    /** Returns {@code next} as a new gateway decodes it from the last value of each key. */
    private static Catalog mergeVersions(Catalog base, Catalog next) {
        CatalogDifference merged = CatalogDifference.decode(CatalogCodec.encode(base));
        merged.entries()
                .putAll(CatalogDifference.decode(CatalogCodec.encodeDifference(base, next))
                        .entries());
        merged.entries().values().removeIf(value -> value.length == 0);
        return CatalogCodec.decode(merged.encode());
    }

    @Test
    void refusesToCommitAReplacementWithoutItsPreparedPlan() {
        Gateway gateway = cluster.gateways.getFirst();
        String sql =
                "CREATE OR REPLACE MATERIALIZED VIEW %s AS SELECT count(*) AS total FROM %s".formatted(view, table);
        Statement.ChangeCatalog change = (Statement.ChangeCatalog)
                Binder.bind(gateway.fetchCatalog().join(), SqlParser.parse(sql).getFirst(), List.of())
                        .statement();
        assertThatThrownBy(gateway.changeCatalog(Optimizer.attachPlan(change.catalog()))::join)
                .cause()
                .isInstanceOfSatisfying(
                        LockstepException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.CATALOG_CONFLICT));
        assertThat(queryValue("SELECT * FROM %2$s")).isEqualTo(1000L);
    }

    @Test
    void replansViewWhenAColumnBecomesNullable() {
        execute("ALTER TABLE %1$s ALTER balance SET NOT NULL");
        execute("CREATE MATERIALIZED VIEW %2$s_count WITH (pool = 'risk') AS SELECT count(balance) FROM %1$s");
        execute("ALTER TABLE %1$s ALTER balance DROP NOT NULL; UPDATE %1$s SET balance = NULL WHERE id <= 5");
        assertThat(queryValue("SELECT * FROM %2$s_count")).isEqualTo(95L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"default", "risk"})
    void publishesTheNullsOfTheTransactionThatDropsANotNull(String pool) {
        execute("ALTER TABLE %1$s ALTER balance SET NOT NULL");
        execute("CREATE MATERIALIZED VIEW %2$s_sums WITH (pool = '" + pool
                + "') AS SELECT id / 50 AS part, sum(balance)::bigint AS total FROM %1$s GROUP BY 1");
        execute("CREATE MATERIALIZED VIEW %2$s_known AS SELECT count(total) FROM %2$s_sums");
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        try (Subscription feed =
                client.subscribe(SubscriptionRequest.of(view + "_sums", view + "_known"), events::add)) {
            TestCluster.waitUntil(() -> feed.getCursor() != null);
            execute("ALTER TABLE %1$s ALTER balance DROP NOT NULL; UPDATE %1$s SET balance = NULL WHERE id >= 99");
            long commitTimestamp = client.getHighestTimestamp();
            TestCluster.waitUntil(
                    () -> feed.getCompletion().isDone() || events.getLast().getTimestamp() >= commitTimestamp);
            assertThat(feed.getCompletion()).isNotDone();
        }
        assertThat(sumChanges(events, view + "_sums"))
                .isEqualTo(Map.of(List.of(0L, 490L), 1L, List.of(1L, 490L), 1L, Arrays.asList(2L, null), 1L));
        assertThat(sumChanges(events, view + "_known")).isEqualTo(Map.of(List.of(2L), 1L));
    }

    @Test
    void dropsANotNullAndWritesBesideASuspendedView() {
        execute("ALTER TABLE %1$s ALTER balance SET NOT NULL; UPDATE %1$s SET balance = id WHERE id > 0");
        execute("DELETE FROM %1$s WHERE id > 20");
        execute(
                "CREATE MATERIALIZED VIEW %2$s_pairs WITH (pool = 'small') AS SELECT sum(a.balance) FROM %1$s a JOIN %1$s b ON a.balance = b.balance AND a.note <> b.note");
        execute("UPDATE %1$s SET balance = 1");
        assertThatThrownBy(() -> execute("SELECT * FROM %2$s_pairs")).hasMessageContaining("max_join_pairs");

        execute("ALTER TABLE %1$s ALTER balance DROP NOT NULL; UPDATE %1$s SET balance = NULL WHERE id = 1");

        assertThat(queryValue("SELECT total FROM %2$s")).isEqualTo(19L);
    }

    @Test
    void leavesViewInItsPoolIfTheTargetCannotBuildIt() {

        String query = "SELECT count(*) FROM %1$s a JOIN %1$s b ON a.balance = b.balance AND a.note <> b.note";
        assertThatThrownBy(() -> execute("CREATE MATERIALIZED VIEW %2$s_large WITH (pool = 'small') AS " + query))
                .hasMessageContaining("cannot be built");
        execute("CREATE MATERIALIZED VIEW %2$s_large AS " + query);
        assertThatThrownBy(() -> execute("ALTER MATERIALIZED VIEW %2$s_large SET (pool = 'small')"))
                .hasMessageContaining("pool=small");
        assertThat(queryValue("SELECT count FROM %2$s_large")).isEqualTo(9900L);
    }

    @Test
    void continuesFeedOverBothPoolsThroughFailedMove() {
        execute("CREATE MATERIALIZED VIEW %2$s_small WITH (pool = 'small') AS SELECT count(*) FROM %1$s");
        execute(
                "CREATE MATERIALIZED VIEW %2$s_large AS SELECT count(*) FROM %1$s a JOIN %1$s b ON a.balance = b.balance AND a.note <> b.note");
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        try (Subscription feed =
                client.subscribe(SubscriptionRequest.of(view + "_small", view + "_large"), events::add)) {
            TestCluster.waitUntil(() -> feed.getCursor() != null);
            assertThatThrownBy(() -> execute("ALTER MATERIALIZED VIEW %2$s_large SET (pool = 'small')"))
                    .hasMessageContaining("pool=small");
            execute("DELETE FROM %1$s WHERE id = 1");
            TestCluster.waitUntil(() -> feed.getCompletion().isDone() || countChanges(events, view + "_large") == 3);
            assertThat(feed.getCompletion()).isNotDone();
        }
        assertThat(events).allMatch(event -> event.getErrors().isEmpty());
    }

    @Test
    void placesViewInThePoolOfItsInputAndRefusesUnknownPools() {
        execute("CREATE MATERIALIZED VIEW %2$s_doubled AS SELECT 2 * total FROM %2$s");
        assertThat(getPool(view + "_doubled")).isEqualTo("risk");
        assertThatThrownBy(() -> execute("ALTER MATERIALIZED VIEW %2$s SET (pool = 'rsik')"))
                .hasMessageContaining("pool \"rsik\" does not exist");
        assertThatThrownBy(() -> execute("ALTER MATERIALIZED VIEW %2$s SET (pool = 'a/b')"))
                .hasMessageContaining("must be a lowercase letter");
        assertThatThrownBy(() -> execute("CREATE VIEW plain WITH (pool = 'risk') AS SELECT 1"))
                .hasMessageContaining("not supported");
    }

    @Test
    void listsPoolsWithTheirViewsAndCurrentTimestamps() {
        assertThat(queryValue("SELECT string_agg(name, ',') FROM lockstep.pools WHERE '%2$s' = ANY (views)"))
                .isEqualTo("risk");
        long startTimestamp = cluster.gateways.getFirst().getPublishedTimestamp();
        TestCluster.waitUntil(() -> queryValue("SELECT completed_timestamp FROM lockstep.pools WHERE name = 'risk'")
                        instanceof Long timestamp
                && timestamp > startTimestamp);
        assertThatThrownBy(() -> execute("CREATE VIEW frozen AS SELECT * FROM lockstep.pools"))
                .hasMessageContaining("not supported");
    }

    @Test
    void reportsNodesAndTheLoadOfReadableViews() {
        assertThat(queryValue(
                        "SELECT count(*) FROM lockstep.nodes WHERE role = 'worker' AND pool = 'risk' AND is_slowest"))
                .isEqualTo(1L);
        assertThat(
                        queryValue(
                                "SELECT pool || ' ' || state FROM lockstep.view_status WHERE name = '%2$s' AND own_state_bytes BETWEEN 1 AND state_bytes"))
                .isEqualTo("risk running");
        SqlSession session = new SqlSession(cluster.gateways.getFirst(), Gateway.SUPERUSER_NAME);
        List<String> lines = new ArrayList<>();
        session.executeScript(
                "EXPLAIN ANALYZE %s; EXPLAIN (ANALYZE) SELECT balance FROM %s".formatted(view, table), rows -> {
                    Batch batch = rows.cursor().fetchBatch();
                    IntStream.range(0, batch.getRowCount())
                            .forEach(row -> lines.add(TextWords.toString(
                                    batch.getWord(0, row), rows.cursor().getPool())));
                });
        assertThat(lines).anyMatch(line -> line.contains("[100 rows in ")).contains("Rows: 100");
        execute("CREATE USER %1$s PASSWORD 'secret'; GRANT SELECT ON %2$s TO %1$s");
        try (LockstepClient reader =
                TestCluster.connect(table, "secret", cluster.servers.getFirst().getClientPort())) {
            assertThat(reader.query("SELECT name FROM lockstep.view_status").getRowCount())
                    .isEqualTo(1);
            assertThatThrownBy(() -> new SqlSession(cluster.gateways.getFirst(), table)
                            .executeScript("EXPLAIN ANALYZE SELECT * FROM " + table, _ -> {}))
                    .hasMessageContaining("permission denied");
        }
    }

    @Test
    void followsChangesOfTableAtSkippedTimestamps() {
        runWhilePaused(() -> {
            execute("UPDATE %1$s SET balance = 20");
            execute("ALTER TABLE %1$s ADD COLUMN bonus int DEFAULT 3");
            execute("UPDATE %1$s SET balance = balance + bonus");
            execute("ALTER TABLE %1$s DROP COLUMN note");
            execute("INSERT INTO %1$s VALUES (101, 7, 0)");
        });
        assertThat(queryValue("SELECT * FROM %2$s")).isEqualTo(2307L);
    }

    /** Runs {@code action} at timestamps that the pool {@code risk} skips. */
    private void runWhilePaused(Runnable action) {
        CompletableFuture<Void> pause = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        WORKERS_BY_POOL.get("risk").getScheduler().execute(() -> {
            pause.complete(null);
            release.join();
        });
        try {
            pause.join();
            Gateway gateway = cluster.gateways.getFirst();
            long pauseTimestamp = gateway.fetchStrictSnapshot().join().timestamp();
            TestCluster.waitUntil(() -> gateway.getPublishedTimestamp() > pauseTimestamp + 500);
            action.run();
        } finally {
            release.complete(null);
        }
    }

    /** Blocks the shards of pool "risk" until {@code release} completes. Its worker keeps sending heartbeats, as in a long step. */
    private static void blockComputeThreads(CompletableFuture<Void> release) {
        assertThat(WORKERS_BY_POOL.get("risk"))
                .extracting("computeExecutors", InstanceOfAssertFactories.iterable(Executor.class))
                .isNotEmpty()
                .allSatisfy(executor -> executor.execute(release::join));
    }

    private static Map<List<Object>, Long> sumChanges(List<ChangeEvent> events, String viewName) {
        Map<List<Object>, Long> rows = new HashMap<>();
        events.forEach(event -> event.getChanges(viewName).applyTo(rows));
        return rows;
    }

    private static int countChanges(List<ChangeEvent> events, String viewName) {
        return events.stream()
                .mapToInt(event -> event.getChanges(viewName).getRowCount())
                .sum();
    }

    private static String getPool(String viewName) {
        Catalog catalog = cluster.gateways.getFirst().getCachedCatalog();
        return catalog.getPlacement(catalog.getRelation(viewName).id()).pool();
    }

    private void execute(String template) {
        client.execute(template.formatted(table, view));
    }

    private Object queryValue(String template) {
        return client.query(template.formatted(table, view)).getValue(0, 0);
    }
}
