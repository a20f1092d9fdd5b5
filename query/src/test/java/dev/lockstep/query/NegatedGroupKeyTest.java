package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A HAVING that repeats a group key which is a NOT IN subquery. The expected rows are those of PostgreSQL 18. */
final class NegatedGroupKeyTest {
    private static final String KEY = "id NOT IN (SELECT order_id FROM refunds)";
    private static final String DISJUNCTION_QUERY =
            "SELECT id FROM orders WHERE id = 3 GROUP BY id, ROLLUP (id IS NOT NULL) HAVING NOT (id IS NULL OR count(*) > %s)";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession session = backend.openSession();

    @BeforeEach
    void createTables() {
        runScript(session, """
                CREATE TABLE orders (id integer);
                CREATE TABLE refunds (order_id integer);
                INSERT INTO orders VALUES (1), (2), (3);
                INSERT INTO refunds VALUES (1)""");
    }

    @Test
    void filtersGroupsByTheKey() {
        String query = "SELECT count(*) FROM orders GROUP BY %1$s HAVING %1$s".formatted(KEY);

        assertThat(runScript(session, query)).containsExactly("2");
    }

    @Test
    void keepsTheSubtotalOfTheKey() {
        String query = "SELECT count(*) FROM orders GROUP BY ROLLUP (%1$s, id) HAVING %1$s".formatted(KEY);

        assertThat(runScript(session, query)).containsExactlyInAnyOrder("1", "1", "2");
    }

    @Test
    void filtersGroupsByTheNegatedKey() {
        String query = "SELECT count(*) FROM orders GROUP BY %1$s HAVING NOT (%1$s)".formatted(KEY);

        assertThat(runScript(session, query)).containsExactly("1");
    }

    @Test
    void keepsTheSubtotalOfANegatedDisjunction() {
        assertThat(runScript(session, DISJUNCTION_QUERY.formatted("1"))).containsExactly("3", "3");
    }

    @Test
    void keepsTheSubtotalOfANegatedDisjunctionWithASubquery() {
        assertThat(runScript(session, DISJUNCTION_QUERY.formatted("(SELECT min(order_id) FROM refunds)")))
                .as("the group and its subtotal")
                .containsExactly("3", "3");
    }
}
