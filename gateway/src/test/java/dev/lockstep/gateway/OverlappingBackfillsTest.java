package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.Snapshot;
import dev.lockstep.worker.DataflowOptions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** DDL during backfills that read only 64 rows at each timestamp. */
class OverlappingBackfillsTest {
    private static final ImmutableList<String> QUERIES = ImmutableList.of(
            "SELECT id %% 7 AS k, sum(v) FROM %s GROUP BY 1",
            "SELECT id %% 7 AS k, sum(v) + 1 FROM %s GROUP BY 1",
            "SELECT id, rank() OVER (ORDER BY w) FROM %s",
            "SELECT a.id, b.w FROM %s a JOIN small b ON b.id = a.v",
            "SELECT count(*), max(w) FROM %s",
            "SELECT * FROM (WITH RECURSIVE r(id) AS (SELECT 1 UNION SELECT t.w FROM r JOIN %s t ON t.id = r.id) SELECT * FROM r) q",
            "SELECT v, w FROM %s WHERE w < 50 UNION ALL SELECT 1, 2");

    private static TestCluster cluster;
    private static LockstepClient client;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(
                new DataflowOptions(ResourceLimits.SUPERVISED, 64, SemanticsVersion.CURRENT, Pools.DEFAULT));
        client = cluster.administrator;
        Map.of("small", 20, "medium", 500, "large", 3000, "huge", 500_000).forEach((name, rowCount) -> {
            client.execute("CREATE TABLE %s (id int PRIMARY KEY, v int, w int)".formatted(name));
            client.execute(
                    "INSERT INTO %s SELECT id, id %% 20, id %% 1000 FROM (SELECT 10 * a - b AS id FROM generate_series(1, %d) a, generate_series(0, 9) b) ids"
                            .formatted(name, rowCount / 10));
        });
    }

    @Test
    void completesUnrelatedDdlWithoutRestartingABackfill() {
        client.execute("CREATE TABLE old (id int); CREATE MATERIALIZED VIEW old_count AS SELECT count(*) FROM old");
        Gateway gateway = cluster.gateways.getFirst();
        CompletableFuture<Void> creation = runInSession(session -> session.execute(
                "CREATE MATERIALIZED VIEW slow AS SELECT h.id, s.w FROM huge h JOIN small s ON s.id = h.v"));
        TestCluster.waitUntil(() -> countBackfilledRows(gateway) > 5000);
        long rowCount = countBackfilledRows(gateway);
        for (String statement : List.of(
                "CREATE MATERIALIZED VIEW quick AS SELECT sum(id) FROM medium",
                "CREATE USER analyst; GRANT SELECT ON quick TO analyst",
                "REVOKE SELECT ON quick FROM analyst",
                "ALTER MATERIALIZED VIEW quick RENAME TO renamed",
                "DROP TABLE old CASCADE")) {
            client.execute(statement);
            assertThat(countBackfilledRows(gateway)).as(statement).isBetween(rowCount, 499_999L);
        }
        long overtakenRowCount = countBackfilledRows(gateway);
        TestCluster.waitUntil(() -> countBackfilledRows(gateway) > overtakenRowCount + 2000);
        assertThat(client.query("SELECT * FROM renamed").getValue(0, 0)).isEqualTo(125_250L);
        Snapshot snapshot = gateway.acquireSnapshot(ReadOptions.STRICT).join();
        int viewId = snapshot.catalog().getRelation("slow").id();
        assertThat(gateway.areViewsActive(snapshot, List.of(viewId)).join()).isFalse();
        assertThat(gateway.fetchViewState(viewId, snapshot.timestamp()).join().isActive())
                .isFalse();
        assertThat(creation).isNotDone();
        client.execute("DROP MATERIALIZED VIEW slow");
        assertThatThrownBy(creation::join).hasMessageContaining("was dropped");
    }

    @Test
    void buildsExactViewsWhileOtherSessionsWriteAndCreateAndDropViews() {
        IntStream.range(0, 4)
                .mapToObj(seed -> runInSession(session -> createRandomViews(session, seed)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static void createRandomViews(LockstepClient session, int seed) {
        Random random = new Random(seed);
        for (int index = 0; index < 12; index++) {
            String table = List.of("small", "medium", "large").get(random.nextInt(3));
            String query = QUERIES.get(random.nextInt(QUERIES.size())).formatted(table);
            session.execute("CREATE MATERIALIZED VIEW v%d AS %s".formatted(seed, query));
            for (String written : List.of("small", "medium", "large")) {
                session.execute("UPDATE %s SET v = (v + 1) %% 20, w = (w + 37) %% 1000 WHERE id %% 5 = %d"
                        .formatted(written, random.nextInt(5)));
            }
            assertThat(client.query("(TABLE v%1$d EXCEPT ALL (%2$s)) UNION ALL ((%2$s) EXCEPT ALL TABLE v%1$d)"
                                    .formatted(seed, query))
                            .getRowCount())
                    .as(query)
                    .isZero();
            session.execute("DROP MATERIALIZED VIEW v" + seed);
        }
    }

    private static long countBackfilledRows(Gateway gateway) {
        Catalog catalog = gateway.getCachedCatalog();
        CatalogRelation view = catalog.findRelation("slow");
        return view == null
                ? 0
                : gateway.fetchStatistics().join().stream()
                        .flatMap(shard -> shard.operators().stream())
                        .filter(operator -> operator.stateName()
                                .equals(catalog.getPhysicalPlan()
                                        .findSink(view.id())
                                        .fingerprint()))
                        .mapToLong(ShardStatistics.OperatorStatistics::rowCount)
                        .sum();
    }

    private static CompletableFuture<Void> runInSession(Consumer<LockstepClient> action) {
        return CompletableFuture.runAsync(
                () -> {
                    try (LockstepClient session = cluster.connectAdministrator()) {
                        action.accept(session);
                    }
                },
                Thread::startVirtualThread);
    }
}
