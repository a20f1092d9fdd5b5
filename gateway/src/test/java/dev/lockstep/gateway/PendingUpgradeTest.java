package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.ViewRebuilds;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Reads between the start of a new release and the commit of its rebinding. A gateway that has seen a catalog without old bindings
 * looks for none later, so normally only the new gateway upgrades. The stored plans yield 777, and the texts 111.
 */
class PendingUpgradeTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final Gateway gateway = cluster.gateways.getFirst();
    private final TestHttpClient http = cluster.createHttpClient(0);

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
            cluster.startGateway(TestCluster.createName("upgrading"));
            TestCluster.waitUntil(() ->
                    cluster.gateways.stream().noneMatch(each -> ViewRebuilds.hasOldBindings(each.getCachedCatalog())));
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
