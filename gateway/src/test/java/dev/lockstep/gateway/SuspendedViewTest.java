package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import dev.lockstep.testing.KnownBug;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuspendedViewTest {
    private final TestCluster cluster = TestCluster.getShared();
    private final LockstepClient client = cluster.administrator;
    private final String table = TestCluster.createName("numbers");
    private final String view = table + "_pairs";

    /** The join would examine 10^10 pairs in one timestamp. */
    @Test
    void suspendsQuadraticViewUntilItIsRefreshed() {
        client.execute("CREATE TABLE %s (id bigint PRIMARY KEY)".formatted(table));
        client.execute("CREATE MATERIALIZED VIEW %s AS SELECT count(*) FROM %2$s a JOIN %2$s b ON a.id * b.id = 12"
                .formatted(view, table));
        List<ChangeEvent> events = new CopyOnWriteArrayList<>();
        try (Subscription feed = client.subscribe(SubscriptionRequest.of(view), events::add)) {
            TestCluster.waitUntil(() -> !events.isEmpty());
            client.execute("REFRESH MATERIALIZED VIEW " + view);
            insertNumbers(100_000);
            TestCluster.waitUntil(() -> events.getLast().getErrors().containsKey(view));
            assertThatThrownBy(() -> client.query("SELECT * FROM " + view))
                    .hasMessageContainingAll("max_excess_cpu=400 ms", "WITH (pool = ");
            assertThat(client.query("SELECT count(*) FROM " + table).getValue(0, 0))
                    .isEqualTo(100_000L);
            assertThat(cluster.createHttpClient(0).get("/v1/status").toString())
                    .contains("\"%s\",\"state\":\"suspended\"".formatted(view));

            client.execute("DELETE FROM %s WHERE id > 100".formatted(table));
            client.execute("REFRESH MATERIALIZED VIEW " + view);
            assertThat(client.query("SELECT * FROM " + view).getValue(0, 0)).isEqualTo(6L);
            assertThatThrownBy(() -> feed.getCompletion().get(1, TimeUnit.MINUTES))
                    .hasMessageContaining("was rebuilt");
        }
    }

    @Test
    void keepsViewWithExpensiveLinearWorkInOneLargeTransaction() {
        client.execute("CREATE TABLE %s (id bigint PRIMARY KEY)".formatted(table));
        String query = "SELECT sum(power(1 + id / 1e6, id / 36500.0)) FROM " + table;
        client.execute("CREATE MATERIALIZED VIEW %s AS %s".formatted(view, query));

        insertNumbers(20_000);

        assertThat((BigDecimal) client.query("SELECT * FROM " + view).getValue(0, 0))
                .isBetween(new BigDecimal(20_000), new BigDecimal(20_200));
    }

    /** The backfill's steps grow over the rows that the filter rejects. */
    @Test
    void backfillsExpensiveRowsThatFollowCheapOnes() {
        client.execute("CREATE TABLE %s (id bigint, year int)".formatted(table));
        String insert = "INSERT INTO %s SELECT g, %d FROM generate_series(1, %d) g";
        IntStream.range(0, 6).forEach(_ -> client.execute(insert.formatted(table, 2026, 100_000)));
        client.execute(insert.formatted(table, 2027, 40_000));

        client.execute(
                "CREATE MATERIALIZED VIEW %s AS SELECT sum(power(1 + id / 1e6, id / 36500.0)) FROM %s WHERE year = 2027"
                        .formatted(view, table));

        assertThat((BigDecimal) client.query("SELECT * FROM " + view).getValue(0, 0))
                .isBetween(new BigDecimal(40_000), new BigDecimal(41_000));
    }

    @Test
    void backfillsAnExpensiveFanOutOfFewRows() {
        client.execute("CREATE TABLE %s (id bigint PRIMARY KEY)".formatted(table));
        insertNumbers(1_000);

        createFanOutView(30);

        assertThat((BigDecimal) client.query("SELECT * FROM " + view).getValue(0, 0))
                .isBetween(new BigDecimal(30_000), new BigDecimal(30_001));
    }

    @Test
    @KnownBug(id = "R38", failure = "cannot be built.*max_excess_cpu")
    void backfillsRowsWhoseFanOutTakesASecondEach() {
        client.execute("CREATE TABLE %s (id bigint PRIMARY KEY)".formatted(table));
        insertNumbers(300);

        createFanOutView(20_000);
    }

    @Test
    @KnownBug(id = "R38", failure = "cannot be built.*max_excess_cpu")
    void backfillsPlainFunctionsOfLargeTexts() {
        client.execute("CREATE TABLE %s (id bigint PRIMARY KEY)".formatted(table));
        insertNumbers(1_000);

        client.execute("CREATE MATERIALIZED VIEW %s AS SELECT max(md5(repeat('a', 4000000) || id)) FROM %s"
                .formatted(view, table));
    }

    @Test
    void backfillsRowsThatTakeMillisecondsEach() {
        client.execute("CREATE TABLE %s (id bigint PRIMARY KEY)".formatted(table));
        insertNumbers(600);

        client.execute("CREATE MATERIALIZED VIEW %s AS SELECT count(md5(repeat(id::text, 1000000))) FROM %s"
                .formatted(view, table));

        assertThat(client.query("SELECT * FROM " + view).getValue(0, 0)).isEqualTo(600L);
    }

    @Test
    void suspendsViewWhoseExpressionTakesMillisecondsForEachRow() {
        client.execute("CREATE TABLE %s (id bigint PRIMARY KEY)".formatted(table));
        client.execute("CREATE MATERIALIZED VIEW %s AS SELECT max(md5(repeat(id::text, 1000000))) FROM %s"
                .formatted(view, table));

        insertNumbers(5_000);

        assertThatThrownBy(() -> client.query("SELECT * FROM " + view)).hasMessageContaining("max_excess_cpu=400 ms");
    }

    @Test
    void refusesToCreateViewThatFailsInItsBackfill() {
        client.execute("CREATE TABLE %s (id bigint PRIMARY KEY)".formatted(table));
        insertNumbers(2_000);
        String product =
                IntStream.range(0, 7).mapToObj(index -> table + " t" + index).collect(Collectors.joining(", "));

        assertThatThrownBy(() ->
                        client.execute("CREATE MATERIALIZED VIEW %s AS SELECT 1 FROM %s".formatted(view, product)))
                .hasMessageContaining("max_multiplicity");
        assertThatThrownBy(() -> client.query("SELECT * FROM " + view)).hasMessageContaining("does not exist");
    }

    @Test
    void backfillsLargeGroupsAndPartitions() {
        client.execute("CREATE TABLE %s (id bigint PRIMARY KEY)".formatted(table));
        insertNumbers(30_000);
        String query =
                "SELECT id %% 3 AS k, string_agg(r::text, ',' ORDER BY id) FROM (SELECT id, rank() OVER (ORDER BY id DESC) AS r FROM %s) ranked GROUP BY 1"
                        .formatted(table);
        client.execute("CREATE MATERIALIZED VIEW %s AS %s".formatted(view, query));
        for (int id = 1; id <= 2; id++) {
            assertThat(client.query("SELECT * FROM " + view).toList())
                    .containsExactlyInAnyOrderElementsOf(client.query(query).toList());
            client.execute("DELETE FROM %s WHERE id = %d".formatted(table, id));
        }
    }

    private void createFanOutView(int monthCount) {
        client.execute("""
            CREATE MATERIALIZED VIEW %s AS SELECT sum(power(1 + id / 1e6, month / 36500.0))
            FROM %s, generate_series(1, %d) AS month""".formatted(view, table, monthCount));
    }

    private void insertNumbers(int count) {
        client.execute(IntStream.rangeClosed(1, count)
                .mapToObj("(%d)"::formatted)
                .collect(Collectors.joining(",", "INSERT INTO " + table + " VALUES ", "")));
    }
}
