package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.DataType;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The statements of an open block, while other sessions commit DDL. */
final class PendingCatalogTest {
    private static final String RELOAD =
            "DROP TABLE rates CASCADE; CREATE TABLE rates (id integer PRIMARY KEY, rate integer)";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession block = backend.openSession();
    private final SqlSession other = backend.openSession();

    @BeforeEach
    void createSchema() {
        runScript(other, """
                CREATE TABLE rates (id integer PRIMARY KEY, rate integer);
                INSERT INTO rates VALUES (1, 10);
                CREATE VIEW visible AS SELECT * FROM rates;
                CREATE VIEW parameters AS SELECT 1 AS factor;
                CREATE VIEW scratch AS SELECT 1;
                CREATE USER clerk;
                GRANT READ, WRITE ON rates TO clerk;
                GRANT READ ON visible TO clerk;
                GRANT ADMIN ON scratch TO clerk""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM draft",
                "SUBSCRIBE draft",
                "COPY (SUBSCRIBE draft) TO STDOUT",
                "DECLARE feed CURSOR FOR SUBSCRIBE draft",
                "EXPLAIN MATERIALIZED VIEW draft",
                "EXPLAIN SELECT * FROM draft"
            })
    void refusesToReadARelationWhoseIdAnotherSessionHasTaken(String statement) {
        runScript(block, "BEGIN; CREATE MATERIALIZED VIEW draft AS SELECT id FROM rates");
        runScript(other, "CREATE MATERIALIZED VIEW secret AS SELECT rate FROM rates");

        assertThatThrownBy(() -> block.execute(SqlParser.parse(statement).getFirst(), List.of()))
                .hasMessageContaining("own uncommitted changes to \"draft\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SUBSCRIBE %s", "COPY (SUBSCRIBE %s) TO STDOUT", "DECLARE feed CURSOR FOR SUBSCRIBE %s"})
    void refusesAFeedThatWouldOmitTheOwnWrites(String template) {
        runScript(other, "CREATE TABLE notes (id int); CREATE MATERIALIZED VIEW all_notes AS TABLE notes");
        runScript(other, "CREATE MATERIALIZED VIEW all_rates AS TABLE rates");
        runScript(other, "CREATE MATERIALIZED VIEW rate_count AS SELECT count(*) FROM all_rates");
        runScript(block, "BEGIN; DELETE FROM rates");

        assertThat(block.execute(
                        SqlParser.parse(template.formatted("all_notes")).getFirst(), List.of()))
                .isInstanceOf(StatementResult.Protocol.class);
        assertThatThrownBy(() -> block.execute(
                        SqlParser.parse(template.formatted("all_notes, rate_count"))
                                .getFirst(),
                        List.of()))
                .hasMessageContaining("own uncommitted changes to \"rates\"");
    }

    @Test
    void writesANewTableAsEmptyWhateverAnotherSessionHasCommittedUnderItsId() {
        runScript(block, "BEGIN; " + RELOAD);
        runScript(other, RELOAD + "; INSERT INTO rates VALUES (1, 11), (2, 12)");

        assertThat(block.executeScript("INSERT INTO rates VALUES (1, 20); DELETE FROM rates WHERE id = 2", _ -> {}))
                .containsExactly(1L, 0L);
        assertThat(findOutcome(block, "COMMIT")).isEqualTo("40001");
    }

    @Test
    void checksTheRowsOfATableThatItsDefinitionAdoptsAtTheCommit() {
        String creation = "CREATE TABLE IF NOT EXISTS limits (id integer PRIMARY KEY); INSERT INTO limits VALUES (1)";
        runScript(block, "BEGIN; " + creation);
        runScript(other, creation);

        assertThat(findOutcome(block, "COMMIT")).isEqualTo("40001");
    }

    @Test
    void assignsNoIdOfATableThatWasWrittenAfterDdlWithoutEffect() {
        runScript(block, "BEGIN; DROP TABLE IF EXISTS missing");
        runScript(other, "CREATE TABLE first (id integer PRIMARY KEY)");

        runScript(block, "INSERT INTO first VALUES (1); CREATE TABLE second (id integer PRIMARY KEY); COMMIT");

        assertThat(runScript(other, "SELECT count(*) FROM first; SELECT count(*) FROM second"))
                .containsExactly("1", "0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP TABLE IF EXISTS missing | REVOKE READ ON rates FROM clerk | UPDATE rates SET rate = 0 WHERE rate > 5 | 42501
            DROP VIEW scratch            | REVOKE READ ON rates FROM clerk | UPDATE rates SET rate = 0 WHERE rate > 5 | 42501
            DROP VIEW scratch            | DROP USER clerk                 | DELETE FROM rates                        | 42501
            DROP TABLE IF EXISTS missing | DROP VIEW visible               | SELECT * FROM visible                    | 42P01
            DROP VIEW scratch            | DROP VIEW visible               | SELECT * FROM visible                    | 40001
            DROP VIEW scratch; UPDATE rates SET rate = rate + 1 | REVOKE READ ON rates FROM clerk | COMMIT            | 42501
            UPDATE rates SET rate = 1 / rate | REVOKE READ ON rates FROM clerk | UPDATE rates SET rate = 0            | 42501
            DROP VIEW scratch            | CREATE TABLE unrelated (id int) | SELECT * FROM visible; COMMIT            | ok
            """)
    void authorizesEachStatementByTheNewestCatalog(
            String start, String concurrentScript, String script, String expectedOutcome) {
        SqlSession clerk = new SqlSession(backend, "clerk");
        runScript(clerk, "BEGIN; " + start);
        runScript(other, concurrentScript);

        assertThat(findOutcome(clerk, script)).isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO heartbeats VALUES (1)                       | ok
            INSERT INTO rates VALUES (2, 0) ON CONFLICT DO NOTHING  | 40001
            """)
    void keepsASlowCheckOfWritesWhoseTablesHaveNotChanged(String concurrentScript, String expectedOutcome) {
        runScript(other, "CREATE TABLE heartbeats (id integer)");

        assertThat(commitWithSlowCheck("INSERT INTO rates VALUES (2, 20)", concurrentScript))
                .isEqualTo(expectedOutcome);
        assertThat(runScript(other, "SELECT count(*) FROM pg_views WHERE viewname = 'scratch'"))
                .containsExactly(expectedOutcome.equals("ok") ? "0" : "1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO rates VALUES (2, 20)  | UPDATE rates SET rate = rate + 1 WHERE id = 1            | ok
            INSERT INTO rates VALUES (2, 20)  | DELETE FROM rates; INSERT INTO rates VALUES (3, 0)       | ok
            INSERT INTO rates VALUES (2, 20)  | DELETE FROM rates; INSERT INTO rates VALUES (2, 0)       | 40001
            DELETE FROM rates WHERE id = 1    | DELETE FROM rates WHERE id = 1                           | 40001
            DELETE FROM rates WHERE rate > 50 | UPDATE rates SET rate = rate + 1                         | ok
            DELETE FROM rates WHERE rate > 50 | UPDATE rates SET rate = 60                               | 40001
            DELETE FROM rates WHERE rate > 50 | INSERT INTO rates VALUES (3, 60) ON CONFLICT DO NOTHING  | 40001
            DELETE FROM rates WHERE rate < 50 | UPDATE rates SET rate = 60                               | 40001
            INSERT INTO rates VALUES (2, 20)  | INSERT INTO rates SELECT id, 0 FROM generate_series(2, 80000) id ON CONFLICT DO NOTHING | 40001
            """)
    void keepsASlowCheckOfWritesWhileOtherKeysOfItsTableChange(
            String write, String concurrentScript, String expectedOutcome) {
        assertThat(commitWithSlowCheck(write, concurrentScript))
                .as("the outcome of the slow commit")
                .isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource({"'USD ', ok", "'EUR ', 40001"})
    void keepsASlowCheckOfABpcharKeyUnlessAPaddingOfItAppears(String code, String expectedOutcome) {
        runScript(other, "CREATE TABLE codes (code varchar PRIMARY KEY)");
        SqlSession session = openSlowSession("INSERT INTO codes VALUES ('%s') ON CONFLICT DO NOTHING".formatted(code));
        runScript(session, "BEGIN; DROP VIEW scratch");

        session.execute(
                SqlParser.parse("DELETE FROM codes WHERE code = $1").getFirst(),
                List.of(new Literal("EUR", DataType.PADDED_TEXT)));

        assertThat(findOutcome(session, "COMMIT")).isEqualTo(expectedOutcome);
    }

    @Test
    @KnownBug(id = "H23", failure = "(?s).*the outcome of the slow commit.*40001.*")
    void keepsASlowCheckOfWritesWhileManyOtherKeysChange() {
        runScript(other, "INSERT INTO rates SELECT id, 0 FROM generate_series(3, 80000) id");

        assertThat(commitWithSlowCheck("INSERT INTO rates VALUES (2, 20)", "UPDATE rates SET rate = rate + 1"))
                .as("the outcome of the slow commit")
                .isEqualTo("ok");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO events VALUES (1, 0)                                  | ok
            INSERT INTO events SELECT 1, id FROM generate_series(1, 80000) id | ok
            UPDATE events SET amount = amount + 1 WHERE id = 3                | ok
            DELETE FROM events WHERE id = 3; INSERT INTO events VALUES (3, 0) | ok
            INSERT INTO events VALUES (2, 0)                                  | 40001
            INSERT INTO events SELECT 80002 - id, 0 FROM generate_series(1, 80000) id | 40001
            UPDATE events SET id = 2 WHERE id = 3                             | 40001
            UPDATE events SET id = 4 WHERE id = 2                             | 40001
            DELETE FROM events WHERE id = 2                                   | 40001
            TRUNCATE events                                                   | 40001
            """)
    void keepsASlowCheckOfWritesWhileOtherRowsOfAKeylessTableChange(String concurrentScript, String expectedOutcome) {
        runScript(other, "CREATE TABLE events (id integer, amount integer); INSERT INTO events VALUES (2, 0)");
        runScript(other, "INSERT INTO events VALUES (3, 0)");

        assertThat(commitWithSlowCheck("DELETE FROM events WHERE id = 2", concurrentScript))
                .as("the outcome of the slow commit")
                .isEqualTo(expectedOutcome);
    }

    @Test
    void checksAnAddedColumnThatHasTheIndexOfAnUndoneOne() {
        SqlSession block = backend.openSession();
        for (String statement : List.of(
                "BEGIN",
                "SAVEPOINT attempt",
                "ALTER TABLE rates ADD branch int DEFAULT 5",
                "ALTER TABLE rates ALTER branch SET NOT NULL",
                "ROLLBACK TO attempt")) {
            block.execute(SqlParser.parse(statement).getFirst(), List.of());
        }

        assertThat(findOutcome(block, "ALTER TABLE rates ADD branch int NOT NULL; COMMIT"))
                .isEqualTo("23502");
    }

    private String commitWithSlowCheck(String write, String concurrentScript) {
        return findOutcome(openSlowSession(concurrentScript), "DROP VIEW scratch; " + write);
    }

    /** Each full check's first read takes so long that the pause of input expires, and another session writes. */
    private SqlSession openSlowSession(String concurrentScript) {
        AtomicBoolean isPaused = new AtomicBoolean();
        Backend slow = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            Object result = method.invoke(backend, arguments);
            if (method.getName().equals("pauseInput")) {
                isPaused.set(true);
            } else if (method.getName().equals("openScan")
                    && ((ReadRequest) arguments[1]).changedAfter() == 0
                    && isPaused.getAndSet(false)) {
                RowScan.Result pages = ((RowScan) result).fetchPages().join();
                runScript(other, concurrentScript);
                return (RowScan) () -> CompletableFuture.completedFuture(pages);
            } else if (method.getName().equals("openScan")
                    && arguments[1] instanceof ReadRequest request
                    && request.changedAfter() == request.timestamp()) {
                // A replica that has reached only the request's timestamp knows no later change.
                return (RowScan) () -> CompletableFuture.completedFuture(new RowScan.Result(List.of(), true));
            }
            return result;
        });
        return new SqlSession(slow, EmbeddedBackend.USER_NAME);
    }

    @Test
    void endsALoginByAChangeOfItsPasswordOnlyOnceThatIsCommitted() {
        runScript(other, "ALTER USER clerk PASSWORD 'old'");
        Catalog catalog = backend.getCachedCatalog();
        SqlSession clerk = new SqlSession(
                backend,
                new Login(
                        "clerk", catalog.getVersion(), catalog.findUser("clerk").verifier()));

        assertThat(findOutcome(
                        clerk, "BEGIN; ALTER USER clerk PASSWORD 'new'; DROP VIEW scratch; DELETE FROM rates; COMMIT"))
                .isEqualTo("ok");
        assertThat(findOutcome(clerk, "SELECT 1")).isEqualTo("42501");
    }

    @Test
    void readsOneDefinitionOfAViewOfConstants() {
        runScript(block, "BEGIN; SELECT * FROM parameters");
        runScript(other, "CREATE OR REPLACE VIEW parameters AS SELECT 2 AS factor");

        assertThat(runScript(block, "SELECT factor FROM parameters; SELECT factor FROM parameters, rates; COMMIT"))
                .containsExactly("1", "1");
        assertThat(runScript(block, "SELECT factor FROM parameters")).containsExactly("2");
    }

    @Test
    void refusesASecondDefinitionOfAViewAfterOwnDdl() {
        runScript(block, "BEGIN; SELECT factor FROM parameters, rates");
        runScript(other, "CREATE OR REPLACE VIEW parameters AS SELECT 2 AS factor");

        assertThat(findOutcome(block, "DROP VIEW scratch; SELECT factor FROM parameters, rates"))
                .isEqualTo("40001");
    }

    @Test
    void reportsARecreatedTableAsAConflictAfterDdlWithoutEffect() {
        runScript(block, "BEGIN; CREATE TABLE IF NOT EXISTS rates (id integer); INSERT INTO rates VALUES (2, 20)");
        runScript(other, RELOAD);

        assertThat(findOutcome(block, "COMMIT")).isEqualTo("40001");
    }
}
