package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Shapes whose difficulty is their size. */
class LargeShapeTest {
    private static final int SERIES_LENGTH = 100_000;

    private final ViewComparison comparison = new ViewComparison(3);

    @AfterEach
    void closeDatabases() {
        comparison.close();
    }

    @Test
    void maintainsThirtyStackedFullJoins() {
        comparison.execute("CREATE TABLE t (k integer, source integer, v integer)");
        IntFunction<String> formatSource =
                index -> "(SELECT k, v AS v%1$d FROM t WHERE source = %1$d) s%1$d".formatted(index);
        comparison.createView("SELECT * FROM " + formatSource.apply(0)
                + IntStream.rangeClosed(1, 30)
                        .mapToObj(index -> " FULL JOIN " + formatSource.apply(index) + " USING (k)")
                        .collect(Collectors.joining()));
        executeAndCompare("INSERT INTO t SELECT nullif(g % 7, 0), g % 31, g FROM generate_series(1, 150) g");
        executeAndCompare("UPDATE t SET v = -v WHERE source % 4 = 0");
        executeAndCompare("DELETE FROM t WHERE source < 10 OR k = 3");
    }

    @Test
    void expiresMillionRowsAfterOutageOfOneDay() {
        comparison.execute("CREATE TABLE events (id integer, at timestamptz)");
        comparison.createView("SELECT id % 10, count(*) FROM events WHERE at + interval '1 hour' > now() GROUP BY 1");
        insertSeries(
                10,
                "events",
                "g, '%s'::timestamptz + g * interval '1 millisecond'"
                        .formatted(comparison.getLockstep().getTime()));
        executeAndCompare("INSERT INTO events VALUES (1, '2100-01-01')");
        comparison.getLockstep().advanceTime(Duration.ofDays(1).toMillis());
        assertViewsAgree();
    }

    @Test
    void updatesDimensionRowThatJoinsMillionsOfFacts() {
        comparison.execute("""
                CREATE TABLE rates (id integer PRIMARY KEY, region text, rate numeric(12,6));
                CREATE TABLE facts (rate_id integer, category integer, amount numeric(18,2));
                INSERT INTO rates VALUES (1, 'north', 1.5)""");
        comparison.createView(
                "SELECT r.region, f.category, sum(f.amount * r.rate), count(*) FROM facts f JOIN rates r ON r.id = f.rate_id GROUP BY 1, 2");
        insertSeries(20, "facts", "1, g % 5, g * 0.01");
        executeAndCompare("UPDATE rates SET rate = 0.923456, region = 'south' WHERE id = 1");
        executeAndCompare("DELETE FROM rates");
    }

    @Test
    void searchesLongListsOfConstants() {
        comparison.execute("CREATE TABLE t (n integer, amount numeric, label text)");
        String list = IntStream.range(0, 300)
                .mapToObj(index -> "'" + index * 7919 % 1000 + "'")
                .collect(Collectors.joining(", "));
        comparison.createView(
                "SELECT n, n IN (%1$s, NULL), amount NOT IN (%1$s, n + 0.5), label IN (%1$s) FROM t".formatted(list));
        executeAndCompare("INSERT INTO t SELECT nullif(g, 5), g / 2.0, g::text FROM generate_series(-10, 2100) g");
    }

    /** Inserts {@code values} for each {@code g} in {@code seriesCount} consecutive series. */
    private void insertSeries(int seriesCount, String tableName, String values) {
        for (int index = 0; index < seriesCount; index++) {
            comparison.execute("INSERT INTO %s SELECT %s FROM generate_series(%d, %d) g"
                    .formatted(tableName, values, index * SERIES_LENGTH + 1, (index + 1) * SERIES_LENGTH));
        }
    }

    private void executeAndCompare(String script) {
        comparison.execute(script);
        assertViewsAgree();
    }

    private void assertViewsAgree() {
        comparison.compareViews("of a large shape");
        assertThat(comparison.getMismatches()).isEmpty();
        assertThat(comparison.getNonemptyQueryCount()).isOne();
    }
}
