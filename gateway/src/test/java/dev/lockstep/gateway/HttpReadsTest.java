package dev.lockstep.gateway;

import static dev.lockstep.gateway.TestHttpClient.parseQuoted;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.gateway.TestHttpClient.Event;
import dev.lockstep.gateway.TestHttpClient.EventStream;
import dev.lockstep.gateway.server.GatewayServer;
import java.io.IOException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HttpReadsTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient http = cluster.createHttpClient(1);
    private final String table = cluster.createAccounts();
    private final String view = table + "_view";

    private long execute(String sql) {
        return cluster.administrator.execute(sql.formatted(table, view)).timestamp();
    }

    private TestHttpClient.Reply query(String options) {
        return http.post("/v1/query", "{'queries':['SELECT row_count FROM %s_total']%s}".formatted(table, options));
    }

    private Set<JsonNode> getChanges(Event event) {
        return event.data().path("changes").path(view).valueStream().collect(Collectors.toSet());
    }

    @Test
    void readsStrictlyAsOfAndWithinAFreshnessBound() {
        long firstTimestamp = execute("INSERT INTO %s VALUES (1, 1)");
        long secondTimestamp = execute("INSERT INTO %s VALUES (2, 1)");

        assertThat(query("").getJson().at("/results/0/rows")).isEqualTo(parseQuoted("[[2]]"));
        assertThat(query(",'as_of':" + firstTimestamp).getJson().at("/results/0/rows"))
                .isEqualTo(parseQuoted("[[1]]"));
        assertThat(query(",'max_staleness_ms':60000,'min_timestamp':" + secondTimestamp)
                        .getJson()
                        .get("timestamp")
                        .asLong())
                .isGreaterThanOrEqualTo(secondTimestamp);
        assertThat(query(",'max_staleness_ms':60000,'min_timestamp':" + 2 * secondTimestamp)
                        .getError())
                .isEqualTo("503 staleness_exceeded");
        assertThat(query(",'max_staleness_ms':60000").getError()).isEqualTo("400 invalid_request");
        assertThat(query(",'as_of':1000").getError()).isEqualTo("410 timestamp_compacted");
        assertThat(query(",'as_of':" + 2 * secondTimestamp).getError()).isEqualTo("400 invalid_parameter_value");
    }

    @Test
    void namesTheInvalidFieldOfARequest() {
        assertThat(query(",'asof':1").getJson().at("/error/message").asText()).startsWith("unknown field \"asof\"");
        assertThat(query(",'as_of':'x'").getJson().at("/error/message").asText())
                .startsWith("field \"as_of\"");
    }

    @Test
    void refusesWritesInQueriesAndUnfinishedBlocksInScripts() {
        assertThat(http.post("/v1/query", "{'queries':['DELETE FROM %s']}".formatted(table))
                        .getError())
                .isEqualTo("400 invalid_request");
        assertThat(http.post("/v1/sql", "{'sql':'BEGIN; INSERT INTO %s VALUES (1, 1)'}".formatted(table))
                        .getError())
                .isEqualTo("400 invalid_request");
        assertThat(query("").getJson().at("/results/0/rows")).isEqualTo(parseQuoted("[[0]]"));
    }

    @Test
    void streamsAFilteredSnapshotAndResumesFromLastEventId() throws IOException {
        execute("CREATE MATERIALIZED VIEW %2$s AS SELECT id, balance FROM %1$s");
        execute("INSERT INTO %s VALUES (1, 10), (2, 20)");
        String parameters = "views=%1$s&filter.%1$s=id%%3D1".formatted(view);
        Event snapshot;
        try (EventStream stream = http.subscribe(parameters)) {
            snapshot = stream.readEvent();
        }
        long updateTimestamp = execute("UPDATE %s SET balance = balance + 5");

        assertThat(snapshot.data().get("snapshot").asBoolean()).isTrue();
        assertThat(getChanges(snapshot)).containsExactly(parseQuoted("{'weight':1,'row':[1,'10.00']}"));
        try (EventStream stream = cluster.createHttpClient(0)
                .withHeader("Last-Event-ID", snapshot.id())
                .subscribe(parameters + "&after=1")) {
            Event update = stream.readUntil(event -> !getChanges(event).isEmpty());
            assertThat(update.id())
                    .startsWith(updateTimestamp + "-")
                    .isEqualTo(update.data().get("cursor").asText());
            assertThat(getChanges(update))
                    .containsExactlyInAnyOrder(
                            parseQuoted("{'weight':-1,'row':[1,'10.00']}"),
                            parseQuoted("{'weight':1,'row':[1,'15.00']}"));
        }
    }

    @Test
    void streamsLargeSnapshotsEventsAndResults() throws IOException {
        execute("CREATE MATERIALIZED VIEW %2$s AS SELECT id, balance, note FROM %1$s");
        int rowCount = 50_000;
        execute(IntStream.range(0, rowCount)
                .mapToObj(id -> "(" + id + ", 1, repeat('x', 100))")
                .collect(Collectors.joining(",", "INSERT INTO %s VALUES ", "")));
        assertThat(cluster.administrator.query("SELECT count(*) FROM " + view).getValue(0, 0))
                .isEqualTo((long) rowCount);

        try (EventStream stream = http.subscribe("views=" + view)) {
            assertThat(getChanges(stream.readEvent())).hasSize(rowCount);
            long timestamp = execute("DELETE FROM %s");
            assertThat(getChanges(stream.readUntil(event -> event.getTimestamp() == timestamp)))
                    .hasSize(rowCount);
            String request = "{'queries':['SELECT * FROM %s'],'as_of':%d}".formatted(view, timestamp - 1);
            assertThat(http.post("/v1/query", request).getJson().at("/results/0/rows"))
                    .hasSize(rowCount);
        }
    }

    @Test
    void resumesDuringAnErrorOnAGatewayThatDidNotSeeItStart() throws IOException {
        execute("CREATE MATERIALIZED VIEW %2$s AS SELECT id, 12 / balance::int AS share FROM %1$s");
        execute("INSERT INTO %s VALUES (1, 1)");
        execute("INSERT INTO %s VALUES (2, 0), (3, 3)");
        String cursor = cluster.administrator
                .execute("INSERT INTO %s VALUES (4, 4)".formatted(table))
                .cursor();

        assertThat(http.post("/v1/query", "{'queries':['SELECT * FROM %s WHERE id = 1']}".formatted(view))
                        .getError())
                .isEqualTo("400 division_by_zero");
        try (GatewayServer server = TestCluster.startServer(cluster.startGateway(table), null, 10);
                EventStream resumed =
                        new TestHttpClient(server.getHttpPort()).subscribe("views=" + view + "&after=" + cursor);
                EventStream fresh = http.subscribe("views=" + view)) {
            assertThat(resumed.readEvent()
                            .data()
                            .at("/errors/" + view + "/code")
                            .asText())
                    .isEqualTo("division_by_zero");
            Event snapshot = fresh.readEvent();
            assertThat(getChanges(snapshot)).isEmpty();
            try (EventStream repeated =
                    http.withHeader("Last-Event-ID", snapshot.id()).subscribe("views=" + view)) {
                assertThat(repeated.readEvent().data().has("snapshot"))
                        .as("a snapshot in error is not a cursor")
                        .isTrue();
            }

            assertThat(http.get("/v1/subscribe?views=" + view + "&after=" + snapshot.id())
                            .getError())
                    .endsWith("cursor_expired");
            String laterCursor = resumed.readUntil(event -> event.getTimestamp() >= snapshot.getTimestamp())
                    .id();
            try (EventStream continued = http.subscribe("views=" + view + "&after=" + laterCursor)) {
                assertThat(continued.readEvent().data().has("errors")).isTrue();
            }

            execute("DELETE FROM %s WHERE id = 2");

            assertThat(getChanges(resumed.readUntil(event -> !event.data().has("errors"))))
                    .containsExactlyInAnyOrder(
                            parseQuoted("{'weight':1,'row':[3,4]}"), parseQuoted("{'weight':1,'row':[4,3]}"));
            assertThat(getChanges(fresh.readUntil(event -> !event.data().has("errors"))))
                    .hasSize(3);
        }
    }

    @Test
    void refusesOldCursorsAndEndsFeedsOfADroppedView() throws IOException {
        String beforeCreation = cluster.administrator
                .execute("INSERT INTO %s VALUES (1, 1), (2, 2)".formatted(table))
                .cursor();
        execute("CREATE MATERIALIZED VIEW %2$s AS SELECT id FROM %1$s");

        assertThat(http.get("/v1/subscribe?views=" + view + "&after=" + beforeCreation)
                        .getError())
                .isEqualTo("410 cursor_expired");
        assertThat(http.get("/v1/subscribe?views=" + view + "&after=" + beforeCreation.replaceFirst("[0-9]+", "1"))
                        .getError())
                .isEqualTo("410 cursor_expired");
        try (EventStream limited = http.subscribe("views=" + view + "&max_snapshot_rows=1");
                EventStream stream = http.subscribe("views=" + view)) {
            assertThat(limited.readEvent().data().at("/error/code").asText()).isEqualTo("limit_exceeded");
            String cursor = stream.readEvent().id();

            execute("DROP MATERIALIZED VIEW %2$s");

            assertThat(stream.readUntil(event -> event.type().equals("error"))
                            .data()
                            .at("/error/code")
                            .asText())
                    .isEqualTo("view_dropped");
            assertThat(stream.readEvent()).isNull();
            assertThat(http.get("/v1/subscribe?views=" + view + "&after=" + cursor)
                            .getError())
                    .isEqualTo("410 view_dropped");
        }
    }
}
