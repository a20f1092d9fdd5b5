package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A view gets another plan, and rows for which only its former one exceeds {@code max_join_pairs}. */
final class FormerQueryLimitTest {
    private static final String REPLACEMENT = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT k AS x, a AS y FROM t";
    private static final String INSERT = "INSERT INTO t SELECT k, 0 FROM generate_series(1, 100) k";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(
            new LocalEngine(
                    ShardConfiguration.of(0, 2).withLimits(new ResourceLimits(Long.MAX_VALUE, 1_000, Long.MAX_VALUE)),
                    false),
            1_000);

    @Test
    void keepsTheViewIfTheRowsFollowTheReplacement() {
        assertViewHasRowsAfter(REPLACEMENT, INSERT);
    }

    @Test
    @KnownBug(id = "R1382", failure = "max_join_pairs")
    void keepsTheViewIfTheReplacementInsertsTheRows() {
        assertViewHasRowsAfter("BEGIN; %s; %s; COMMIT".formatted(REPLACEMENT, INSERT));
    }

    @Test
    @KnownBug(id = "R1520", failure = "max_join_pairs")
    void keepsTheViewIfTheTransactionThatDropsANotNullWritesNullKeys() {
        assertViewHasRowsAfter(
                "INSERT INTO t SELECT k, k FROM generate_series(1, 200) k",
                "BEGIN; ALTER TABLE t ALTER a DROP NOT NULL; UPDATE t SET a = NULL WHERE k > 100; COMMIT");
    }

    @Test
    void keepsTheViewIfTheNullKeysFollowTheDroppedNotNull() {
        assertViewHasRowsAfter(
                "INSERT INTO t SELECT k, k FROM generate_series(1, 200) k",
                "ALTER TABLE t ALTER a DROP NOT NULL",
                "UPDATE t SET a = NULL WHERE k > 100");
    }

    private void assertViewHasRowsAfter(String... scripts) {
        SqlSession session = backend.openSession();
        runScript(session, "CREATE TABLE t (k int PRIMARY KEY, a int NOT NULL)");
        runScript(session, "CREATE MATERIALIZED VIEW v AS SELECT p.k AS x, q.k AS y FROM t p JOIN t q USING (a)");

        for (String script : scripts) {
            runScript(session, script);
        }

        assertThat(runScript(session, "SELECT count(*) FROM v")).containsExactly("100");
    }
}
