package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only 40003 may follow an effect, because every other SQLSTATE invites a retry. */
final class FailureAfterCommitTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(1);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE TABLE u (id int); INSERT INTO t VALUES (1)  | awaitCatalogChange | INVALID_REQUEST  | 40003
            CREATE TABLE u (id int); CREATE TABLE v (id int)   | awaitCatalogChange | LIMIT_EXCEEDED   | 40003
            CREATE TABLE u (id int)                            | awaitCatalogChange | LIMIT_EXCEEDED   | 54000
            CREATE TABLE u (id int)                            | awaitCatalogChange | CATALOG_CONFLICT | 40003
            CREATE TABLE u (id int)                            | awaitWriteCatalogs | UNAVAILABLE      | 40003
            INSERT INTO t VALUES (1)                           | fetchWriteOutcome  | UNAVAILABLE      | 40003
            """)
    void reportsAFailedWaitAsAnUnknownOutcome(
            String script, String methodName, ErrorCode code, String expectedOutcome) {
        runScript(backend.openSession(), "CREATE TABLE t (id int PRIMARY KEY)");
        SqlSession session =
                openSession(methodName, () -> CompletableFuture.failedFuture(new LockstepException(code, "failed")));

        assertThat(findOutcome(session, script)).isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP SNAPSHOT daily; SELECT 1 / 0            | 40003 | 1
            CREATE SNAPSHOT daily; SELECT 1 / 0          | 40003 | 1
            DROP SNAPSHOT IF EXISTS absent; SELECT 1 / 0 | 22012 | 0
            DROP SNAPSHOT daily; COMMIT; SELECT 1 / 0    | 22012 | 1
            """)
    void countsASnapshotCommandAsACommit(String script, String expectedOutcome, int expectedCommitCount) {
        SqlSession session = openSnapshotSession(
                () -> CompletableFuture.completedFuture(Optional.of(new SnapshotService.Creation(1, List.of()))));

        assertThat(findOutcome(session, script)).isEqualTo(expectedOutcome);
        assertThat(session.getCommitCount()).isEqualTo(expectedCommitCount);
        assertThat(findOutcome(session, "SELECT 1 / 0")).isEqualTo("22012");
    }

    @Test
    void reportsACanceledSnapshotAsAnUnknownOutcome() {
        SqlSession[] sessions = new SqlSession[1];
        sessions[0] = openSnapshotSession(() -> {
            sessions[0].cancel();
            return new CompletableFuture<>();
        });

        assertThat(findOutcome(sessions[0], "CREATE SNAPSHOT daily")).isEqualTo("40003");
    }

    private SqlSession openSnapshotSession(Supplier<Object> creation) {
        SnapshotService service = Reflection.newProxy(
                SnapshotService.class,
                (_, method, arguments) -> method.getName().equals("createSnapshot")
                        ? creation.get()
                        : CompletableFuture.completedFuture(arguments[0].equals("daily")));
        return openSession("findSnapshotService", () -> Optional.of(service));
    }

    private SqlSession openSession(String methodName, Supplier<Object> replacement) {
        Backend proxy = Reflection.newProxy(
                Backend.class,
                (_, method, arguments) ->
                        method.getName().equals(methodName) ? replacement.get() : method.invoke(backend, arguments));
        return new SqlSession(proxy, EmbeddedBackend.USER_NAME);
    }
}
