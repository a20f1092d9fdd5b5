package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A conjunct of HAVING rejects the group for which a correlated subquery fails. The expected rows are those of PostgreSQL. */
final class HavingGuardTest {
    private static final String QUERY = """
            SELECT quantity FROM orders GROUP BY quantity, %s
            HAVING NOT is_cancelled AND EXISTS (SELECT FROM offers WHERE price < 6 / quantity)""";

    private static final String DISJUNCTION_QUERY = """
            SELECT quantity FROM orders GROUP BY quantity, %s
            HAVING NOT (quantity NOT IN (1, 2) OR EXISTS (SELECT FROM offers WHERE price > 6 / quantity))""";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession session = backend.openSession();

    @BeforeEach
    void createTables() {
        runScript(session, """
                CREATE TABLE orders (quantity integer, is_cancelled boolean);
                CREATE TABLE offers (price integer);
                INSERT INTO orders VALUES (1, false), (0, true);
                INSERT INTO offers VALUES (1)""");
    }

    @Test
    void guardsTheSubqueryWithAColumnKey() {
        assertThat(runScript(session, QUERY.formatted("is_cancelled"))).containsExactly("1");
    }

    @Test
    void guardsTheSubqueryWithANegatedKey() {
        assertThat(runScript(session, QUERY.formatted("NOT is_cancelled"))).containsExactly("1");
    }

    @Test
    void hidesTheErrorOfAThresholdWithAConjunctionKey() {
        assertThat(runScript(session, """
            SELECT quantity FROM orders GROUP BY quantity, %s
            HAVING quantity BETWEEN 0 AND 5 AND sum(quantity) >= (SELECT min(price) FROM offers)
                AND count(*) < (SELECT sum(price + 6 / quantity) FROM offers)""".formatted("quantity BETWEEN 0 AND 5")))
                .containsExactly("1");
    }

    @Test
    void guardsAnInSubqueryOfANegatedDisjunction() {
        String condition =
                "NOT (quantity = 0 OR quantity + 1 IN (SELECT price FROM offers WHERE price < 6 / quantity))";
        assertThat(runScript(
                        session,
                        "SELECT quantity FROM orders WHERE %1$s; SELECT quantity FROM orders GROUP BY 1 HAVING %1$s"
                                .formatted(condition)))
                .containsExactly("1", "1");
    }

    @Test
    void guardsTheNegatedDisjunctionWithAColumnKey() {
        assertThat(runScript(session, DISJUNCTION_QUERY.formatted("is_cancelled")))
                .containsExactly("1");
    }

    @Test
    void guardsTheNegatedDisjunctionWithANegatedKey() {
        assertThat(runScript(session, DISJUNCTION_QUERY.formatted("quantity NOT IN (1, 2)")))
                .containsExactly("1");
    }
}
