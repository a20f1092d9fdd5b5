package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** All views of a pool wait for the work of a recursion in one timestamp, which the growth of its state measures. */
final class RecursionStepWorkTest {
    private static final int ROOT_COUNT = 2;
    private static final long MAX_STEP_ROW_COUNT = 100_000;

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(1);

    private final SqlSession session = backend.openSession();

    @Test
    @KnownBug(id = "R345", failure = "the rows that the timestamp of the cycle derives")
    void boundsTheWorkOfTheTimestampThatClosesACycle() {
        runScript(session, """
                CREATE TABLE edges (parent integer PRIMARY KEY, child integer);
                INSERT INTO edges SELECT n, 0 FROM generate_series(1, %d) n;
                CREATE MATERIALIZED VIEW depths AS WITH RECURSIVE paths (root, node, depth) AS (
                    SELECT parent, parent, 0 FROM edges WHERE parent > 0
                    UNION ALL SELECT root, child, depth + 1 FROM paths JOIN edges ON parent = node)
                SELECT max(depth) FROM paths""".formatted(ROOT_COUNT));
        assertThat(countAddedRows("INSERT INTO edges VALUES (0, -1)")).isBetween(1L, MAX_STEP_ROW_COUNT);

        assertThat(countAddedRows("INSERT INTO edges VALUES (-1, 0)"))
                .as("the rows that the timestamp of the cycle derives")
                .isLessThanOrEqualTo(MAX_STEP_ROW_COUNT);
    }

    private long countAddedRows(String write) {
        long rowCount = countStateRows();
        runScript(session, write);
        return countStateRows() - rowCount;
    }

    private long countStateRows() {
        return backend.fetchStatistics().join().getFirst().operators().stream()
                .mapToLong(ShardStatistics.OperatorStatistics::rowCount)
                .sum();
    }
}
