package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction commits only while the names that it has resolved denote the same tables and columns. */
final class BindingConflictTest {
    private static final String RECREATE =
            "ALTER TABLE t RENAME TO old; CREATE TABLE t (id int PRIMARY KEY, amount int); INSERT INTO t VALUES (9, 90)";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession block = backend.openSession();
    private final SqlSession other = backend.openSession();

    @BeforeEach
    void createTables() {
        runScript(other, """
                CREATE TABLE t (id int PRIMARY KEY, amount int, is_open boolean NOT NULL DEFAULT true);
                CREATE TABLE archive (id int, amount int);
                INSERT INTO t VALUES (1, 10), (2, 20)""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO t VALUES (3, 30)           | ALTER TABLE t RENAME TO old; CREATE TABLE t AS TABLE old     | 40001
            INSERT INTO t VALUES (3, 30)           | ALTER TABLE t RENAME TO old                                  | ok
            INSERT INTO t VALUES (3, 30)           | ALTER TABLE t RENAME amount TO old                           | ok
            INSERT INTO t VALUES (3, 30)           | ALTER TABLE t ADD note text, ALTER amount SET DEFAULT 1      | ok
            INSERT INTO t VALUES (3, 30)           | ALTER TABLE t DROP amount                                    | 40001
            INSERT INTO t (id) VALUES (3)          | ALTER TABLE t DROP amount, ADD amount int                    | ok
            INSERT INTO t VALUES (3, 30)           | DROP TABLE t                                                 | 42P01
            UPDATE t SET amount = 0 WHERE id = 1   | ALTER TABLE t RENAME amount TO old; ALTER TABLE t ADD amount int | 40001
            UPDATE t SET amount = 0 WHERE id = 1   | ALTER TABLE t DROP is_open                                   | ok
            DELETE FROM t WHERE NOT is_open        | ALTER TABLE t DROP is_open                                   | 40001
            TRUNCATE t                             | ALTER TABLE t RENAME TO old; CREATE TABLE t (id int)         | 40001
            INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET is_open = excluded.amount IS NULL | ALTER TABLE t DROP amount | 40001
            """)
    void conflictsOnlyIfANameHasLostItsMeaning(String write, String migration, String expectedOutcome) {
        runScript(block, "BEGIN; " + write);
        runScript(other, migration);

        assertThat(findOutcome(block, "COMMIT")).isEqualTo(expectedOutcome);
    }

    @Test
    void keepsTheFirstBindingOfATableThatIsWrittenAgain() {
        runScript(block, "BEGIN; UPDATE t SET amount = 15 WHERE id = 1");
        runScript(other, "ALTER TABLE t DROP amount, ADD amount int");

        assertThat(findOutcome(block, "UPDATE t SET amount = 25 WHERE id = 2; COMMIT"))
                .isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE t ADD tier int DEFAULT 1; ALTER TABLE t ALTER tier SET DEFAULT 2",
                "ALTER TABLE t ADD tier int NOT NULL DEFAULT 1; ALTER TABLE t ALTER tier DROP DEFAULT"
            })
    void commitsNoDdlWithInsertsThatConcurrentDdlHasWidened(String migration) {
        runScript(block, "BEGIN; INSERT INTO t VALUES (3, 30)");
        runScript(other, migration);

        assertThat(findOutcome(block, "UPDATE t SET amount = 0 WHERE tier = 1; DROP TABLE archive; COMMIT"))
                .isEqualTo("40001");
        assertThat(runScript(other, "SELECT count(*) FROM archive; SELECT sum(amount) FROM t"))
                .containsExactly("0", "30");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE t ALTER amount TYPE numeric(18,2)                          | t       | SELECT sum(amount) FROM t
            ALTER TABLE t ALTER amount TYPE numeric(18,2); ALTER TABLE t RENAME TO u | u     | SELECT sum(amount) FROM t
            ALTER TABLE t RENAME TO old; CREATE TABLE t (id int)                   | t       | SELECT sum(amount) FROM t
            CREATE OR REPLACE VIEW amounts AS SELECT amount FROM archive           | archive | TABLE amounts
            """)
    void refusesAQueryThatWouldMissAnOwnWriteAfterConcurrentDdl(String migration, String target, String query) {
        runScript(other, "CREATE VIEW amounts AS SELECT 1 AS amount");
        runScript(block, "BEGIN; SELECT count(*) FROM archive");
        runScript(other, migration);
        runScript(block, "INSERT INTO %s (id) VALUES (3)".formatted(target));

        assertThat(findOutcome(block, query)).isEqualTo("0A000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE t ALTER amount TYPE text                           | ok
            DROP TABLE t                                                   | ok
            ALTER TABLE t ALTER amount TYPE text; REVOKE READ ON t FROM clerk | 42501
            REVOKE READ ON t FROM clerk; DROP TABLE t                      | 42501
            """)
    void checksTheGrantOnACopiedTableThatIsGone(String migration, String expectedOutcome) {
        runScript(
                other,
                "CREATE USER clerk PASSWORD 'secret'; GRANT READ ON t TO clerk; GRANT WRITE ON archive TO clerk");
        SqlSession clerk = new SqlSession(backend, "clerk");
        runScript(clerk, "BEGIN; INSERT INTO archive SELECT id, amount FROM t");
        runScript(other, migration);

        assertThat(findOutcome(clerk, "COMMIT")).isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE t ALTER amount TYPE numeric(18,2)", RECREATE})
    void refusesAFirstQueryOfATableThatHasReplacedAWrittenOne(String migration) {
        runScript(block, "BEGIN; INSERT INTO t VALUES (3, 30)");
        runScript(other, migration);

        assertThat(findOutcome(block, "SELECT sum(amount) FROM t")).isEqualTo("0A000");
    }

    @Test
    void copiesTheColumnsOfAWrittenTable() {
        assertThat(findOutcome(
                        block,
                        "INSERT INTO archive SELECT id FROM t; CREATE TABLE copied AS TABLE archive WITH NO DATA"))
                .isEqualTo("ok");
    }

    @Test
    void guardsAnUpsertFromItsOwnTable() {
        runScript(block, "BEGIN; SELECT count(*) FROM archive");
        runScript(other, "UPDATE t SET amount = amount + 5");

        assertThat(
                        findOutcome(
                                block,
                                "INSERT INTO t SELECT id, 2 * amount FROM t ON CONFLICT (id) DO UPDATE SET amount = excluded.amount; COMMIT"))
                .isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE FROM t         | 40001
            TRUNCATE t            | 40001
            DROP TABLE t          | 40001
            SELECT 1              | ok
            CREATE TABLE u (id int) | ok
            """)
    void destroysNoTableThatHasReplacedACopiedOne(String statement, String expectedOutcome) {
        runScript(block, "BEGIN; INSERT INTO archive SELECT id, amount FROM t");
        runScript(other, "ALTER TABLE t ALTER amount TYPE text; INSERT INTO t VALUES (3, '30')");

        assertThat(findOutcome(block, statement + "; COMMIT")).isEqualTo(expectedOutcome);
    }

    @Test
    void destroysNoRewrittenCopySourceUnderAnotherName() {
        runScript(block, "BEGIN; INSERT INTO archive SELECT id, amount FROM t");
        runScript(other, "ALTER TABLE t ALTER amount TYPE text; INSERT INTO t VALUES (3, '30')");
        runScript(other, "ALTER TABLE t RENAME TO u");

        assertThat(findOutcome(block, "DELETE FROM u; COMMIT")).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE t RENAME TO old", "DROP TABLE t"})
    void writesAnotherTableWhateverHasBecomeOfACopiedOne(String migration) {
        runScript(other, "CREATE TABLE progress AS SELECT 0 AS step");
        runScript(block, "BEGIN; INSERT INTO archive SELECT id, amount FROM t");
        runScript(other, migration);

        assertThat(findOutcome(block, "UPDATE progress SET step = 1; COMMIT")).isEqualTo("ok");
    }

    @Test
    void dropsNoOtherTableAfterItsCopyIsBoundAgain() {
        runScript(block, "BEGIN; INSERT INTO archive SELECT id, amount FROM t; DROP TABLE t");
        runScript(other, RECREATE);

        assertThat(findOutcome(block, "COMMIT")).isEqualTo("40001");
        assertThat(runScript(other, "TABLE t")).containsExactly("9|90");
    }

    @Test
    void writesTheNewestTargetOfAQueryThatOnlyItsSnapshotResolves() {
        runScript(other, "INSERT INTO archive VALUES (5, 50)");
        runScript(block, "BEGIN; SELECT count(*) FROM archive");
        runScript(other, RECREATE + "; ALTER TABLE archive RENAME amount TO total");

        runScript(block, "INSERT INTO t SELECT id, amount FROM archive; COMMIT");

        assertThat(runScript(other, "TABLE t ORDER BY id")).containsExactly("5|50", "9|90");
    }
}
