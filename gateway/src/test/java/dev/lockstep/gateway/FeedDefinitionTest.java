package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed follows one definition of each view's columns. */
class FeedDefinitionTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String table = cluster.createAccounts();
    private final SubscriptionRequest request = SubscriptionRequest.of(table + "_total");
    private final List<ChangeEvent> events = new CopyOnWriteArrayList<>();

    @BeforeEach
    void insertAccount() {
        execute("INSERT INTO @ VALUES (1, 100, '')");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE MATERIALIZED VIEW @_total AS SELECT count(*) AS row_count, sum(balance * 0.5) AS total FROM @;"
                        + " CREATE OR REPLACE MATERIALIZED VIEW @_total AS SELECT count(*) AS row_count, sum(balance * 2) AS total FROM @",
                "ALTER MATERIALIZED VIEW @_total RENAME total TO swapped; ALTER MATERIALIZED VIEW @_total RENAME row_count TO total;"
                        + " ALTER MATERIALIZED VIEW @_total RENAME swapped TO row_count"
            })
    void endsFeedAndRefusesItsCursorOnceColumnsChange(String script) {
        try (Subscription feed = client.subscribe(request, events::add)) {
            TestCluster.waitUntil(() -> feed.getCursor() != null);
            // Only a script with a write reports the timestamp of its commit.
            long timestamp = execute(script + "; UPDATE @ SET note = 'changed'");
            verifyEndBefore(feed, timestamp);
            try (Subscription resumed = client.subscribe(request.withCursor(feed.getCursor()), events::add)) {
                verifyEndBefore(resumed, timestamp);
            }
        }
    }

    @Test
    void continuesAScriptsResultsOnlyIfAllHaveItsTimestamp() {
        String script = "TABLE %1$s_total; UPDATE %1$s SET balance = 5".formatted(table);
        String mixedCursor = client.execute(script).cursor();
        try (Subscription feed = client.subscribe(request.withCursor(mixedCursor), events::add)) {
            TestCluster.waitUntil(() -> feed.getCompletion().isDone() || !events.isEmpty());
            assertThat(events).isEmpty();
            assertThat(LockstepException.from(feed.getCompletion().exceptionNow())
                            .getCode())
                    .isEqualTo(ErrorCode.CURSOR_EXPIRED);
        }
        client.query(List.of("TABLE " + table), new QueryOptions(null, null).withMinCursor(mixedCursor));

        for (String uniform : List.of("UPDATE @ SET balance = 6; SELECT 1", "BEGIN; TABLE @; TABLE @_total; COMMIT")) {
            assertThat(client.execute(uniform.replace("@", table)).cursor()).doesNotStartWith("0");
        }
    }

    @Test
    void subscribesThroughHttpToAViewWhoseNameHasAComma() throws IOException {
        execute("CREATE MATERIALIZED VIEW \"@,net\" AS SELECT id FROM @");
        // The limit ends the request as soon as the view has been found.
        assertThat(cluster.createHttpClient(0)
                        .get("/v1/subscribe?max_snapshot_rows=0&views=%22" + table + "%2Cnet%22")
                        .body())
                .contains("max_snapshot_rows");
    }

    private void verifyEndBefore(Subscription feed, long timestamp) {
        TestCluster.waitUntil(
                () -> feed.getCompletion().isDone() || events.getLast().getTimestamp() >= timestamp);
        assertThat(events.getLast().getTimestamp()).isLessThan(timestamp);
        assertThat(LockstepException.from(feed.getCompletion().exceptionNow()).getCode())
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    private long execute(String script) {
        return client.execute(script.replace("@", table)).timestamp();
    }
}
