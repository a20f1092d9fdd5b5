package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.LockstepDatabase;
import dev.lockstep.conformance.database.QueryResult.Failed;
import dev.lockstep.conformance.database.QueryResult.Succeeded;
import dev.lockstep.conformance.database.ViewComparison;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recursions that do not end while their data has a cycle. */
class RecursionLimitTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1 AS id UNION ALL SELECT target FROM r JOIN edges ON source = id AND target < 4",
                "SELECT 1 AS id UNION ALL SELECT target FROM r JOIN edges ON source = id",
                "SELECT 1 AS id, '' AS path UNION SELECT target, path || repeat('/', 50) FROM r JOIN edges ON source = id"
            })
    void reportsErrorUntilCycleIsRemoved(String definition) {
        String query = "WITH RECURSIVE r AS (%s) SELECT id, count(*) FROM r GROUP BY id".formatted(definition);
        try (ViewComparison comparison = new ViewComparison(3)) {
            LockstepDatabase lockstep = comparison.getLockstep();
            comparison.execute(
                    "CREATE TABLE edges (source integer, target integer); INSERT INTO edges VALUES (1, 2), (2, 3), (1, 4), (4, 5), (5, 3)");
            comparison.createViews(Map.of("paths", query, "edge_count", "SELECT count(*) FROM edges"));

            comparison.execute("INSERT INTO edges VALUES (3, 1)");
            assertLimitIsExceeded(lockstep, "TABLE paths");
            assertLimitIsExceeded(lockstep, query);
            assertThat(lockstep.query("TABLE edge_count"))
                    .isInstanceOfSatisfying(
                            Succeeded.class, result -> assertThat(result.rows()).containsExactly(List.of("6")));
            lockstep.restoreFromCheckpoint(2);
            assertLimitIsExceeded(lockstep, "TABLE paths");

            comparison.execute("UPDATE edges SET target = 6 WHERE source = 3");
            comparison.compareViews("after the cycle was removed");
            assertThat(comparison.getMismatches()).isEmpty();
        }
    }

    private static void assertLimitIsExceeded(LockstepDatabase lockstep, String query) {
        assertThat(lockstep.query(query)).isInstanceOfSatisfying(Failed.class, failure -> {
            assertThat(failure.sqlState()).isEqualTo("54000");
            assertThat(failure.message()).contains("max_recursion_iterations");
        });
    }
}
