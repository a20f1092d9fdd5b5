package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.worker.DataflowOptions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL moves existing views to other operators. */
class PlanChangeTest {
    private LockstepClient client = TestCluster.getShared().administrator;
    private final String table = TestCluster.createName("loans");

    /** Alone, the view lacks only the row that is in error. In a family it lacks that row's whole group. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void continuesFeedOfViewThatIsReplannedInError(boolean isDrop) {
        createLoans();
        createTotals("eur");
        if (isDrop) {
            createTotals("usd");
        }
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        try (Subscription feed = subscribe("eur", events)) {
            client.execute("INSERT INTO %s VALUES (3, 'eur', 0, 7), (25, 'eur', 1, 9)".formatted(table));
            if (isDrop) {
                client.execute("DROP MATERIALIZED VIEW %s_usd".formatted(table));
            } else {
                createTotals("usd");
            }
            correctRow(feed, events);

            assertThat(feed.getCompletion()).isNotDone();
            assertThat(sumChanges(events, "eur")).isEqualTo(Map.of(List.of(0L, 107L), 1L, List.of(2L, 9L), 1L));
        }
        List<ChangeEvent> resumedEvents = new CopyOnWriteArrayList<>(List.of(events.getFirst()));
        try (Subscription feed = client.subscribe(
                SubscriptionRequest.of(table + "_eur")
                        .withCursor(events.getFirst().getCursor()),
                resumedEvents::add)) {
            waitForTimestamp(feed, resumedEvents, events.getLast().getTimestamp());
            assertThat(sumChanges(resumedEvents, "eur")).isEqualTo(sumChanges(events, "eur"));
        }
    }

    @Test
    void rebuildsViewInErrorWhoseDifferenceExceedsTheRowLimit() throws IOException {
        client = new TestCluster(new DataflowOptions(ResourceLimits.SUPERVISED, 8, SemanticsVersion.CURRENT))
                .administrator;
        createLoans();
        client.execute("INSERT INTO %s SELECT id * 10, 'eur', 1, 5 FROM generate_series(1, 400) id".formatted(table));
        createTotals("eur");
        try (Subscription feed = subscribe("eur", new CopyOnWriteArrayList<>())) {
            client.execute("INSERT INTO %s VALUES (3, 'eur', 0, 7)".formatted(table));
            createTotals("usd");
            client.execute("UPDATE %s SET term = 1 WHERE id = 3".formatted(table));

            assertThatThrownBy(feed.getCompletion()::join).hasMessageContaining("was rebuilt");
            assertThat(client.query("SELECT sum(total)::bigint FROM %s_eur".formatted(table))
                            .getValue(0, 0))
                    .isEqualTo(2107L);
        }
    }

    @Test
    void keepsFeedOfViewThatIsReplannedBesideOneInError() {
        createLoans();
        createTotals("eur");
        createTotals("usd");
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        try (Subscription feed = subscribe("usd", events)) {
            client.execute("INSERT INTO %s VALUES (3, 'eur', 0, 7)".formatted(table));
            createTotals("chf");
            client.execute("INSERT INTO %s VALUES (4, 'usd', 1, 3)".formatted(table));
            correctRow(feed, events);

            assertThat(feed.getCompletion()).isNotDone();
            assertThat(sumChanges(events, "usd")).isEqualTo(Map.of(List.of(0L, 23L), 1L));
        }
    }

    @Test
    void replacesViewDuringItsSlowTimestamp() {
        client.execute("""
                CREATE TABLE %1$s (id int PRIMARY KEY, currency int, amount numeric);
                CREATE TABLE %1$s_rates (currency int PRIMARY KEY, rate numeric);
                INSERT INTO %1$s_rates VALUES (0, 1)""".formatted(table));
        client.execute("INSERT INTO %s SELECT id, 0, id FROM generate_series(1, 100000) id".formatted(table));
        String create =
                "CREATE MATERIALIZED VIEW %1$s_total AS SELECT sum(round(amount / rate + id, 2)) FROM %1$s JOIN %1$s_rates USING (currency)"
                        .formatted(table);
        client.execute(create);
        for (int rate = 2; rate < 6; rate++) {
            String update = "UPDATE %s_rates SET rate = %d WHERE currency = 0".formatted(table, rate);
            try (LockstepClient writer = TestCluster.connect(
                    Gateway.SUPERUSER_NAME,
                    TestCluster.PASSWORD,
                    TestCluster.getShared().servers.getFirst().getClientPort())) {
                CompletableFuture<?> write = CompletableFuture.runAsync(() -> writer.execute(update));
                client.execute("DROP MATERIALIZED VIEW %s_total; %s".formatted(table, create));
                write.join();
            }
            assertThat(client.query("SELECT * FROM %s_total".formatted(table)).getRowCount())
                    .isEqualTo(1);
        }
    }

    private void createLoans() {
        client.execute("""
                CREATE TABLE %1$s (id int PRIMARY KEY, currency text, term int, amount int);
                INSERT INTO %1$s VALUES (1, 'eur', 1, 100), (2, 'usd', 1, 20)""".formatted(table));
    }

    private void createTotals(String currency) {
        client.execute("""
                CREATE MATERIALIZED VIEW %1$s_%2$s AS SELECT id / 10 AS branch, sum(amount) AS total FROM %1$s
                WHERE currency = '%2$s' AND amount / term > 1 GROUP BY 1""".formatted(table, currency));
    }

    private Subscription subscribe(String currency, List<ChangeEvent> events) {
        Subscription feed = client.subscribe(SubscriptionRequest.of(table + "_" + currency), events::add);
        TestCluster.waitUntil(() -> !events.isEmpty());
        return feed;
    }

    /** Returns once all views serve, and {@code feed} has ended or has delivered the correction. */
    private void correctRow(Subscription feed, List<ChangeEvent> events) {
        client.execute("UPDATE %s SET term = 1 WHERE id = 3".formatted(table));
        client.query("SELECT * FROM %s_eur".formatted(table));
        waitForTimestamp(
                feed, events, TestCluster.getShared().gateways.getFirst().getSeenTimestamp());
    }

    private Map<List<Object>, Long> sumChanges(List<ChangeEvent> events, String currency) {
        Map<List<Object>, Long> rows = new HashMap<>();
        events.forEach(event -> event.getChanges(table + "_" + currency).applyTo(rows));
        return rows;
    }

    private static void waitForTimestamp(Subscription feed, List<ChangeEvent> events, long timestamp) {
        TestCluster.waitUntil(
                () -> feed.getCompletion().isDone() || events.getLast().getTimestamp() >= timestamp);
    }
}
