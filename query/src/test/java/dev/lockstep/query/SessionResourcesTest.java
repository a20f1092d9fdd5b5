package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.sql.parser.SqlParser;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Work and memory that accumulate in steps, each of which is too small for a check of its own. */
final class SessionResourcesTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(1);

    @Test
    void cancelsAResultOfManyEqualRows() {
        SqlSession session = backend.openSession();
        runScript(session, "CREATE TABLE t AS SELECT 1 AS id FROM generate_series(1, 1000)");
        try (RowCursor cursor = ((StatementResult.Rows) execute(session, "SELECT a.id FROM t a, t b")).cursor()) {
            cursor.fetchBatch();
            session.cancel();

            assertThatThrownBy(() -> {
                        for (int index = 0; index < 10; index++) {
                            cursor.fetchBatch();
                        }
                    })
                    .hasFieldOrPropertyWithValue("code", ErrorCode.QUERY_CANCELED);
        }
    }

    @Test
    void countsSavepointsAsQueryMemory() {
        QueryMemory heap = new QueryMemory("heap", 512 << 10);
        SqlSession session = openSession(heap);
        execute(session, "BEGIN");

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 9000; index++) {
                        execute(session, "SAVEPOINT attempt");
                    }
                })
                .hasMessageContaining("MiB of heap");

        execute(session, "ROLLBACK TO attempt");
        execute(session, "ROLLBACK");
        assertThat(heap.getUsedBytes()).isZero();
        assertThat(findOutcome(session, "SET search_path = 'public%s'".formatted("x".repeat(5000))))
                .isNotEqualTo("ok");
    }

    @Test
    void invitesNoRetryOfAStatementWhoseOwnTransactionHoldsTheMemory() {
        runScript(
                backend.openSession(),
                "CREATE TABLE notes AS SELECT repeat(md5(id::text), 100) AS note FROM generate_series(1, 3400) id");
        QueryMemory heap = new QueryMemory("heap", 96 << 20);
        SqlSession session = openSession(heap);
        runScript(session, "BEGIN; CREATE TABLE copied AS TABLE notes" + "; INSERT INTO copied TABLE notes".repeat(2));

        try (QueryMemory.Reservation pages = session.getWaiter().openHeapReservation()) {
            assertThatThrownBy(() -> pages.resize(47 << 20)).hasMessageContaining("narrow it");
        }
    }

    private SqlSession openSession(QueryMemory heap) {
        QueryResources shared = QueryResources.PROCESS;
        return new SqlSession(
                backend, EmbeddedBackend.USER_NAME, new QueryResources(heap, shared.nativeMemory(), shared.cpu()));
    }

    private static StatementResult execute(SqlSession session, String statement) {
        return session.execute(SqlParser.parse(statement).getFirst(), List.of());
    }
}
