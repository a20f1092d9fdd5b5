package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.ViewRebuilds;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.worker.DataflowOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Reads between the start of a new release and the commit of its rebinding. A gateway that has seen a catalog without old bindings
 * looks for none later, so normally only the new gateway upgrades. The stored plans yield 777, and the texts 111.
 */
class PendingUpgradeTest {
    private static TestCluster cluster;

    private final Gateway gateway = cluster.gateways.getFirst();
    private final TestHttpClient http = cluster.createHttpClient(0);

    /** An upgrade rebuilds all suspended views, so in the shared cluster it would also backfill those of other tests. */
    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(DataflowOptions.DEFAULT);
    }

    @Test
    void servesNoViewWithAnOldBinding() throws IOException {
        String table = TestCluster.createName("upgraded");
        cluster.administrator.execute("""
                CREATE TABLE %1$s (id integer PRIMARY KEY);
                INSERT INTO %1$s VALUES (111), (777);
                CREATE VIEW %1$s_plain AS SELECT max(id) AS id FROM %1$s;
                CREATE VIEW %1$s_reader AS SELECT id FROM %1$s_plain;
                CREATE MATERIALIZED VIEW %1$s_stored AS SELECT max(id) AS id FROM %1$s""".formatted(table));
        String timestamp = runQuery("SELECT id FROM " + table + "_plain")
                .body()
                .replaceFirst("(?s).*?\"timestamp\":\\D*(\\d+).*", "$1");
        storeOldViews(List.of(table + "_plain", table + "_stored"), "SELECT min(id) FROM " + table);
        try {
            for (String suffix : List.of("_plain", "_reader", "_stored", "_stored WHERE id = 777")) {
                TestHttpClient.Reply reply = runQuery("SELECT id FROM " + table + suffix);
                assertThat(reply.body()).as(suffix).doesNotContain("[777]");
                assertThat(reply.status()).isIn(200, 503);
            }
            assertThat(gateway.isServing() && ViewRebuilds.hasOldBindings(gateway.getCachedCatalog()))
                    .as("healthy before the rebinding")
                    .isFalse();
            assertThat(runQuery("SELECT id FROM " + table).body()).contains("[111]", "[777]");
        } finally {
            upgradeViews();
        }

        for (String suffix : List.of("_plain", "_reader", "_stored")) {
            assertThat(runQuery("SELECT id FROM " + table + suffix).body()).contains("[111]");
        }
        assertThat(http.post(
                                "/v1/query",
                                "{\"queries\": [\"TABLE %s_plain\"], \"as_of\": %s}".formatted(table, timestamp))
                        .body())
                .as("the corrected plain view at a timestamp before the upgrade")
                .contains("[111]");
    }

    @Test
    @KnownBug(id = "R16", failure = "the failure of the feed after the upgrade.*is from before view")
    void resumesACursorFromBeforeTheRebuild() throws IOException {
        String table = TestCluster.createName("upgraded");
        String view = table + "_stored";
        cluster.administrator.execute("""
                CREATE TABLE %1$s (id integer PRIMARY KEY);
                INSERT INTO %1$s VALUES (111), (777);
                CREATE MATERIALIZED VIEW %2$s AS SELECT max(id) AS id FROM %1$s""".formatted(table, view));
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        try (var _ = cluster.administrator.subscribe(SubscriptionRequest.of(view), events::add)) {
            TestCluster.waitUntil(() -> !events.isEmpty());
        }
        SubscriptionRequest request =
                SubscriptionRequest.of(view).withCursor(events.getFirst().getCursor());
        storeOldViews(List.of(view), "SELECT min(id) FROM " + table);
        upgradeViews();
        assertThat(runQuery("TABLE " + view).body()).contains("[111]");
        long rebuiltTimestamp = gateway.getSeenTimestamp();

        try (Subscription feed = cluster.administrator.subscribe(request, events::add)) {
            CompletableFuture<?> completion = feed.getCompletion();
            TestCluster.waitUntil(() -> completion.isDone() || events.getLast().getTimestamp() >= rebuiltTimestamp);

            assertThat(completion.isDone() ? completion.exceptionNow().getMessage() : null)
                    .as("the failure of the feed after the upgrade")
                    .isNull();
        }
    }

    private void upgradeViews() throws IOException {
        cluster.startGateway(TestCluster.createName("upgrading"));
        TestCluster.waitUntil(() ->
                cluster.gateways.stream().noneMatch(each -> ViewRebuilds.hasOldBindings(each.getCachedCatalog())));
    }

    private TestHttpClient.Reply runQuery(String query) {
        return http.post("/v1/query", "{\"queries\": [\"%s\"]}".formatted(query));
    }

    private void storeOldViews(List<String> names, String queryText) {
        Catalog base = gateway.fetchCatalog().join();
        Catalog.Builder next = base.buildNextVersion();
        for (String name : names) {
            CatalogView view = (CatalogView) base.getRelation(name);
            next.putRelation(new CatalogView(
                    view.id(),
                    name,
                    view.columns(),
                    view.materialized(),
                    view.plan(),
                    view.ordering(),
                    queryText,
                    view.dependencyIds(),
                    view.historyRetention(),
                    CatalogView.BINDING_REVISION - 1,
                    null));
        }
        gateway.changeCatalog(Optimizer.attachPlan(next.build())).join();
    }
}
