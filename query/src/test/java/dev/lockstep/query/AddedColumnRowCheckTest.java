package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.CommitConditions;
import dev.lockstep.change.StatementHeader;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** ADD COLUMN changes no row as far as the checks and locks of a block with a query are concerned. */
final class AddedColumnRowCheckTest {
    private static final String BLOCK = "BEGIN; DELETE FROM t WHERE id = 1; SELECT count(*) FROM other";
    private static final String ADD = "ALTER TABLE t ADD note text DEFAULT 'a text that needs a handle'";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(2);

    private final SqlSession block = backend.openSession();
    private final SqlSession other = backend.openSession();

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void commitsWithItsOwnColumn(String key) {
        createTables(key);

        assertThat(findOutcome(block, "%s; %s; COMMIT".formatted(BLOCK, ADD))).isEqualTo("ok");
    }

    @ParameterizedTest
    @CsvSource({"'', 2, ok", "PRIMARY KEY, 2, ok", "'', 1, 40001", "PRIMARY KEY, 1, 40001"})
    void conflictsOnlyWithAValueInTheAddedColumnOfItsRow(String key, int updatedId, String expectedOutcome) {
        createTables(key);
        runScript(block, BLOCK);
        runScript(other, ADD + "; COMMIT; UPDATE t SET note = NULL WHERE id = " + updatedId);

        assertThat(findOutcome(block, "COMMIT")).isEqualTo(expectedOutcome);
    }

    @Test
    void keepsTheLockOfAKeylessRow() {
        createTables("");
        String locking = "BEGIN; UPDATE t SET amount = amount WHERE id = 1; SELECT count(*) FROM other";
        runScript(block, locking);
        runScript(other, ADD + "; COMMIT; " + locking + "; COMMIT");

        assertThat(findOutcome(block, "COMMIT")).isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "4, 1"})
    void replaysATransactionWithTheOutcomeOfItsVersion(int formatVersion, String expectedRowCount) {
        createTables("PRIMARY KEY");
        ChangeSegment chunk = InterceptedSessions.captureCommit(backend, BLOCK + "; COMMIT");
        StatementHeader header = requireNonNull(chunk.findHeader());
        CommitConditions conditions = requireNonNull(header.conditions());
        runScript(other, ADD);

        CommitConditions logged = new CommitConditions(
                formatVersion,
                conditions.reportedStatementCount(),
                conditions.reportedOffsets(),
                conditions.maxGrowthBytes(),
                conditions.rowCheck(),
                conditions.locks(),
                conditions.inputLimit());
        backend.runStep(
                1,
                List.of(chunk.withHeader(new StatementHeader(
                        header.transactionId(), header.firstStatementIndex(), header.changeCounts(), logged))),
                null);

        assertThat(runScript(other, "SELECT count(*) FROM t")).containsExactly(expectedRowCount);
    }

    private void createTables(String key) {
        runScript(other, """
                CREATE TABLE t (id int %s, amount int);
                CREATE TABLE other (id int);
                INSERT INTO t VALUES (1, 10), (2, 20)""".formatted(key));
    }
}
