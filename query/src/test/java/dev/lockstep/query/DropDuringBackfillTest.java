package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DropDuringBackfillTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(1);

    @ParameterizedTest
    @CsvSource({
        "DROP MATERIALIZED VIEW total, 42P01",
        "DROP TABLE t CASCADE, 42P01",
        "DROP MATERIALIZED VIEW total; CREATE MATERIALIZED VIEW total AS TABLE t, 42P01",
        "CREATE TABLE other (id int), ok"
    })
    void failsTheCreationOfADroppedView(String concurrentScript, String expectedOutcome) {
        runScript(backend.openSession(), "CREATE TABLE t (id int)");
        Backend intercepted = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            Object result = method.invoke(backend, arguments);
            if (method.getName().equals("commitCatalog")) {
                runScript(backend.openSession(), concurrentScript);
            }
            return result;
        });
        SqlSession session = new SqlSession(intercepted, EmbeddedBackend.USER_NAME);
        assertThat(findOutcome(session, "CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM t"))
                .isEqualTo(expectedOutcome);
    }
}
