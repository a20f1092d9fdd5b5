package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.testing.KnownBug;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class ConcurrentCreateTest {
    private static final int OTHER_CREATE_COUNT = 8;

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    /** Another session's CREATE commits just before each attempt, as when all of them were sent at once. */
    @Test
    @KnownBug(id = "R19", failure = "the catalogs that one CREATE has planned")
    void plansACreateAtMostTwice() {
        SqlSession other = backend.openSession();
        runScript(other, "CREATE TABLE t (id int)");
        AtomicInteger attemptCount = new AtomicInteger();
        Backend contended = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            if (method.getName().equals("commitCatalog") && attemptCount.incrementAndGet() <= OTHER_CREATE_COUNT) {
                runScript(
                        other,
                        "CREATE MATERIALIZED VIEW other_%1$d AS SELECT id + %1$d FROM t".formatted(attemptCount.get()));
            }
            return method.invoke(backend, arguments);
        });

        runScript(
                new SqlSession(contended, EmbeddedBackend.USER_NAME),
                "CREATE MATERIALIZED VIEW added AS SELECT max(id) FROM t");

        assertThat(attemptCount.get()).as("the commit attempts").isPositive();
        assertThat(attemptCount.get())
                .as("the catalogs that one CREATE has planned")
                .isLessThanOrEqualTo(2);
    }
}
