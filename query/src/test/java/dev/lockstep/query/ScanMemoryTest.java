package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heap that a scan retains between its pages, as the reconstruction of a view does, belongs to its query. */
class ScanMemoryTest {
    private static final long USER_LIMIT_BYTES = 32 << 20;
    private static final long RETAINED_BYTES = 12 << 20;

    private final EmbeddedBackend backend = new EmbeddedBackend(1);
    private final QueryResources resources = QueryResources.create(USER_LIMIT_BYTES, 64 << 20, 4);
    private final Backend retainingBackend = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
        Object result = method.invoke(backend, arguments);
        if (!(result instanceof RowScan scan)) {
            return result;
        }
        AtomicBoolean isStarted = new AtomicBoolean();
        return (RowScan) () -> isStarted.getAndSet(true)
                ? scan.fetchPages()
                : CompletableFuture.completedFuture(new RowScan.Result(List.of(), false, RETAINED_BYTES));
    });

    ScanMemoryTest() {
        runScript(EmbeddedBackend.USER_NAME, """
                CREATE TABLE accounts (id bigint PRIMARY KEY); CREATE VIEW ids AS SELECT id FROM accounts;
                CREATE USER analyst PASSWORD 'secret'; GRANT READ ON ids TO analyst""");
    }

    @AfterEach
    void checkThatMemoryIsReleased() {
        backend.close();
        assertThat(resources.heap().getUsedBytes()).isZero();
    }

    /** The analyst may not read the table, so its scan is wrapped to redact errors. */
    @ParameterizedTest
    @ValueSource(strings = {EmbeddedBackend.USER_NAME, "analyst"})
    void refusesAScanThatRetainsMoreThanItsUserHasLeft(String userName) {
        try (QueryMemory.Reservation otherQueries = resources.heap().openReservation(userName)) {
            otherQueries.resize(USER_LIMIT_BYTES - RETAINED_BYTES / 2);

            assertThatThrownBy(() -> runScript(userName, "TABLE ids"))
                    .isInstanceOfSatisfying(
                            LockstepException.class,
                            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED));
        }
    }

    @Test
    void releasesTheMemoryOfEachScanAtItsEnd() {
        runScript(EmbeddedBackend.USER_NAME, "CREATE TABLE loans (id bigint); CREATE TABLE cards (id bigint)");

        assertThatNoException()
                .isThrownBy(() ->
                        runScript(EmbeddedBackend.USER_NAME, "TABLE accounts UNION TABLE loans UNION TABLE cards"));
    }

    private void runScript(String userName, String script) {
        new SqlSession(retainingBackend, userName, resources)
                .executeScript(script, rows -> rows.cursor().fetchBatch());
    }
}
