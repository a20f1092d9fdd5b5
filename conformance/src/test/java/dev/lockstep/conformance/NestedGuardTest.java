package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.Test;

class NestedGuardTest {
    @Test
    @KnownBug(id = "R27", failure = "expected Succeeded.*actual Failed\\[sqlState=22012")
    void guardsASubqueryThatReadsOnlyAnEnclosingQuery() {
        try (ViewComparison comparison = new ViewComparison(2)) {
            comparison.execute(
                    "CREATE TABLE t (id integer PRIMARY KEY, divisor integer); INSERT INTO t VALUES (1, 0), (2, 1)");
            comparison.createView("""
                    SELECT id, (SELECT max(CASE WHEN a.divisor <> 0 THEN (SELECT count(*) FROM t c WHERE c.id / a.divisor > 0) END + b.id)
                        FROM t b WHERE b.id = a.id) FROM t a""");
            comparison.compareViews("at its creation");
            assertThat(comparison.getMismatches()).isEmpty();
        }
    }
}
