package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.ErrorCode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class BoundedReadDuringBackfillTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private int waitCount;

    @Test
    void refusesABackfillingViewWithoutWaiting() {
        runScript(
                backend.openSession(),
                "CREATE TABLE t (id int); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t");
        Backend backfilling = Reflection.newProxy(Backend.class, (_, method, arguments) -> switch (method.getName()) {
            case "areViewsActive" -> CompletableFuture.completedFuture(false);
            case "awaitCatalogVersion", "awaitView" -> {
                waitCount++;
                yield new CompletableFuture<>();
            }
            default -> method.invoke(backend, arguments);
        });
        SqlSession session = new SqlSession(backfilling, EmbeddedBackend.USER_NAME);
        runScript(session, "SET min_timestamp = 0; SET max_staleness = '200ms'");

        assertThat(findOutcome(session, "TABLE total")).isEqualTo(ErrorCode.STALENESS_EXCEEDED.getSqlState());

        assertThat(waitCount)
                .as("the waits of the bounded read for the backfill")
                .isZero();
    }
}
