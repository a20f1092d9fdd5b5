package dev.lockstep.verifier.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import dev.lockstep.testing.PostgresServer;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.model.Column;
import dev.lockstep.verifier.model.Row;
import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.model.ZSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class PostgresOracleTest {
    private static final String SCRIPT = """
            -- A comment; with a semicolon.
            CREATE TABLE jobs (name text PRIMARY KEY, size integer, due_at timestamp NOT NULL);
            CREATE MATERIALIZED VIEW overdue (name, share) WITH (history_retention = '1 hour') AS
                SELECT name, 10.0 / size FROM jobs WHERE due_at < now();
            """;
    private static final String NAME = "tab\tand\\slash";
    private static final long AFTER_DUE_TIMESTAMP = 2_000;

    @Test
    void acceptsEqualRows() throws Exception {
        assertThat(checkView(AFTER_DUE_TIMESTAMP, "4", Optional.of(createRows(NAME, "2.5"))))
                .isEmpty();
    }

    @Test
    void detectsWrongValue() throws Exception {
        assertThat(checkView(AFTER_DUE_TIMESTAMP, "4", Optional.of(createRows(NAME, "2.51"))))
                .containsExactly(Promise.CORRECT_RESULTS);
    }

    @Test
    void evaluatesNowAsTheSampleTimestamp() throws Exception {
        assertThat(checkView(1_000, "4", Optional.of(new ZSet()))).isEmpty();
        assertThat(checkView(1_001, "4", Optional.of(new ZSet()))).containsExactly(Promise.CORRECT_RESULTS);
    }

    @Test
    void requiresErrorExactlyWhenPostgresFails() throws Exception {
        assertThat(checkView(AFTER_DUE_TIMESTAMP, "0", Optional.empty())).isEmpty();
        assertThat(checkView(AFTER_DUE_TIMESTAMP, "0", Optional.of(new ZSet())))
                .containsExactly(Promise.CORRECT_RESULTS);
        assertThat(checkView(AFTER_DUE_TIMESTAMP, Column.NULL, Optional.empty()))
                .containsExactly(Promise.CORRECT_RESULTS);
    }

    @Test
    @KnownBug(id = "T4", failure = "the violations for an overflowed cell that is published as 0")
    void detectsAnOverflowedCellInAViewThatGroupsByTheKey() throws Exception {
        String script = """
                CREATE TABLE jars (id integer PRIMARY KEY, size smallint);
                CREATE MATERIALIZED VIEW grouped AS SELECT id, size FROM jars GROUP BY id;
                """;
        Findings findings = new Findings(_ -> {});
        try (PostgresOracle oracle =
                new PostgresOracle(PostgresServer.getShared().getJdbcUrl("postgres"), script)) {
            View view = oracle.getSchema().getViews(View.Kind.QUERY).getFirst();
            ZSet storable = createRows("1", "0");

            oracle.checkSample(
                    new Sample(
                            1,
                            Map.of("jars", storable),
                            Map.of("jars", createRows("1", "40000")),
                            Map.of(view, Optional.of(storable))),
                    findings);

            assertThat(findings.getViolations())
                    .as("the violations for an overflowed cell that is published as 0")
                    .isNotEmpty();
        }
    }

    @Test
    void failsExactlyTheQueriesThatEvaluateAnOverflowedCell() throws Exception {
        String script = """
                CREATE TABLE jars (id integer PRIMARY KEY, size smallint, cost numeric(3,1));
                CREATE MATERIALIZED VIEW sizes AS SELECT id, size FROM jars;
                CREATE MATERIALIZED VIEW costs AS SELECT sum(cost) AS cost FROM jars;
                CREATE MATERIALIZED VIEW grouped AS SELECT id, cost FROM jars WHERE id = 2 GROUP BY id;
                """;
        ZSet storable = createRows("1", "0", "1.5");
        ZSet exact = createRows("1", "40000", "1.5");
        List.of(storable, exact).forEach(rows -> rows.add(Row.create(List.of("2", "7", "1")), 1));
        Findings findings = new Findings(_ -> {});
        try (PostgresOracle oracle =
                new PostgresOracle(PostgresServer.getShared().getJdbcUrl("postgres"), script)) {
            List<View> views = oracle.getSchema().getViews(View.Kind.QUERY);
            Map<View, Optional<ZSet>> published = new HashMap<>(Map.of(
                    views.get(0), Optional.empty(),
                    views.get(1), Optional.of(createRows("2.5")),
                    views.get(2), Optional.of(createRows("2", "1"))));
            Sample sample = new Sample(1, Map.of("jars", storable), Map.of("jars", exact), published);

            assertThat(oracle.checkSample(sample, findings))
                    .isEqualTo(Map.of(views.getFirst(), createRows("2", "7").getDigest()));
            assertThat(findings.getViolations()).isEmpty();

            ZSet sizes = createRows("1", "0");
            sizes.add(Row.create(List.of("2", "7")), 1);
            published.put(views.getFirst(), Optional.of(sizes));
            oracle.checkSample(new Sample(1, Map.of("jars", storable), Map.of(), published), findings);
            assertThat(findings.getViolations()).isEmpty();
            oracle.checkSample(sample, findings);
            assertThat(findings.getViolations()).hasSize(1);
        }
    }

    private static List<Promise> checkView(long timestamp, String size, Optional<ZSet> published) throws Exception {
        Findings findings = new Findings(_ -> {});
        try (PostgresOracle oracle =
                new PostgresOracle(PostgresServer.getShared().getJdbcUrl("postgres"), SCRIPT)) {
            View view = oracle.getSchema().getViews(View.Kind.QUERY).getFirst();
            oracle.checkSample(
                    new Sample(
                            timestamp,
                            Map.of("jobs", createRows(NAME, size, "1970-01-01T00:00:01")),
                            Map.of(),
                            Map.of(view, published)),
                    findings);
        }
        return findings.getViolations().stream()
                .map(Findings.Violation::promise)
                .toList();
    }

    private static ZSet createRows(String... values) {
        ZSet rows = new ZSet();
        rows.add(Row.create(List.of(values)), 1);
        return rows;
    }
}
