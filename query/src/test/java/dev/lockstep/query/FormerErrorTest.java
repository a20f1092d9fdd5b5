package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Reads of a timestamp before a view's move, which evaluate the view's query. */
final class FormerErrorTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession writer = backend.openSession();
    private final List<Expression> scanFilters = new ArrayList<>();

    @Test
    void reportsAnErrorOutsideTheFilterIfTheFormerPoolCannotTell() {
        runScript(writer, """
                CREATE TABLE rates (id integer PRIMARY KEY, divisor integer);
                CREATE MATERIALIZED VIEW ratios AS SELECT id, 100 / divisor AS ratio FROM rates""");
        runScript(writer, "INSERT INTO rates VALUES (1, 10), (2, 5)");
        assertThat(readFirstRatio(true)).isEqualTo("ok");

        runScript(writer, "UPDATE rates SET divisor = 0 WHERE id = 2");

        assertThat(readFirstRatio(false)).isEqualTo("ok");
        assertThat(readFirstRatio(true)).isEqualTo("22012");
    }

    /** Only the whole view is subject to the limits of a query. */
    @Test
    @KnownBug(id = "R1521", failure = "the filters of the scans")
    void filtersTheScansOfAViewWithoutFailingExpressions() {
        runScript(writer, """
                CREATE TABLE rates (id integer PRIMARY KEY, divisor integer);
                CREATE MATERIALIZED VIEW ratios AS SELECT id, divisor AS ratio FROM rates""");
        runScript(writer, "INSERT INTO rates VALUES (1, 10), (2, 5)");
        assertThat(readFirstRatio(false)).isEqualTo("ok");
        assertThat(scanFilters).isNotEmpty().doesNotContain(Expressions.TRUE);

        assertThat(readFirstRatio(true)).isEqualTo("ok");

        assertThat(scanFilters).as("the filters of the scans").doesNotContain(Expressions.TRUE);
    }

    private String readFirstRatio(boolean mayHaveFormerError) {
        Backend moved = Reflection.newProxy(Backend.class, (_, method, arguments) -> switch (method.getName()) {
            case "acquireSnapshot" ->
                backend.acquireSnapshot((ReadOptions) arguments[0])
                        .thenApply(snapshot -> new Snapshot(snapshot.timestamp(), snapshot.catalog(), true));
            case "hasFreedRows" -> CompletableFuture.completedFuture(true);
            case "mayHaveFormerError" -> CompletableFuture.completedFuture(mayHaveFormerError);
            case "openScan" -> {
                scanFilters.add(((ReadRequest) arguments[1]).filter());
                yield method.invoke(backend, arguments);
            }
            default -> method.invoke(backend, arguments);
        });
        return findOutcome(
                new SqlSession(moved, EmbeddedBackend.USER_NAME),
                "SELECT ratio FROM ratios WHERE id = 1 AS OF " + writer.getSeenTimestamp());
    }
}
