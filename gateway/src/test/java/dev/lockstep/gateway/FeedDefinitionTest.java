package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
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
            long timestamp = execute(script);
            verifyEndBefore(feed, timestamp);
            try (Subscription resumed = client.subscribe(request.withCursor(feed.getCursor()), events::add)) {
                verifyEndBefore(resumed, timestamp);
            }
        }
    }

    private void verifyEndBefore(Subscription feed, long timestamp) {
        TestCluster.waitUntil(
                () -> feed.getCompletion().isDone() || events.getLast().getTimestamp() >= timestamp);
        assertThat(feed.getCompletion()).isCompletedExceptionally();
        assertThat(LockstepException.from(feed.getCompletion().exceptionNow()).getCode())
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    private long execute(String script) {
        return client.execute(script.replace("@", table)).timestamp();
    }
}
