package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rewrites beside other writes and DDL, which PostgreSQL completes. */
final class TableRewriteTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession session = backend.openSession();

    @Test
    @KnownBug(id = "H200", failure = "(?s)the outcome of the rewrite.*40001")
    void rewritesATableThatIsBeingWritten() {
        runScript(session, "CREATE TABLE t AS SELECT 1 AS id");
        runScript(session, "BEGIN; ALTER TABLE t ADD PRIMARY KEY (id)");
        runScript(backend.openSession(), "INSERT INTO t VALUES (2)");

        assertThat(findOutcome(session, "COMMIT"))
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
