package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
                            session, "INSERT INTO notes VALUES (repeat('x', 10000) || %d, NULL)".formatted(index)))
                    .isEqualTo("23502");
        }

        session.execute(SqlParser.parse("INSERT INTO notes VALUES ('', 1)").getFirst(), List.of());

        assertThat(resources.heap().getUsedBytes()).isLessThan(50_000);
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE notes SET body = md5(repeat(body, 100000))",
                "DELETE FROM notes WHERE md5(repeat(body, 100000)) = body"
            })
    void refusesAnExpensiveStatementWhoseRowsArriveAfterItsCheck(String statement) {
        SqlSession session = openSessionWithConcurrentInsert(1000);

        assertThatThrownBy(() -> runScript(session, statement)).hasMessageContaining("max_write_work=");
    }

    @Test
    void commitsACheapStatementWhoseRowsArriveAfterItsCheck() {
        runScript(backend.openSession(), "CREATE TABLE copies (id integer)");
        SqlSession session = openSessionWithConcurrentInsert(5000);

        assertThat(session.executeScript(
                        "INSERT INTO copies SELECT * FROM generate_series(1, 20000); UPDATE notes SET body = body || 'x'",
                        _ -> {}))
                .containsExactly(20000L, 5000L);
        assertThat(runScript(session, "SELECT count(*) FROM copies; SELECT DISTINCT length(body) FROM notes"))
                .containsExactly("20000", "33");
    }

    @Test
    void refusesManyScansOfALargeTableWhateverTheyMatch() {
        String scans = "DELETE FROM notes WHERE body = '';".repeat(3000);
        SqlSession session = openSessionWithConcurrentInsert(60_000);

        assertThatThrownBy(() -> runScript(session, scans)).hasMessageContaining("3000 statements that each scan");
        assertThat(findOutcome(session, "TRUNCATE notes; " + scans)).isEqualTo("ok");
    }

    @Test
    void commitsGuardedUpdatesOfLongLiteralsBeyondTheMemoryForPredictions() {
        SqlSession session =
                new SqlSession(backend, EmbeddedBackend.USER_NAME, QueryResources.create(8 << 20, 64 << 20, 4));
        runScript(session, "INSERT INTO notes SELECT '', id FROM generate_series(1, 300) id");
        for (int id = 1; id <= 300; id++) {
            String update =
                    "UPDATE notes SET body = '%s' WHERE id = %d AND body = ''".formatted(id + "x".repeat(40_000), id);
            session.execute(SqlParser.parse(update).getFirst(), List.of());
        }
        session.sync();

        assertThat(runScript(session, "SELECT count(*) FROM notes WHERE body > ''"))
                .containsExactly("300");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesALongLiteralForManyRows(boolean namesKeys) {
        SqlSession session = backend.openSession();
        runScript(session, "INSERT INTO notes SELECT '', id FROM generate_series(1, 2000) id");
        String keys = IntStream.rangeClosed(1, 2000).mapToObj(Integer::toString).collect(Collectors.joining(","));
        String condition = namesKeys ? "id IN (%s) AND body = ''".formatted(keys) : "body = ''";

        assertThatThrownBy(() -> runScript(session, "UPDATE notes SET body = repeat('x', 1000000) WHERE " + condition))
                .hasMessageContaining("max_write_work=");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            repeat(body, repetitions);                                         100000;  54000
            repeat(body, 100000 / (100001 - repetitions));                     100000;  54000
            lpad(body, repetitions);                                           4000000; 54000
            CASE WHEN repetitions > 1 THEN repeat(body, 100000) ELSE body END; 2;       54000
            CASE WHEN repetitions < 9 THEN repeat(body, repetitions) END;      100000;  ok
            repeat(body, repetitions);                                         50;      ok
            """)
    void metersAgainAStatementThatAConcurrentNumberMakesExpensive(
            String value, int repetitions, String expectedOutcome) {
        runScript(backend.openSession(), """
                CREATE TABLE jobs (body text, repetitions integer);
                INSERT INTO jobs SELECT md5(id::text), 1 FROM generate_series(1, 100) id""");
        SqlSession session = InterceptedSessions.openSession(
                backend, _ -> runScript(backend.openSession(), "UPDATE jobs SET repetitions = " + repetitions));

        assertThat(findOutcome(session, "UPDATE jobs SET body = md5(%s)".formatted(value)))
                .as("the outcome of the expensive update")
                .isEqualTo(expectedOutcome);
    }

    /** The status keeps its length. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            body = md5(repeat(body, trim(status)::integer))                                        | 54000
            body = md5(repeat(body, 100000)) WHERE lower(status) = '100000'                        | 54000
            body = CASE WHEN lower(status) = '100000' THEN md5(repeat(body, 100000)) END           | 54000
            body = CASE WHEN lower(status) = '000001' THEN body ELSE md5(repeat(body, 100000)) END | 54000
            body = upper(body); UPDATE jobs SET body = md5(repeat(body, 100000)) WHERE lower(status) = '100000' | 54000
            body = upper(body) WHERE lower(status) = '100000'                                      | ok
            body = repeat('-', length(body) * length(status))                                      | ok
            """)
    void metersAgainAStatementThatAConcurrentTextMakesExpensive(String clauses, String expectedOutcome) {
        SqlSession session = openSessionWithConcurrentStatus("000001", "100000");

        assertThat(findOutcome(session, "UPDATE jobs SET " + clauses))
                .as("the outcome of the expensive update")
                .isEqualTo(expectedOutcome);
    }

    @Test
    @KnownBug(id = "H18", failure = "(?s).*the outcome of the expensive update.*")
    void refusesAStatementThatAConcurrentPatternMakesExpensive() {
        SqlSession session = openSessionWithConcurrentStatus("z(.{0,001}){0,1}z", ".(.{0,200}){0,9}z");
        String update = "UPDATE jobs SET body = body WHERE repeat(body, 20) ~ status";

        String racingOutcome = findOutcome(session, update);

        assertThat(findOutcome(backend.openSession(), update)).isEqualTo("54000");
        assertThat(racingOutcome).as("the outcome of the expensive update").isEqualTo("54000");
    }

    /** Returns a session whose first commit is preceded by another session's change of all statuses. */
    private SqlSession openSessionWithConcurrentStatus(String oldStatus, String newStatus) {
        runScript(backend.openSession(), """
                CREATE TABLE jobs (body text, status text);
                INSERT INTO jobs SELECT md5(id::text), '%s' FROM generate_series(1, 100) id""".formatted(oldStatus));
        return InterceptedSessions.openSession(
                backend, _ -> runScript(backend.openSession(), "UPDATE jobs SET status = '%s'".formatted(newStatus)));
    }

    /** Returns a session whose first commit is preceded by another session's insert. */
    private SqlSession openSessionWithConcurrentInsert(int rowCount) {
        return InterceptedSessions.openSession(
                backend,
                _ -> runScript(
                        backend.openSession(),
                        "INSERT INTO notes SELECT md5('note'), id FROM generate_series(1, %d) id ON CONFLICT DO NOTHING"
                                .formatted(rowCount)));
    }
}
