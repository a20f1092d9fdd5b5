package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rewrites beside other writes and DDL, which PostgreSQL completes. */
final class TableRewriteTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession session = backend.openSession();

    @ParameterizedTest
    @ValueSource(strings = {"", "CREATE MATERIALIZED VIEW ids AS SELECT id FROM t"})
    void rewritesATableThatIsBeingWritten(String view) {
        runScript(session, "CREATE TABLE t AS SELECT 1 AS id, 5 AS fee; " + view);
        runScript(
                session,
                "BEGIN; TABLE t; ALTER TABLE t ADD PRIMARY KEY (id), ALTER fee TYPE text USING fee * 2; ALTER TABLE t ADD tier int DEFAULT 7, ALTER fee SET NOT NULL");
        runScript(backend.openSession(), "INSERT INTO t VALUES (2, 6)");

        assertThat(findOutcome(session, "COMMIT")).isEqualTo("ok");
        assertThat(runScript(session, "TABLE t ORDER BY id")).containsExactly("1|10|7", "2|12|7");
        assertThat(runScript(session, view.isEmpty() ? "TABLE t" : "TABLE ids")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT 1                        | CREATE TABLE unrelated (id int)      | ok    | 1
            SELECT 1                        | INSERT INTO t VALUES (1)             | 23505 | 2
            SELECT 1                        | INSERT INTO t VALUES (NULL)          | 23502 | 2
            SELECT 1                        | ALTER TABLE t ALTER id TYPE text     | 40001 | 1
            INSERT INTO t VALUES (3)        | INSERT INTO t VALUES (2)             | 40001 | 2
            CREATE TABLE copy AS SELECT 1   | INSERT INTO t VALUES (2)             | 40001 | 2
            """)
    void repeatsOnlyATransactionOfDdlOnUnchangedDefinitions(
            String statement, String concurrentScript, String expectedOutcome, int expectedRowCount) {
        runScript(session, "CREATE TABLE t AS SELECT 1 AS id");
        runScript(session, "BEGIN; ALTER TABLE t ADD PRIMARY KEY (id); " + statement);
        runScript(backend.openSession(), concurrentScript);

        assertThat(findOutcome(session, "COMMIT")).isEqualTo(expectedOutcome);
        assertThat(session.getTransactionStatus()).isEqualTo(TransactionStatus.IDLE);
        assertThat(runScript(session, "TABLE t")).hasSize(expectedRowCount);
    }

    @Test
    void repeatsARewriteWithTheSettingsOfItsStatement() {
        runScript(session, "CREATE TABLE t AS SELECT 1 AS origin");
        runScript(session, """
                BEGIN;
                SET application_name = 'migration';
                ALTER TABLE t ALTER origin TYPE text USING current_setting('application_name');
                SET application_name = 'later'""");
        runScript(backend.openSession(), "INSERT INTO t VALUES (2)");
        runScript(session, "COMMIT");

        assertThat(runScript(session, "TABLE t")).containsExactly("migration", "migration");
    }

    /** Each copy outlasts its pause, as that of a large table does. */
    @Test
    @KnownBug(id = "H200", failure = "(?s)the outcome of the rewrite.*40001")
    void rewritesATableThatIsWrittenDuringEveryCopy() {
        runScript(session, "CREATE TABLE t AS SELECT 1 AS id");
        Backend busy = Reflection.newProxy(Backend.class, (_, method, arguments) -> {
            if (method.getName().equals("beginTransaction")) {
                runScript(session, "UPDATE t SET id = id + 1");
            }
            return method.invoke(backend, arguments);
        });

        assertThat(findOutcome(new SqlSession(busy, EmbeddedBackend.USER_NAME), "ALTER TABLE t ADD PRIMARY KEY (id)"))
                .as("the outcome of the rewrite")
                .isEqualTo("ok");
    }

    @Test
    @KnownBug(id = "R242", failure = "(?s)the outcome of the load.*0A000")
    void addsAKeyToANewTableAfterAnUpdate() {
        assertLoadCommits("UPDATE t SET id = amount");
    }

    @Test
    @KnownBug(id = "R242", failure = "(?s)the outcome of the load.*23505")
    void addsAKeyToANewTableAfterADuplicateIsDeleted() {
        assertLoadCommits("DELETE FROM t WHERE amount = 20");
    }

    @Test
    void addsAColumnAndItsKeyToANewTable() {
        runScript(session, """
                CREATE TABLE notes (body text);
                ALTER TABLE notes ADD COLUMN id int, ADD PRIMARY KEY (id);
                INSERT INTO notes VALUES ('first', 1)""");

        assertThat(findOutcome(session, "INSERT INTO notes VALUES ('second', 1)"))
                .isEqualTo("23505");
    }

    private void assertLoadCommits(String correction) {
        String script = """
                CREATE TABLE t (id int, amount int);
                INSERT INTO t VALUES (1, 10), (1, 20);
                %s;
                ALTER TABLE t ADD PRIMARY KEY (id)""".formatted(correction);

        assertThat(findOutcome(session, script)).as("the outcome of the load").isEqualTo("ok");
    }

    @Test
    void altersAColumnThatTheSameStatementHasAdded() {
        runScript(session, "CREATE TABLE t AS SELECT 1 AS id");
        runScript(
                session,
                "ALTER TABLE t ADD fee int NOT NULL DEFAULT 5, ALTER fee DROP DEFAULT, ALTER fee DROP NOT NULL, ALTER fee TYPE bigint");
        runScript(session, "INSERT INTO t VALUES (2)");

        assertThat(runScript(session, "TABLE t ORDER BY id")).containsExactly("1|5", "2|null");
    }

    @Test
    void keepsANotNullThatTheSameStatementDrops() {
        runScript(session, "CREATE TABLE t (id int); ALTER TABLE t ALTER id SET NOT NULL, ALTER id DROP NOT NULL");

        assertThat(findOutcome(session, "INSERT INTO t VALUES (NULL)")).isEqualTo("23502");
    }
}
