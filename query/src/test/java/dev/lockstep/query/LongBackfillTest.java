package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.testing.KnownBug;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL while the view {@code slow} has long been backfilling. */
final class LongBackfillTest {
    private static final String CREATE_VIEW = "CREATE MATERIALIZED VIEW added AS SELECT max(id) FROM t";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private CompletableFuture<Void> activation =
            CompletableFuture.failedFuture(new LockstepException(ErrorCode.QUERY_CANCELED, "the wait was canceled"));
    private SqlSession session;

    @BeforeEach
    void startBackfill() {
        runScript(
                backend.openSession(),
                "CREATE TABLE t (id int); CREATE MATERIALIZED VIEW active AS SELECT count(*) FROM t");
        long activeVersion = backend.getCachedCatalog().getVersion();
        runScript(backend.openSession(), "CREATE MATERIALIZED VIEW slow AS SELECT sum(id) FROM t");
        Backend backfilling = Reflection.newProxy(Backend.class, (_, method, arguments) -> switch (method.getName()) {
            case "findVersionBeforeLongBackfill" -> OptionalLong.of(activeVersion);
            case "awaitView", "awaitCatalogChange" -> activation;
            default -> method.invoke(backend, arguments);
        });
        session = new SqlSession(backfilling, EmbeddedBackend.USER_NAME);
    }

    @Test
    void commitsANewViewOnlyAfterTheBackfill() {
        assertThat(findOutcome(session, CREATE_VIEW)).isEqualTo(ErrorCode.QUERY_CANCELED.getSqlState());
        assertThat(backend.getCachedCatalog().findRelation("added")).isNull();

        activation = CompletableFuture.completedFuture(null);
        runScript(session, CREATE_VIEW);

        assertThat(backend.getCachedCatalog().findRelation("added")).isNotNull();
    }

    @Test
    void dropsANotNullOnlyAfterTheBackfill() {
        runScript(backend.openSession(), "ALTER TABLE t ADD amount int NOT NULL DEFAULT 0");

        assertThat(findOutcome(session, "ALTER TABLE t ALTER amount DROP NOT NULL"))
                .isEqualTo(ErrorCode.QUERY_CANCELED.getSqlState());
    }

    @Test
    @KnownBug(id = "R19", failure = "the view that restarts the backfill")
    void commitsANewViewWithWritesOnlyAfterTheBackfill() {
        assertThat(findOutcome(session, CREATE_VIEW + "; INSERT INTO t VALUES (1)"))
                .isNotEqualTo("ok");

        assertThat(backend.getCachedCatalog().findRelation("added"))
                .as("the view that restarts the backfill")
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP MATERIALIZED VIEW active",
                "CREATE TABLE other (id int)",
                "CREATE VIEW plain AS SELECT id FROM t",
                "BEGIN; DROP MATERIALIZED VIEW slow; " + CREATE_VIEW + "; COMMIT"
            })
    void commitsOtherChangesAtOnce(String script) {
        long version = backend.getCachedCatalog().getVersion();

        // The canceled wait follows the commit.
        assertThat(findOutcome(session, script)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN.getSqlState());

        assertThat(backend.getCachedCatalog().getVersion()).isEqualTo(version + 1);
    }
}
