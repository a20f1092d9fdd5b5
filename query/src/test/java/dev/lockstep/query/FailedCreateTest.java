package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new view whose state exceeds a limit, in a family with a healthy view. */
final class FailedCreateTest {
    private static final String QUERY = "SELECT id, count(*) FROM t WHERE kind = '%s' GROUP BY id";

    private final EmbeddedBackend backend = new EmbeddedBackend(
            new LocalEngine(
                    ShardConfiguration.of(0, 2).withLimits(new ResourceLimits(1_000, Long.MAX_VALUE, Long.MAX_VALUE)),
                    false),
            1_000);
    private final SqlSession session = backend.openSession();
    private long creationVersion;

    @BeforeEach
    void failToCreateLargeView() {
        runScript(session, """
                CREATE TABLE t (id int, kind text NOT NULL);
                INSERT INTO t SELECT id, CASE WHEN id = 1 THEN 'rare' ELSE 'common' END FROM generate_series(1, 5000) id""");
        runScript(session, "CREATE MATERIALIZED VIEW small AS " + QUERY.formatted("rare"));
        creationVersion = getCreationVersion();
        assertThatThrownBy(() -> runScript(session, "CREATE MATERIALIZED VIEW large AS " + QUERY.formatted("common")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    }

    @AfterEach
    void closeBackend() {
        backend.close();
    }

    @Test
    void leavesTheExistingViewServing() {
        assertThat(backend.getCachedCatalog().findRelation("large")).isNull();
        assertThat(runScript(session, "TABLE small")).containsExactly("1|1");
    }

    /** A new creation version expires the view's cursors. */
    @Test
    @KnownBug(id = "R2", failure = "creation version of the existing view")
    void doesNotRebuildTheExistingView() {
        assertThat(getCreationVersion())
                .as("creation version of the existing view")
                .isEqualTo(creationVersion);
    }

    @Test
    @KnownBug(id = "R2", failure = "the suspended views after the transaction")
    void leavesTheExistingViewServingAfterATransaction() {
        runScript(
                session,
                "BEGIN; CREATE TABLE other (id int); CREATE MATERIALIZED VIEW large AS %s; COMMIT"
                        .formatted(QUERY.formatted("common")));

        assertThat(backend.getFailedViews())
                .as("the suspended views after the transaction")
                .doesNotContainKey(
                        backend.getCachedCatalog().getRelation("small").id());
    }

    private long getCreationVersion() {
        return backend.getCachedCatalog()
                .getCreationVersion(
                        backend.getCachedCatalog().getRelation("small").id());
    }
}
