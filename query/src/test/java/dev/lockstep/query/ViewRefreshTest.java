package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import org.junit.jupiter.api.Test;

final class ViewRefreshTest {
    @Test
    void restoresEachViewOfASharedSink() {
        ResourceLimits limits = new ResourceLimits(Long.MAX_VALUE, Long.MAX_VALUE, 1_000);
        try (EmbeddedBackend backend =
                new EmbeddedBackend(new LocalEngine(ShardConfiguration.of(0, 2).withLimits(limits), false), 1_000)) {
            SqlSession session = backend.openSession();
            runScript(session, """
                    CREATE TABLE t (id int PRIMARY KEY, kind text NOT NULL);
                    CREATE MATERIALIZED VIEW pairs AS SELECT a.kind, count(*) AS n FROM t a JOIN t b ON a.id <= b.id GROUP BY 1;
                    CREATE MATERIALIZED VIEW x AS SELECT n FROM pairs WHERE kind = 'x';
                    CREATE MATERIALIZED VIEW y AS SELECT n FROM pairs WHERE kind = 'y'""");
            var catalog = backend.getCachedCatalog();
            assertThat(catalog.getPhysicalPlan()
                            .findSink(catalog.getRelation("x").id()))
                    .isEqualTo(catalog.getPhysicalPlan()
                            .findSink(catalog.getRelation("y").id()));
            runScript(
                    session,
                    "INSERT INTO t SELECT id, CASE WHEN id = 1 THEN 'x' ELSE 'y' END FROM generate_series(1, 500) id");
            runScript(session, "DELETE FROM t WHERE id > 2");
            assertThat(backend.getFailedViews()).hasSize(3);

            runScript(session, "REFRESH MATERIALIZED VIEW pairs");
            runScript(session, "REFRESH MATERIALIZED VIEW x");
            runScript(session, "REFRESH MATERIALIZED VIEW y");

            assertThat(runScript(session, "SELECT n FROM x")).containsExactly("2");
            assertThat(runScript(session, "SELECT n FROM y")).containsExactly("1");
        }
    }
}
