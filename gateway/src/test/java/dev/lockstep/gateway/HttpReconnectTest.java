package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests that a browser repeats by itself. */
@Timeout(120)
class HttpReconnectTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient http = cluster.createHttpClient(0);
    private final String table = cluster.createAccounts();
    private final String view = table + "_ratios";

    @Test
    void reportsAnUnknownOutcomeUnlessTheRequestHasRedeemedItsTicket() {
        String path = createTicketPath();
        String body = "{'sql':'INSERT INTO %s VALUES (1, 1)'}".formatted(table);
        TestHttpClient unauthenticated = http.withUser(table, "wrong");
        assertThat(http.post(path, body).status()).isEqualTo(200);

        assertThat(unauthenticated.post(path, body).getError()).endsWith("outcome_unknown");
        assertThat(http.post(path, body).getError()).endsWith("outcome_unknown");
        assertThat(http.post(createTicketPath(), body).getError()).endsWith("unique_violation");
        assertThat(unauthenticated.post("/v1/sql", body).getError()).isEqualTo("401 authentication_failed");
    }

    /** A sequencer never answers a redemption, like a gateway that is paused. */
    @Test
    void reportsATicketsSilentIssuerAsUnreachable() {
        var response = http.post("/v1/sql?ticket=%s/1".formatted(cluster.sequencers.getFirst()), "{'sql':'SELECT 1'}");

        assertThat(response.getError()).endsWith("outcome_unknown");
        assertThat(response.body()).contains("the gateway that issued its ticket did not answer");
    }

    @Test
    void endsAFeedWithoutACursorWhoseViewIsDropped() throws IOException {
        TestHttpClient resuming = dropViewOfFeedWithoutCursor();

        assertThat(resuming.get("/v1/subscribe?views=" + view).getError()).endsWith("view_dropped");
    }

    @Test
    void endsAFeedWithoutACursorWhoseViewIsRecreated() throws IOException {
        TestHttpClient resuming = dropViewOfFeedWithoutCursor();
        cluster.administrator.execute("CREATE MATERIALIZED VIEW %s AS SELECT id FROM %s".formatted(view, table));

        // A snapshot exceeds the row limit, so the response ends in either case.
        assertThat(resuming.get("/v1/subscribe?max_snapshot_rows=0&views=" + view)
                        .body())
                .as("the feed must not get a snapshot of the recreated view")
                .contains("view_dropped")
                .doesNotContain("max_snapshot_rows");
    }

    @Test
    void endsAFeedWithoutACursorWhoseNameAnotherViewInErrorHasTaken() throws IOException {
        cluster.administrator.execute(
                "CREATE MATERIALIZED VIEW %s_other AS SELECT 2 / id FROM %s".formatted(view, table));
        TestHttpClient resuming = openFeedWithoutCursor();
        cluster.administrator.execute(
                "DROP MATERIALIZED VIEW %1$s; ALTER MATERIALIZED VIEW %1$s_other RENAME TO %1$s".formatted(view));
        cluster.administrator.execute("DELETE FROM %1$s; INSERT INTO %1$s VALUES (9, 1)".formatted(table));

        assertThat(resuming.get("/v1/subscribe?max_snapshot_rows=0&views=" + view)
                        .body())
                .contains("view_dropped");
    }

    @Test
    void sendsASnapshotToAFeedWithoutACursorWhoseViewIsRebuilt() throws IOException {
        TestHttpClient resuming = openFeedWithoutCursor();
        Gateway gateway = cluster.gateways.getFirst();
        Catalog catalog = gateway.fetchCatalog().join();
        Catalog.Builder rebuilt = catalog.buildNextVersion()
                .resetCreationVersion(catalog.getMaterializedView(view).id());
        gateway.changeCatalog(Optimizer.attachPlan(rebuilt.build())).join();

        for (TestHttpClient client : List.of(
                resuming,
                http.withHeader("last-event-id", "01000-1"),
                http.withHeader("last-event-id", "0999999999999999999-1"))) {
            try (var feed = client.subscribe("views=" + view)) {
                assertThat(feed.readEvent().data().has("snapshot")).isTrue();
            }
        }
    }

    private String createTicketPath() {
        return "/v1/sql?ticket="
                + http.post("/v1/tickets").getJson().get("ticket").asText();
    }

    private TestHttpClient dropViewOfFeedWithoutCursor() throws IOException {
        TestHttpClient resuming = openFeedWithoutCursor();
        cluster.administrator.execute("DROP MATERIALIZED VIEW " + view);
        return resuming;
    }

    /** Returns a client that sends the id of a snapshot of the view in error. */
    private TestHttpClient openFeedWithoutCursor() throws IOException {
        cluster.administrator.execute("CREATE MATERIALIZED VIEW %s AS SELECT 1 / id FROM %s".formatted(view, table));
        cluster.administrator.execute("INSERT INTO %s VALUES (0, 1)".formatted(table));
        try (var feed = http.subscribe("views=" + view)) {
            String eventId = feed.readEvent().id();
            assertThat(eventId).startsWith("0");
            return http.withHeader("last-event-id", eventId);
        }
    }
}
