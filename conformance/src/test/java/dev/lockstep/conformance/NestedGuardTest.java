package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NestedGuardTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "(SELECT count(*) FROM t c WHERE c.id / a.divisor > 0)",
                "(SELECT c.id FROM t c ORDER BY c.id / a.divisor, c.id LIMIT 1)",
                "(EXISTS (SELECT FROM t c WHERE c.id = 2 / a.divisor))::integer",
                "(SELECT sum(x) FROM (SELECT c.id / a.divisor AS x FROM t c UNION ALL SELECT 4 / a.divisor) u)",
                "(SELECT count(*) FROM t c LEFT JOIN t d ON d.id = c.id / a.divisor)",
                "CASE WHEN b.id > 1 THEN (SELECT max(c.id / a.divisor) FROM t c) END"
            })
    void guardsASubqueryThatReadsOnlyAnEnclosingQuery(String subquery) {
        try (ViewComparison comparison = new ViewComparison(2)) {
            comparison.execute(
                    "CREATE TABLE t (id integer PRIMARY KEY, divisor integer); INSERT INTO t VALUES (1, 0), (2, 1)");
            comparison.createView("""
                    SELECT id, (SELECT max(CASE WHEN a.divisor <> 0 THEN %s END + b.id)
                        FROM t b WHERE b.id = a.id) FROM t a""".formatted(subquery));
            comparison.compareViews("at its creation");
            comparison.execute("UPDATE t SET divisor = 1 - divisor; INSERT INTO t VALUES (3, 2), (4, NULL)");
            comparison.compareViews("after a change");
            assertThat(comparison.getMismatches()).isEmpty();
        }
    }

    /** The branch is reached after the first change, and the failing row is corrected by the second. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CASE WHEN id > 2 THEN (SELECT count(*) FROM t c WHERE c.id / c.divisor > 0) END",
                "CASE WHEN id > 2 THEN (SELECT count(*) FROM t c WHERE c.id / c.divisor > 0 AND c.id > 1) END",
                "CASE WHEN id > 2 THEN (SELECT max(c.id) FROM t c JOIN t d USING (id) WHERE c.id / d.divisor > 0) END",
                "CASE WHEN id > 2 THEN (SELECT max(c.id) FROM t c, t d WHERE c.id = d.id + 0 AND c.id / d.divisor > 0) END",
                "CASE WHEN id > 2 THEN (SELECT c.id FROM t c WHERE c.id / c.divisor > 0 ORDER BY c.id LIMIT 1) END",
                "CASE WHEN id > 2 THEN (SELECT c.id FROM t c WHERE c.id = 1 AND 1 / c.divisor > 0) END",
                "CASE WHEN id > 2 THEN (SELECT count(*) FROM t HAVING 1 / min(divisor) > 0) END",
                "CASE WHEN id > 2 THEN EXISTS (SELECT FROM t c WHERE c.id / c.divisor > 9) END",
                "CASE WHEN id > 1 THEN CASE WHEN id > 2 THEN (SELECT count(*) FROM t c WHERE c.id / c.divisor > 0) END END",
                "CASE WHEN NOT EXISTS (SELECT FROM t WHERE divisor = 0) THEN (SELECT count(*) FROM t WHERE id / divisor > 0) END",
                "CASE WHEN id > 2 THEN (SELECT count(*) FROM (SELECT * FROM t WHERE id / divisor > 0) s WHERE divisor <> 0) END",
                "CASE WHEN id > 2 THEN id IN (SELECT c.id FROM t c WHERE c.id / c.divisor > 0) END",
                "CASE WHEN id > 2 THEN id NOT IN (SELECT c.id FROM t c WHERE c.id / c.divisor > 0) END",
                "CASE WHEN id > 2 THEN id IN (SELECT nullif(c.id, 1) FROM t c WHERE c.id / c.divisor > 0) END",
                "CASE WHEN id > 1 THEN CASE WHEN id > 2 THEN 6 / divisor IN (SELECT c.id * 2 FROM t c WHERE c.id / c.divisor > 0) END END",
                "CASE WHEN id > 1 THEN id IN (SELECT c.id FROM t c WHERE c.divisor <> 0 AND c.id / c.divisor > 2) END",
                "CASE WHEN id > 2 THEN (SELECT count(*) FROM (SELECT id FROM t WHERE id / divisor > 0) c WHERE id > 0) END",
                "CASE WHEN id > 0 THEN (SELECT count(*) FROM (SELECT id, divisor FROM t WHERE id * 2 > 2) c WHERE id / divisor + id * 2 > 0) END",
                "sum((SELECT count(*) FROM t c WHERE c.id / c.divisor > 0)) FILTER (WHERE id > 2)"
            })
    void guardsTheConditionsOfAnUncorrelatedSubquery(String expression) {
        compareGuardedView(expression);
    }

    /** PostgreSQL evaluates the cheaper conjunct first, which is NULL for the failing row. */
    @Test
    void letsANullConjunctHideAnErrorOfAnUncorrelatedSubquery() {
        compareGuardedView(
                "CASE WHEN id > 0 THEN (SELECT count(*) FROM t c WHERE nullif(c.divisor, 0) * 2 > 0 AND c.id * 2 / c.divisor + 1 > 0) END");
    }

    @Test
    void guardsTheJoinKeyOfAnUncorrelatedSubquery() {
        compareGuardedView("CASE WHEN id > 2 THEN (SELECT count(*) FROM t c JOIN t d ON d.id = c.id / c.divisor) END");
    }

    /** The guard's semi join must not keep the planner from merging a subplan that is read twice with the conditions of its readers. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT FROM t c FULL JOIN w ON c.id = w.id WHERE w.divisor = 1",
                "SELECT FROM w c JOIN w d ON c.id = d.id WHERE c.divisor = 1 AND d.divisor = 1"
            })
    void letsAConditionOfAReachedSubqueryHideTheErrorOfASharedInput(String query) {
        compareGuardedView(
                "CASE WHEN id > 1 THEN EXISTS (WITH w AS NOT MATERIALIZED (SELECT * FROM t WHERE id / divisor > 0) %s) END"
                        .formatted(query));
    }

    @Test
    void guardsThePartitionKeyOfAnUncorrelatedSubquery() {
        compareGuardedView(
                "CASE WHEN id > 2 THEN (SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY id / divisor ORDER BY id) r FROM t) s) END");
    }

    @Test
    void guardsTheClockBoundOfAnUncorrelatedSubquery() {
        compareGuardedView(
                "CASE WHEN id > 2 THEN (SELECT count(*) FROM t WHERE to_timestamp(id / divisor) < now()) END");
    }

    @Test
    void guardsAConditionBelowAJoinOfAnUncorrelatedSubquery() {
        compareGuardedView(
                "CASE WHEN id > 2 THEN (SELECT count(*) FROM (SELECT id FROM t WHERE id / divisor > 0) c JOIN t d USING (id)) END");
    }

    @Test
    void guardsAnUncorrelatedPartOfACorrelatedSubquery() {
        compareGuardedView(
                "CASE WHEN id > 2 THEN (SELECT c.id FROM (SELECT id FROM t WHERE id / divisor > 0) c WHERE c.id = t.id) END");
    }

    @Test
    void guardsAConditionBelowTheLimitOfAWithQuery() {
        compareGuardedView(
                "CASE WHEN id > 2 THEN (WITH c AS (SELECT id FROM t WHERE id / divisor > 0 ORDER BY id LIMIT 1) SELECT id FROM c) END");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b.id IN (SELECT c.id FROM t c WHERE c.id / a.divisor > 1)",
                "b.id NOT IN (SELECT c.id FROM t c WHERE c.id / a.divisor > 1)",
                "a.id + b.id IN (SELECT c.id FROM t c WHERE c.id / a.divisor > 1)",
                "CASE WHEN b.id > 1 THEN b.id IN (SELECT c.id FROM t c WHERE c.id / a.divisor > 1) END",
                "CASE WHEN b.id > 1 THEN b.id = (SELECT count(*) FROM t c WHERE c.id / a.divisor > 0) END",
                "EXISTS (SELECT FROM (SELECT id FROM t WHERE id / a.divisor > 1 ORDER BY id LIMIT 1) c WHERE c.id = b.id)"
            })
    void guardsASubqueryOverBothSidesOfAnOuterJoin(String condition) {
        for (String join : List.of("t a LEFT JOIN t b", "t b RIGHT JOIN t a")) {
            compareView("SELECT a.id, b.id AS match_id FROM %s ON CASE WHEN a.divisor <> 0 THEN %s END"
                    .formatted(join, condition));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "coalesce(id, (SELECT count(*) FROM t c WHERE c.id / t.divisor > 0))",
                "divisor = 0 OR EXISTS (SELECT FROM t c WHERE c.id / t.divisor > 0)",
                "divisor <> 0 AND EXISTS (SELECT FROM t c WHERE c.id / t.divisor > 0)"
            })
    void guardsASubqueryByAnEarlierOperand(String expression) {
        compareGuardedView(expression);
    }

    @Test
    void guardsASubqueryByTheOtherSideOfAFullJoin() {
        compareView("""
                SELECT a.id FROM t a FULL JOIN t b
                ON a.id = b.id AND (a.divisor = 0 OR EXISTS (SELECT FROM t c WHERE c.id / b.divisor > 0))""");
    }

    @Test
    @KnownBug(id = "R27", failure = "expected Succeeded.*actual Failed\\[sqlState=22012")
    void guardsAnUncorrelatedJoinWithinACorrelatedSubquery() {
        compareGuardedView(
                "(SELECT max(CASE WHEN b.id > 2 THEN (SELECT count(*) FROM t c JOIN t d ON d.id = c.id / c.divisor) END) FROM t b WHERE b.id = t.id)");
    }

    @Test
    @KnownBug(id = "R27", failure = "expected Succeeded.*actual Failed\\[sqlState=22012")
    void guardsAConditionBelowTheLimitOfAnEnclosingWithQuery() {
        compareView(
                "WITH c AS (SELECT id FROM t WHERE id / divisor > 0 ORDER BY id LIMIT 1) SELECT CASE WHEN id > 2 THEN (SELECT id FROM c) END FROM t");
    }

    @Test
    @KnownBug(id = "R27", failure = "expected Succeeded.*actual Failed\\[sqlState=22012")
    void guardsAnOperationOnBothSidesOfAJoin() {
        compareGuardedView("CASE WHEN id > 2 THEN (SELECT count(*) FROM t c JOIN t d ON d.id / c.divisor > 0) END");
    }

    @Test
    @KnownBug(id = "R1403", failure = "expected Succeeded.*actual Failed\\[sqlState=22012")
    void guardsTheSortKeyOfAnUncorrelatedSubquery() {
        compareGuardedView("CASE WHEN id > 2 THEN (SELECT c.id FROM t c ORDER BY c.id / c.divisor LIMIT 1) END");
    }

    @Test
    @KnownBug(id = "R106", failure = "expected Succeeded.*actual Failed\\[sqlState=22012")
    void guardsTheOutputOfASubqueryByTheOtherSideOfAFullJoin() {
        compareView("""
                SELECT a.id FROM t a FULL JOIN t b
                ON a.id = b.id AND (a.divisor = 0 OR (SELECT c.id FROM t c ORDER BY c.id / b.divisor LIMIT 1) > 0)""");
    }

    private static void compareGuardedView(String expression) {
        compareView("SELECT %s AS result FROM t".formatted(expression));
    }

    private static void compareView(String query) {
        try (ViewComparison comparison = new ViewComparison(2)) {
            comparison.execute(
                    "CREATE TABLE t (id integer PRIMARY KEY, divisor integer); INSERT INTO t VALUES (1, 0), (2, 1)");
            comparison.createView(query);
            comparison.compareViews("at its creation");
            for (String change : List.of("INSERT INTO t VALUES (3, 1)", "UPDATE t SET divisor = 1")) {
                comparison.execute(change);
                comparison.compareViews("after " + change);
            }
            assertThat(comparison.getMismatches()).isEmpty();
        }
    }
}
