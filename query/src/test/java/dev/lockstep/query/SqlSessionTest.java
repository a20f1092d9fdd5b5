package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sql.parser.SqlParser;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SqlSessionTest {
    private final EmbeddedBackend backend = new EmbeddedBackend(3);
    private final SqlSession session = backend.openSession();
    private final SqlSession otherSession = backend.openSession();

    @BeforeEach
    void createSchema() {
        run("""
            CREATE TABLE accounts (id bigint PRIMARY KEY, owner text, balance numeric(6,2) NOT NULL);
            CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS amount FROM accounts;
            INSERT INTO accounts VALUES (1, 'first owner', 10), (2, NULL, 20), (3, 'third', 30);
            """);
    }

    @AfterEach
    void closeBackend() {
        backend.close();
    }

    @Test
    void hidesABlockUntilItCommits() {
        run("BEGIN; UPDATE accounts SET balance = balance + 5.5 WHERE id = 1");
        assertThat(Scripts.runScript(otherSession, "SELECT * FROM total")).containsExactly("60.00");
        run("UPDATE accounts SET balance = balance * 2 WHERE id = 2; DELETE FROM accounts WHERE balance = 30; COMMIT");
        assertThat(Scripts.runScript(otherSession, "SELECT * FROM total")).containsExactly("55.50");
    }

    @Test
    void refusesReadingAndWritingUnderAnIsolationLevelThatDetectsConflicts() {
        run("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM total; COMMIT");
        run(
                "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ; DELETE FROM accounts WHERE id = 1");
        assertThatThrownBy(() -> run("SELECT * FROM total; DELETE FROM accounts"))
                .hasMessageContaining("READ COMMITTED");
        assertThat(run("SELECT * FROM total")).containsExactly("50.00");
    }

    @Test
    void writesConstantsUnderAnIsolationLevelThatDetectsConflicts() {
        run("CREATE VIEW opening AS SELECT 7 AS id; CREATE TABLE ids (id integer)");

        run("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO ids TABLE opening; COMMIT");
        run("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO ids SELECT generate_series(8, 9); COMMIT");

        assertThat(run("SELECT sum(id) FROM ids")).containsExactly("24");
    }

    @Test
    void keepsACancellationThatArrivesBetweenTheStatementsOfAScript() {
        for (String rest : List.of("", "; DELETE FROM accounts")) {
            assertThatThrownBy(() -> session.executeScript(
                            "UPDATE accounts SET balance = 0; SHOW timezone" + rest, _ -> session.cancel()))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.QUERY_CANCELED);
            assertThat(run("SELECT * FROM total")).containsExactly("60.00");
        }
    }

    @Test
    void refusesWritesAfterSetTransactionReadOnly() {
        assertThatThrownBy(() -> run("BEGIN; SET TRANSACTION READ ONLY; DELETE FROM accounts"))
                .hasMessageContaining("read-only");
        run("ROLLBACK; DELETE FROM accounts WHERE id = 1");
        assertThat(run("SELECT * FROM total")).containsExactly("50.00");
    }

    @Test
    void readsOneTimestampInABlock() {
        run("BEGIN; SELECT * FROM total");
        Scripts.runScript(otherSession, "DELETE FROM accounts WHERE id = 1");
        assertThat(run("SELECT count(*) FROM accounts")).containsExactly("3");
        run("COMMIT");
        assertThat(run("SELECT count(*) FROM accounts")).containsExactly("2");
    }

    @Test
    void truncatesWithTheOptionsThatHaveNoEffectHere() {
        run("TRUNCATE accounts * CASCADE");
        run("TRUNCATE ONLY accounts RESTART IDENTITY CASCADE");
        run("TRUNCATE TABLE accounts CONTINUE IDENTITY");
        assertThat(run("SELECT count(*) FROM accounts")).containsExactly("0");
    }

    @Test
    void readsAnEarlierTimestamp() {
        String timestamp = run("SHOW last_commit_timestamp").getFirst();
        run("TRUNCATE accounts");
        assertThat(run("SELECT * FROM total AS OF " + timestamp)).containsExactly("60.00");
        assertThat(run("SHOW last_read_timestamp")).containsExactly(timestamp);
    }

    @Test
    void refusesToReadItsOwnUncommittedWritesAndFailsTheBlock() {
        run("BEGIN; INSERT INTO accounts VALUES (4, NULL, 1)");
        assertFails("SELECT * FROM total", ErrorCode.FEATURE_NOT_SUPPORTED);
        assertFails("SELECT 1", ErrorCode.TRANSACTION_ABORTED);
        run("COMMIT");
        assertThat(run("SELECT * FROM total")).containsExactly("60.00");
    }

    @Test
    void rollsBackTheWholeImplicitTransactionOnFailure() {
        assertFails(
                "CREATE TABLE notes (text text); DELETE FROM accounts; INSERT INTO accounts VALUES (5, NULL, NULL)",
                ErrorCode.NOT_NULL_VIOLATION);
        assertFails("SELECT * FROM notes", ErrorCode.UNDEFINED_TABLE);
        assertThat(run("SELECT * FROM total")).containsExactly("60.00");
    }

    @Test
    void rebindsDdlAfterAConcurrentChange() {
        run("BEGIN; CREATE MATERIALIZED VIEW owners AS SELECT count(owner) FROM accounts");
        Scripts.runScript(otherSession, "CREATE TABLE notes (text text)");
        run("COMMIT");
        assertThat(run("SELECT * FROM owners; SELECT count(*) FROM notes")).containsExactly("2", "0");
    }

    @Test
    void sortsAndLimitsResults() {
        assertThat(run("SELECT id FROM accounts ORDER BY owner DESC")).containsExactly("2", "3", "1");
        assertThat(run("SELECT id FROM accounts ORDER BY -balance LIMIT 1 OFFSET 1"))
                .containsExactly("2");
        assertThat(run("SELECT id FROM accounts LIMIT 2")).hasSize(2);
        assertThat(run("SELECT 7 FROM accounts UNION ALL SELECT 7")).containsExactly("7", "7", "7", "7");
    }

    @Test
    void namesAnOverflowedCellUntilItsSumIsInRangeAgain() {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        builder.addChange(
                ChangeShape.forUpdate(
                        backend.getCachedCatalog().getTable("accounts").definition(), List.of(), List.of(2)),
                1,
                999_900);
        backend.runStep(1, List.of(builder.buildChunk()), null);

        assertFails("SELECT * FROM total", ErrorCode.NUMERIC_OUT_OF_RANGE);
        for (String statement : List.of(
                "SELECT * FROM accounts",
                "SELECT sum(balance) FROM accounts",
                "SELECT id FROM accounts WHERE balance > 0",
                "UPDATE accounts SET owner = balance::text WHERE id = 1")) {
            assertThatThrownBy(() -> run(statement))
                    .hasMessageContaining("column \"balance\" of the row (id)=(1) of table \"accounts\"");
        }
        assertFails("UPDATE accounts SET balance = balance - 1 WHERE id = 1", ErrorCode.NUMERIC_OUT_OF_RANGE);
        run("BEGIN; UPDATE accounts SET balance = balance - 9000 WHERE id = 1; SELECT 1; COMMIT");
        assertThat(run("SELECT * FROM total")).containsExactly("1059.00");
    }

    @Test
    void reportsEachAbsentKeyThatAnUpdateNames() {
        run("UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2, 1, 7)");
        run("UPDATE accounts SET balance = balance * 2 WHERE id IN (1, 2, 8) AND owner IS NULL");
        run("UPDATE accounts SET balance = 0 WHERE id = 3 AND balance < 0 OR id = 9");
        run("DELETE FROM accounts WHERE id IN (1, 3) AND balance < 0; DELETE FROM accounts WHERE id IN (5, 6)");
        assertThat(run("SELECT balance FROM accounts ORDER BY id")).containsExactly("11.00", "42.00", "30.00");
        assertThat(run("SELECT key FROM lockstep.missed_updates ORDER BY key"))
                .containsExactly("id = 7", "id = 8", "id = 9");
    }

    @Test
    void writesToALongListOfKeys() {
        String ids = IntStream.range(2, 10_002).mapToObj(Integer::toString).collect(Collectors.joining(","));
        run("UPDATE accounts SET balance = balance + 1 WHERE id IN (" + ids + ")");
        assertThat(run("SELECT * FROM total; SELECT count(*) FROM lockstep.missed_updates"))
                .containsExactly("62.00", "9998");
        run("DELETE FROM accounts WHERE id IN (" + ids + ")");
        assertThat(run("SELECT id FROM accounts")).containsExactly("1");
    }

    @Test
    void writesToListsOfCompositeKeys() {
        run("""
            CREATE TABLE seats (hall text, seat integer, price integer, PRIMARY KEY (seat, hall));
            INSERT INTO seats VALUES ('a', 1, 0), ('a', 2, 0), ('b', 1, 0), ('b', 2, 0);
            UPDATE seats SET price = price + 1 WHERE (hall, seat) IN (('a', 1), ('b', 2));
            UPDATE seats SET price = price + 10 WHERE hall = 'a' AND seat IN (1, 2);
            UPDATE seats SET price = price + 100 WHERE hall = 'b' OR hall = 'a' AND seat = 2;
            DELETE FROM seats WHERE hall IN ('b', 'c') AND seat = 1;
            """);
        assertThat(run("SELECT price FROM seats ORDER BY hall, seat")).containsExactly("11", "110", "101");
    }

    @Test
    void givesAllWritesOfATransactionOneValueOfNow() {
        run("CREATE TABLE events (at timestamptz)");
        String timestamp = run("SHOW last_commit_timestamp").getFirst();
        run("BEGIN; INSERT INTO events VALUES (now()); SELECT * FROM total AS OF " + timestamp);
        run("INSERT INTO events VALUES (now()); COMMIT");
        assertThat(run("SELECT count(*) FROM events GROUP BY at")).containsExactly("2");
    }

    @Test
    void roundsTheSumRatherThanTheAddend() {
        run("UPDATE accounts SET balance = balance - 0.005 WHERE id = 1");
        assertThat(run("SELECT balance FROM accounts WHERE id = 1")).containsExactly("10.00");
    }

    @Test
    void appliesConflictActions() {
        run("INSERT INTO accounts VALUES (1, NULL, 1), (9, NULL, 1) ON CONFLICT (id) DO UPDATE"
                + " SET balance = accounts.balance + excluded.balance");
        run("INSERT INTO accounts VALUES (2, NULL, 0) ON CONFLICT DO NOTHING");
        assertThat(run("SELECT * FROM total")).containsExactly("62.00");
    }

    @Test
    void commitsACopyOfSeveralChunksAtomically() {
        var copy = (StatementResult.CopyIn) session.execute(
                SqlParser.parse("COPY accounts (id, balance) FROM STDIN").getFirst(), List.of());
        for (long id = 100; id < 20_100; id++) {
            copy.writer().appendRow(new long[] {id, 1});
        }
        copy.writer().finishStatement();
        assertThat(Scripts.runScript(otherSession, "SELECT * FROM total")).containsExactly("60.00");
        session.sync();
        assertThat(Scripts.runScript(otherSession, "SELECT * FROM total")).containsExactly("260.00");
    }

    @Test
    void enforcesGrants() {
        run("CREATE USER reader PASSWORD 'secret'; GRANT READ ON total TO reader");
        SqlSession reader = new SqlSession(backend, "reader");
        assertThat(Scripts.runScript(reader, "SELECT * FROM total")).containsExactly("60.00");
        assertThatThrownBy(() -> Scripts.runScript(reader, "DELETE FROM accounts"))
                .hasMessageContaining("permission denied");
    }

    @Test
    void scopesAndValidatesSettings() {
        run("BEGIN; SET LOCAL statement_timeout = '2s'; SET application_name = 'desk'; COMMIT");
        assertThat(run("SHOW statement_timeout; SHOW application_name")).containsExactly("0", "desk");
        assertFails("SET timezone = 'Europe/Nowhere'", ErrorCode.INVALID_PARAMETER_VALUE);
        assertFails("SET max_staleness = '1s'; SELECT * FROM total", ErrorCode.INVALID_REQUEST);
        assertThat(run("SET max_staleness = '1s'; SET min_timestamp = 0; SELECT * FROM total"))
                .containsExactly("60.00");
    }

    @Test
    void limitsTheSizeOfDefinitions() {
        String creation = "CREATE VIEW large_%d AS SELECT repeat('x', 3000000) FROM accounts";
        IntStream.range(0, 11).forEach(index -> run(creation.formatted(index)));

        assertFails(creation.formatted(11), ErrorCode.LIMIT_EXCEEDED);
        run("DROP VIEW large_0; " + creation.formatted(11));
    }

    @Test
    void explainsSharedOperators() {
        assertThat(String.join("\n", run("EXPLAIN SELECT sum(balance) FROM accounts")))
                .contains("Aggregate", "shared");
    }

    private void assertFails(String script, ErrorCode expectedCode) {
        assertThatThrownBy(() -> run(script))
                .isInstanceOfSatisfying(
                        LockstepException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
    }

    private List<String> run(String script) {
        return Scripts.runScript(session, script);
    }
}
