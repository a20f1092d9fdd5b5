package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables and columns that the workers open for a prepared plan, before its transaction commits. */
@Timeout(120)
final class PreparedTableTest {
    private static final String REPLACE = "CREATE OR REPLACE MATERIALIZED VIEW total AS SELECT sum(-id) FROM t";

    @AutoClose
    private final OffloadingEngine engine = new OffloadingEngine();

    private final EmbeddedBackend backend = engine.backend;
    private final SqlSession other = backend.openSession();

    @BeforeEach
    void createView() {
        runScript(other, "CREATE TABLE t (id int); CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM t");
    }

    @Test
    void givesNoPreparedIdToAnotherTable() {
        String settings = "CREATE TABLE IF NOT EXISTS settings (id int PRIMARY KEY, value int)";
        SqlSession session = openSession(() -> runScript(other, settings));
        int preparedId = backend.getCachedCatalog().getNextId();

        runScript(session, settings + "; CREATE TABLE events (id int, value int); " + REPLACE);

        assertThat(backend.getCachedCatalog().findRelation(preparedId)).isNull();
        assertThat(runScript(other, "INSERT INTO events VALUES (1, 1), (1, 2); COMMIT; SELECT count(*) FROM events"))
                .containsExactly("2");
    }

    /** Release 0.2.0 could log such a catalog. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id int PRIMARY KEY, value int           | id int, value text                        | false
            id int PRIMARY KEY, value int           | id int, value text                        | true
            id int, value int                       | id int PRIMARY KEY, value text            | false
            id int, value int                       | id int PRIMARY KEY, value text            | true
            id int PRIMARY KEY                      | id int PRIMARY KEY, value text            | false
            id int                                  | id int, value text                        | true
            id int PRIMARY KEY, value int, more int | id int PRIMARY KEY, value text            | false
            id int PRIMARY KEY, value int           | id int, value text, PRIMARY KEY (id, value) | true
            """)
    void replaysTheRedefinitionOfAPreparedTable(String preparedColumns, String columns, boolean isRestored) {
        Catalog before = backend.getCachedCatalog();
        var create =
                SqlParser.parse("CREATE TABLE events (%s)".formatted(columns)).getFirst();
        CatalogTable events = ((Statement.ChangeCatalog)
                        Binder.bind(before, create, List.of()).statement())
                .catalog()
                .getTable("events");
        SqlSession session = openSession(() -> {
            if (isRestored) {
                engine.restoreShards(2);
            }
            Catalog prepared = backend.getCachedCatalog();
            Catalog next =
                    prepared.buildNextVersion().putRelation(events).build().withPreparedPlan(null);
            assertThat(PlanPreparation.isValidSuccessor(prepared, next)).isFalse();
            backend.runStep(1, List.of(), next);
            throw new IllegalStateException("redefined");
        });
        assertThatThrownBy(
                        () -> runScript(session, "CREATE TABLE settings (%s); %s".formatted(preparedColumns, REPLACE)))
                .hasMessage("redefined");

        runScript(other, "INSERT INTO events VALUES (1, 'a text that needs a handle'), (2, 'b')");
        engine.restoreShards(2);

        assertThat(runScript(other, "TABLE events ORDER BY id")).containsExactly("1|a text that needs a handle", "2|b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD a int, ADD c int", "ADD a int, ADD c text", "ADD b text, ADD a int, ADD c int"})
    void reusesTheReservedColumnsOfACanceledTransaction(String actions) {
        SqlSession canceled = openSession(() -> {
            throw new LockstepException(ErrorCode.QUERY_CANCELED, "canceled");
        });
        assertThat(findOutcome(canceled, "ALTER TABLE t ADD a int, ADD b boolean; " + REPLACE))
                .isNotEqualTo("ok");

        runScript(other, "ALTER TABLE t %s; %s WHERE a IS NULL AND c IS NULL".formatted(actions, REPLACE));

        assertThat(backend.getCachedCatalog().getTable("t").columns()).hasSizeLessThanOrEqualTo(6);
    }

    /** Opens a session that runs {@code action} once its first prepared plan is committed. */
    private SqlSession openSession(Runnable action) {
        AtomicBoolean hasRun = new AtomicBoolean();
        Backend proxy = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            Object result = method.invoke(backend, arguments);
            if (method.getName().equals("commitCatalog") && !hasRun.getAndSet(true)) {
                action.run();
            }
            return result;
        });
        return new SqlSession(proxy, EmbeddedBackend.USER_NAME);
    }
}
