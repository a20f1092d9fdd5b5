package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows from which the guarded subqueries of one SELECT take their bindings. */
final class GuardedSubqueryDepthTest {
    private static final int SUBQUERY_COUNT = 24;
    private static final String REFERENCES =
            "(SELECT reference::integer FROM tags WHERE tags.branch = orders.branch AND id < 100 + %1$d)";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession session = backend.openSession();

    @BeforeEach
    void createTables() {
        runScript(session, """
                CREATE TABLE orders (id integer PRIMARY KEY, branch integer);
                CREATE TABLE tags (id integer PRIMARY KEY, branch integer, reference text);
                INSERT INTO orders VALUES (1, 0), (2, 2);
                INSERT INTO tags VALUES (1, 0, '1'), (2, 2, '2')""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "id * 1"})
    void plansManySubqueriesWithinTheDepthLimit(String operand) {
        String flags = IntStream.range(0, SUBQUERY_COUNT)
                .mapToObj(index -> ("CASE WHEN branch > %1$d THEN %2$s IN " + REFERENCES + " END::integer")
                        .formatted(index, operand))
                .collect(joining(", "));
        String query = "SELECT concat(id, ':', %s) FROM orders".formatted(flags);
        runScript(session, "CREATE MATERIALIZED VIEW flags AS " + query);

        assertThat(runScript(session, "TABLE flags; " + query)).containsExactlyInAnyOrder("1:", "2:11", "1:", "2:11");
    }

    @Test
    @KnownBug(id = "R93", failure = "plan depth 501 exceeds")
    void plansManyBranchesWhoseConditionsAreSubqueries() {
        String branches = IntStream.range(0, 2 * SUBQUERY_COUNT)
                .mapToObj(index -> ("WHEN id IN " + REFERENCES + " THEN %1$d").formatted(index))
                .collect(joining(" "));

        assertThat(runScript(session, "SELECT CASE %s END FROM orders".formatted(branches)))
                .containsExactly("0", "0");
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 40})
    void plansManyOperandsThatAreSubqueries(int operandCount) {
        for (String subquery : List.of(REFERENCES, "(SELECT id FROM tags WHERE reference::integer < 100 + %1$d)")) {
            String operands = IntStream.range(0, operandCount)
                    .mapToObj(index -> ("id IN " + subquery).formatted(index))
                    .collect(joining(" OR "));
            for (String query : List.of(
                    "SELECT id FROM orders WHERE %s", "SELECT id FROM orders WHERE id < 0 OR (id > 0 AND (%s))")) {
                runScript(session, "CREATE MATERIALIZED VIEW matches AS " + query.formatted(operands));
                assertThat(runScript(session, "TABLE matches")).containsExactlyInAnyOrder("1", "2");
                runScript(session, "DROP MATERIALIZED VIEW matches");
            }
        }
    }

    @Test
    void guardsEachSubqueryOfANestedCaseOnce() {
        String branches = IntStream.range(0, 8)
                .mapToObj(index -> ("WHEN id IN " + REFERENCES + " THEN %1$d").formatted(index))
                .collect(joining(" "));

        assertThat(runScript(session, "SELECT CASE WHEN id > 0 THEN CASE %s END END FROM orders".formatted(branches)))
                .containsExactly("0", "0");
    }

    /** The expected rows are those of PostgreSQL 18; version 15 evaluates the subquery again. */
    @ParameterizedTest
    @ValueSource(strings = {"count(*) > 9 OR %s", "CASE WHEN count(*) < 9 THEN %s END"})
    void readsAGuardedSubqueryFromItsGroupKey(String expression) {
        String key = "EXISTS (SELECT FROM tags WHERE tags.id * 2 > orders.branch)";

        assertThat(runScript(
                        session,
                        "SELECT (%s) IS NULL FROM orders WHERE id = 1 GROUP BY ROLLUP (branch, %s)"
                                .formatted(expression.formatted(key), key)))
                .containsExactlyInAnyOrder("false", "true", "true");
    }

    @Test
    void readsAGroupKeyThatContainsAGuardedSubquery() {
        String key = "branch > (SELECT min(id) FROM tags WHERE id * 2 > 0)";
        String query = "SELECT CASE WHEN count(*) > 0 THEN %1$s END FROM orders GROUP BY %1$s".formatted(key);

        assertThat(runScript(session, query)).containsExactlyInAnyOrder("false", "true");
    }

    /** The expected rows are those of PostgreSQL 18. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "branch + (SELECT min(id) FROM tags WHERE id * 2 > 0)",
                "coalesce(nullif(branch, 0), (SELECT min(id) FROM tags WHERE id * 2 > orders.branch))",
                "(branch IN (SELECT branch FROM tags WHERE id * 2 > 0))::integer"
            })
    void readsNullFromAnOmittedKeyThatContainsAGuardedSubquery(String key) {
        for (String expression : List.of(
                "CASE WHEN count(*) > 0 THEN %s END",
                "CASE WHEN count(*) > 0 THEN CASE WHEN count(*) < 9 THEN %s END END",
                "coalesce(nullif(count(*), 1), %s)")) {
            String value = expression.formatted(key);
            String groups = " FROM orders WHERE id = 1 GROUP BY ROLLUP (branch, %s)".formatted(key);

            assertThat(runScript(session, "SELECT concat(%s, ':')%s".formatted(value, groups)))
                    .containsExactlyInAnyOrder("1:", ":", ":");
            assertThat(runScript(session, "SELECT count(*)%s HAVING %s > 0".formatted(groups, value)))
                    .containsExactly("1");
        }
    }

    @Test
    void plansNestedPlainViewsWhoseOperandsAreSubqueries() {
        String condition = IntStream.range(0, 12)
                .mapToObj("EXISTS (SELECT FROM tags WHERE tags.branch = candidates.branch AND id * 2 > %d)"::formatted)
                .collect(joining(" OR "));
        runScript(session, "CREATE VIEW level0 AS TABLE orders");
        for (int level = 0; level < 6; level++) {
            runScript(
                    session,
                    "CREATE VIEW level%d AS SELECT branch FROM level%d candidates WHERE %s"
                            .formatted(level + 1, level, condition));
        }

        assertThat(runScript(session, "SELECT count(*) FROM level6")).containsExactly("2");
        runScript(session, "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM level6");
        runScript(session, "DELETE FROM tags WHERE id = 1");
        assertThat(runScript(session, "TABLE total")).containsExactly("1");
    }

    @Test
    void evaluatesNoSubqueryForARowThatAnEarlierOneHasRemoved() {
        assertThat(runScript(session, """
                SELECT CASE WHEN id > 0 THEN (SELECT count(*) FROM tags WHERE tags.id / orders.branch > 0) END FROM orders
                WHERE CASE WHEN id > 0 THEN EXISTS (SELECT FROM tags WHERE tags.id = orders.branch * 1) END""")).containsExactly("1");
    }
}
