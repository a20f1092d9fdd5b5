package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ForeignCursorsTest {
    /** A time before the cluster's creation. */
    private static final long EARLIER_TIMESTAMP = 1_600_000_000_001L;

    private final TestCluster cluster = TestCluster.getShared();
    private final TestHttpClient http = cluster.createHttpClient(1);
    private final String table = cluster.createAccounts();
    private final String path = "/v1/subscribe?views=%s_total&after=".formatted(table);
    private final Cursor cursor = Cursor.parseText(
            "cursor",
            cluster.administrator
                    .execute("INSERT INTO %s VALUES (1, 1)".formatted(table))
                    .cursor());
    private final long timestamp = cursor.timestamp();

    @Test
    void refusesACursorThatIsNotOneOfItsTimestamps() {
        // A running cluster issues no multiple of 16.
        long skippedNumber = timestamp / 16 * 16 + 16;
        TestCluster.waitUntil(() -> cluster.gateways.get(1).getPublishedTimestamp() > skippedNumber);

        for (Cursor foreign : List.of(
                new Cursor(skippedNumber, cursor.lineageId()),
                new Cursor(EARLIER_TIMESTAMP, cursor.lineageId()),
                new Cursor(timestamp + 3_600_000, cursor.lineageId()),
                new Cursor(timestamp, cursor.lineageId() ^ 1),
                new Cursor(timestamp, Long.MAX_VALUE))) {
            assertThat(http.get(path + foreign).getError()).isEqualTo("410 cursor_expired");
            assertThatThrownBy(() -> cluster.administrator
                            .subscribe(SubscriptionRequest.of(table + "_total").withCursor(foreign.toString()), _ -> {})
                            .getCompletion()
                            .join())
                    .matches(failure -> LockstepException.from(failure).getCode() == ErrorCode.CURSOR_EXPIRED);
        }
    }

    @Test
    void refusesABareTimestampAndMalformedText() {
        assertThat(http.get(path + timestamp).getError()).isEqualTo("400 cursor_required");
        assertThat(http.withHeader("last-event-id", Long.toString(timestamp))
                        .get(path + cursor)
                        .getError())
                .isEqualTo("400 cursor_required");
        assertThat(http.post("/v1/query", "{'queries':[],'min_timestamp':99999999999999999999}")
                        .getError())
                .isEqualTo("400 invalid_request");
        assertThat(http.get(path + cursor + "x").getError()).isEqualTo("400 invalid_request");
        assertThatThrownBy(() -> SubscriptionRequest.of(table).withCursor(Long.toString(timestamp)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CURSOR_REQUIRED);
    }

    @Test
    void refusesAForeignMinTimestampOnAConnectionThatHasSeenLaterOnes() {
        String query = "{'queries':['SELECT * FROM " + table + "'],'min_timestamp':%d}";

        assertThat(http.post("/v1/query", query.formatted(1)).status()).isEqualTo(200);
        assertThat(http.post("/v1/query", query.formatted(EARLIER_TIMESTAMP)).getError())
                .isEqualTo("410 history_mismatch");
        assertThatThrownBy(() -> cluster.administrator.execute(
                        "SET min_timestamp = %d; SELECT * FROM %s".formatted(EARLIER_TIMESTAMP, table)))
                .hasMessageContaining("another cluster");
    }

    @Test
    void refusesAMinTimestampThatIsACursorOfAnotherHistory() {
        String query = "SELECT * FROM %s WHERE id = 1".formatted(table);
        Cursor foreign = new Cursor(timestamp, cursor.lineageId() ^ 1);
        cluster.gateways.forEach(gateway -> TestCluster.waitUntil(() -> gateway.getPublishedTimestamp() >= timestamp));

        for (QueryOptions options : List.of(
                QueryOptions.STRICT,
                QueryOptions.asOf(timestamp),
                QueryOptions.withMaxStaleness(Duration.ofMinutes(5)))) {
            assertThat(cluster.administrator
                            .query(List.of(query), options.withMinCursor(cursor.toString()))
                            .timestamp())
                    .isGreaterThanOrEqualTo(timestamp);
            assertThatThrownBy(() ->
                            cluster.administrator.query(List.of(query), options.withMinCursor(foreign.toString())))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_MISMATCH);
        }
        Cursor inError = new Cursor(timestamp, cursor.lineageId(), true, List.of(3), Map.of(4, 250L));
        cluster.administrator.execute("SET min_timestamp = '%s'; %s".formatted(inError, query));
        String request = "{'queries':['" + query + "'],'min_timestamp':'%s'}";
        assertThat(http.post("/v1/query", request.formatted(cursor)).status()).isEqualTo(200);
        for (Cursor refused : List.of(foreign, new Cursor(timestamp + 3_600_000, cursor.lineageId()))) {
            assertThat(http.post("/v1/query", request.formatted(refused)).getError())
                    .isEqualTo("410 history_mismatch");
            assertThatThrownBy(() ->
                            cluster.administrator.execute("SET min_timestamp = '%s'; %s".formatted(refused, query)))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_MISMATCH);
        }
    }

    @Test
    void continuesAFeedFromTheCursorOfAReadAtAnyTime() throws IOException {
        long skippedNumber = timestamp / 16 * 16 + 16;
        TestCluster.waitUntil(() -> cluster.gateways.get(1).getPublishedTimestamp() > skippedNumber);
        String later = cluster.administrator
                .execute("INSERT INTO %s VALUES (2, 1)".formatted(table))
                .cursor();
        String query = "SELECT * FROM %s WHERE id = 1".formatted(table);

        String readCursor = http.post("/v1/query", "{'queries':['%s'],'as_of':%d}".formatted(query, skippedNumber))
                .getJson()
                .get("cursor")
                .asText();

        assertThat(cluster.administrator
                        .query(List.of(query), QueryOptions.asOf(skippedNumber))
                        .cursor())
                .isEqualTo(readCursor);
        assertThat(cluster.administrator
                        .execute("%s AS OF %d; SHOW last_read_cursor".formatted(query, skippedNumber))
                        .results()
                        .getLast()
                        .getValue(0, 0))
                .isEqualTo(readCursor);
        try (var feed = http.subscribe("views=%s_total&after=%s".formatted(table, readCursor))) {
            assertThat(feed.readUntil(event -> !event.data().get("changes").isEmpty())
                            .id())
                    .isEqualTo(later);
        }
    }
}
