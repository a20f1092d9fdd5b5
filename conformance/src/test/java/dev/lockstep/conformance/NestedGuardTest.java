package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import dev.lockstep.testing.KnownBug;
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

    @Test
    @KnownBug(id = "R27", failure = "expected Succeeded.*actual Failed\\[sqlState=22012")
    void guardsAnUncorrelatedSubquery() {
        try (ViewComparison comparison = new ViewComparison(2)) {
            comparison.execute(
                    "CREATE TABLE t (id integer PRIMARY KEY, divisor integer); INSERT INTO t VALUES (1, 0), (2, 1)");
            comparison.createView(
                    "SELECT id, CASE WHEN id > 2 THEN (SELECT count(*) FROM t c WHERE c.id / c.divisor > 0) END FROM t");
            comparison.compareViews("at its creation");
            assertThat(comparison.getMismatches()).isEmpty();
        }
    }
}
