package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.sql.parser.SqlParser;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The memory and the work of write statements. */
final class WriteLimitsTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    @BeforeEach
    void createTable() {
        runScript(backend.openSession(), "CREATE TABLE notes (body text, id integer PRIMARY KEY)");
    }

    @Test
    void freesTheValuesOfAnInsertThatFailsInItsFirstRow() {
        QueryResources resources = QueryResources.create(32 << 20, 64 << 20, 4);
        SqlSession session = new SqlSession(backend, EmbeddedBackend.USER_NAME, resources);
        for (int index = 0; index < 20; index++) {
            assertThat(findOutcome(
                            session, "INSERT INTO notes VALUES (repeat('x', 200000) || %d, NULL)".formatted(index)))
                    .isEqualTo("23502");
        }

        session.execute(SqlParser.parse("INSERT INTO notes VALUES ('', 1)").getFirst(), List.of());

        assertThat(resources.heap().getUsedBytes()).isLessThan(1 << 20);
    }

    @Test
    void countsTheComputedValuesOfEachAwaitedStatementOnce() {
        Backend limited = Reflection.newProxy(
                Backend.class,
                (_, method, arguments) -> method.getName().equals("getWriteHeadroomBytes")
                        ? (Object) 100_000L
                        : method.invoke(backend, arguments));
        SqlSession session = new SqlSession(limited, EmbeddedBackend.USER_NAME);
        runScript(session, "INSERT INTO notes VALUES (repeat('x', 1000), 1)");
        runScript(session, "BEGIN");

        for (int index = 0; index < 30; index++) {
            runScript(session, "UPDATE notes SET body = body || 'x'");
        }

        assertThat(runScript(session, "COMMIT; SELECT length(body) FROM notes")).containsExactly("1030");
    }
}
