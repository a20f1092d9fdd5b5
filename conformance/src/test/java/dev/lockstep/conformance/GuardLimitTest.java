package dev.lockstep.conformance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The guards of join keys must neither make a statement exceed a limit, nor displace its other guards. */
class GuardLimitTest {
    private static final String MEMBERSHIP_TEST = "id IN (SELECT c.id FROM t c JOIN t d ON d.id = c.id + %d)";
    private static final String FAILING_TEST = "EXISTS (SELECT FROM t c WHERE c.id / c.divisor > 9)";

    @Test
    void guardsManyJoinKeysOfOneTable() {
        compareView(
                List.of(),
                "SELECT CASE WHEN id > 2 THEN (SELECT count(*) FROM t c %s) END FROM t"
                        .formatted(repeatTemplate(
                                "JOIN t d%1$d ON d%1$d.id = (c.id + %1$d) / c.divisor - %1$d", 16, " ")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"CASE WHEN %1$s THEN true WHEN id > 2 THEN %3$s END", "%2$s OR id <= 2 OR %3$s"})
    void keepsTheOtherGuardsOfAStatementThatIsTooDeepWithGuardedJoinKeys(String template) {
        String expression = template.formatted(
                repeatTemplate(MEMBERSHIP_TEST, 32, " THEN true WHEN "),
                repeatTemplate(MEMBERSHIP_TEST, 32, " OR "),
                FAILING_TEST);
        compareView(List.of(), "SELECT %s AS result FROM t".formatted(expression));
    }

    @Test
    void readsAPlainViewThatIsTooDeepWithGuardedJoinKeys() {
        String view = "CREATE VIEW v0 AS SELECT %s OR id <= 2 OR %s AS result FROM t"
                .formatted(repeatTemplate(MEMBERSHIP_TEST, 22, " OR "), FAILING_TEST);
        String commonTables = IntStream.range(0, 110)
                .mapToObj(index -> "v%d AS (SELECT DISTINCT result FROM v%d)".formatted(index + 1, index))
                .collect(joining(", "));
        compareView(List.of(view), "WITH %s TABLE v110".formatted(commonTables));
    }

    private static String repeatTemplate(String template, int count, String separator) {
        return IntStream.rangeClosed(1, count).mapToObj(template::formatted).collect(joining(separator));
    }

    private static void compareView(List<String> definitions, String query) {
        try (ViewComparison comparison = new ViewComparison(2)) {
            comparison.execute(
                    "CREATE TABLE t (id integer PRIMARY KEY, divisor integer); INSERT INTO t VALUES (1, 0), (2, 1)");
            definitions.forEach(comparison::execute);
            comparison.createView(query);
            comparison.compareViews("while no row reaches the failing subquery");
            comparison.execute("UPDATE t SET divisor = 1; INSERT INTO t VALUES (3, 1)");
            comparison.compareViews("after a row has reached the corrected subquery");
            assertThat(comparison.getMismatches()).isEmpty();
        }
    }
}
