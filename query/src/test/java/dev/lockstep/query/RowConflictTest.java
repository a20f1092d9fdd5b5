package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A block that has queries fails where PostgreSQL's row locks would have changed its outcome. */
final class RowConflictTest {
    private static final String QUERY = "SELECT sum(amount) FROM postings";
    private static final String INCREMENT = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(3);

    private final SqlSession block = backend.openSession();
    private final SqlSession other = backend.openSession();

    @BeforeEach
    void createTables() {
        runScript(other, """
                CREATE TABLE accounts (id integer PRIMARY KEY, balance numeric(4), state text);
                CREATE TABLE postings (amount integer);
                CREATE TABLE payments (id integer, state text, attempts integer);
                INSERT INTO accounts VALUES (1, 100, 'open for business'), (2, 100, 'closed');
                INSERT INTO payments VALUES (1, 'pending', 0)""");
    }

    /** In the scripts, ? stands for a query and + for an increment of the first account. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            +; ?                                                     | +                                             | 40001
            +; ?; CREATE TABLE audit (id integer)                    | +                                             | 40001
            +; ?; CREATE TABLE audit (id integer)                    | DELETE FROM accounts WHERE id = 2             | ok
            +; ?                                                     | UPDATE accounts SET state = 'x' WHERE id = 1  | 40001
            +; ?                                                     | UPDATE accounts SET state = 'x' WHERE id = 2  | ok
            UPDATE accounts SET balance = 0 WHERE state <> 'closed'; ?; +; ? | UPDATE accounts SET state = 'x' WHERE id = 1 | 40001
            UPDATE accounts SET balance = 0 WHERE state <> 'closed'; ?; +; ? | UPDATE accounts SET balance = 1 WHERE id = 2 | ok
            +                                                        | +                                             | ok
            ?; +                                                     | +                                             | ok
            ?; +; SELECT now()                                       | +                                             | ok
            ?; UPDATE accounts SET balance = balance - 5 WHERE balance >= 5 | +                                      | ok
            ?; INSERT INTO accounts VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance | + | ok
            ?; UPDATE accounts SET state = 'x' WHERE id = 1          | +                                             | ok
            ?; UPDATE accounts SET balance = 90 WHERE id = 1         | +                                             | 40001
            ?; DELETE FROM accounts WHERE id = 1                     | +                                             | 40001
            UPDATE accounts SET balance = 90 WHERE id = 1            | +                                             | ok
            ?; UPDATE accounts SET balance = balance + 1 WHERE state = 'closed' | UPDATE accounts SET state = CASE id WHEN 1 THEN 'closed' END | 40001
            ?; UPDATE payments SET state = 'sent' WHERE state = 'pending' | DELETE FROM payments; INSERT INTO payments VALUES (2, 'pending', 0) | 40001
            ?; UPDATE payments SET attempts = attempts + 1           | UPDATE payments SET attempts = attempts + 1   | ok
            """)
    void checksTheChangedRowsAtTheCommit(String statements, String concurrentScript, String expectedOutcome) {
        runScript(block, "BEGIN");
        for (String statement : statements.split(";", -1)) {
            runScript(block, expandScript(statement));
        }
        runScript(other, expandScript(concurrentScript));

        assertThat(findOutcome(block, "INSERT INTO postings VALUES (1); COMMIT"))
                .isEqualTo(expectedOutcome);
        assertThat(runScript(other, "SELECT count(*) FROM postings"))
                .containsExactly(expectedOutcome.equals("ok") ? "1" : "0");
    }

    @ParameterizedTest
    @CsvSource({"id = 1, 1, 40001", "id = 1, 2, ok", "state LIKE 'open for%', 1, 40001", "state LIKE 'open for%', 2, ok"
    })
    void refusesAQueryThatIsOlderThanALockedRow(String condition, int changedId, String expectedOutcome) {
        runScript(block, "BEGIN; " + QUERY);
        runScript(other, "UPDATE accounts SET balance = 0 WHERE id = " + changedId);
        runScript(block, "UPDATE accounts SET balance = balance + 1 WHERE " + condition);

        assertThat(findOutcome(block, QUERY + "; COMMIT")).isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource({
        "id = 1, id = 1, 40001",
        "id = 1, id = 2, ok",
        "id = 1, id > 0, 40001",
        "id > 0, id = 1, 40001",
        "id > 0, id > 1, 40001"
    })
    void ordersBlocksThatLockARowWithoutChangingIt(String condition, String otherCondition, String expectedOutcome) {
        runScript(other, "INSERT INTO accounts SELECT id, 0 FROM generate_series(3, 100) id");
        runScript(block, "BEGIN; " + formatWithdrawal(condition));
        runScript(other, formatWithdrawal(otherCondition));

        assertThat(findOutcome(block, "COMMIT")).isEqualTo(expectedOutcome);
        assertThat(findOutcome(block, formatWithdrawal(condition))).isEqualTo("ok");
    }

    @Test
    void ordersABlockWithDdlThatLocksARowWithoutChangingIt() {
        runScript(block, "BEGIN; CREATE TABLE audit (id integer); " + formatWithdrawal("id = 1"));
        runScript(other, formatWithdrawal("id = 1"));

        assertThat(findOutcome(block, "COMMIT")).isEqualTo("40001");
    }

    @Test
    void commitsOneOfTheBlocksThatLockARowAtOneTimestamp() {
        String withdrawal = formatWithdrawal("id = 1");
        backend.runStep(
                1,
                List.of(
                        InterceptedSessions.captureCommit(backend, withdrawal + "; INSERT INTO accounts VALUES (2)"),
                        InterceptedSessions.captureCommit(backend, withdrawal),
                        InterceptedSessions.captureCommit(backend, withdrawal)),
                null);

        assertThat(runScript(other, "SELECT count(*) FROM postings")).containsExactly("1");
    }

    @Test
    void writesAfterTheSnapshotOfItsQueryHasBecomeUnreadable() {
        AtomicLong oldestTimestamp = new AtomicLong();
        Backend compacting = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            if (method.getName().equals("openScan") && ((Snapshot) arguments[0]).timestamp() < oldestTimestamp.get()) {
                return (RowScan) () -> CompletableFuture.failedFuture(
                        new LockstepException(ErrorCode.UNAVAILABLE, "the timestamp is compacted"));
            }
            return method.invoke(backend, arguments);
        });
        SqlSession session = new SqlSession(compacting, EmbeddedBackend.USER_NAME);
        runScript(session, "BEGIN; " + QUERY);
        backend.advanceTime(1);
        oldestTimestamp.set(backend.getTimestamp());

        assertThat(session.executeScript(INCREMENT, _ -> {})).containsExactly(1L);
        assertThat(findOutcome(session, "COMMIT")).isEqualTo("ok");
    }

    @Test
    void commitsWithoutReadingAgainAtTheSnapshotOfAHeldCursor() {
        AtomicLong scanCount = new AtomicLong();
        Backend counting = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            scanCount.addAndGet(method.getName().equals("openScan") ? 1 : 0);
            return method.invoke(backend, arguments);
        });
        SqlSession session = new SqlSession(counting, EmbeddedBackend.USER_NAME);
        runScript(session, "BEGIN");
        var result = (StatementResult.Protocol) session.execute(
                SqlParser.parse("DECLARE held CURSOR WITH HOLD FOR SELECT id FROM accounts")
                        .getFirst(),
                List.of());
        Statement.DeclareCursor declaration = (Statement.DeclareCursor) result.statement();
        try (RowCursor cursor = session.executeHeldSelect((Statement.Select) declaration.source())
                .cursor()) {
            cursor.fetchBatch();
            scanCount.set(0);

            runScript(session, "INSERT INTO postings VALUES (1); COMMIT");

            assertThat(scanCount).hasValue(0);
        }
    }

    @Test
    void commitsAChangeOfARowWithAnOverflowedCell() {
        runScript(
                ChangeStreamSessions.openSession(backend), "UPDATE accounts SET balance = balance + 9999 WHERE id = 1");
        runScript(block, "BEGIN; UPDATE accounts SET state = 'frozen' WHERE state <> 'closed'; " + QUERY);

        assertThat(findOutcome(block, "UPDATE accounts SET state = 'checked' WHERE id = 1; COMMIT"))
                .isEqualTo("ok");
    }

    @Test
    void countsTheRowsOfEachAwaitedStatementAtAStrictSnapshot() {
        List<ReadOptions> reads = new ArrayList<>();
        Backend recorder = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            if (method.getName().equals("acquireSnapshot")) {
                reads.add((ReadOptions) arguments[0]);
            }
            return method.invoke(backend, arguments);
        });
        SqlSession session = new SqlSession(recorder, EmbeddedBackend.USER_NAME);

        runScript(session, "BEGIN; " + INCREMENT);
        runScript(session, "UPDATE accounts SET balance = 0 WHERE id = 2");

        assertThat(reads).containsExactly(ReadOptions.STRICT, ReadOptions.STRICT);
    }

    @Test
    void leavesTheCountsOfAScriptWithTruncateToTheCommit() {
        SqlSession session =
                InterceptedSessions.openSession(backend, _ -> runScript(other, "INSERT INTO postings VALUES (1)"));

        assertThat(session.executeScript("DELETE FROM postings WHERE amount > 0; TRUNCATE payments", _ -> {}))
                .containsExactly(1L);
    }

    private static String formatWithdrawal(String condition) {
        return "UPDATE accounts SET balance = balance WHERE %s; %s; INSERT INTO postings VALUES (-100)"
                .formatted(condition, QUERY);
    }

    private static String expandScript(String script) {
        return script.strip().equals("+") ? INCREMENT : script.replace("?", QUERY);
    }
}
