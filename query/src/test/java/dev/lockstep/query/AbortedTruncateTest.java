package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.CommitConditions;
import dev.lockstep.change.StatementHeader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.write.WriteOutcome;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A scan that shares its timestamp with two aborted transactions, the second of which truncates its table. */
final class AbortedTruncateTest {
    private static final String RELOAD = "TRUNCATE accounts; INSERT INTO accounts VALUES (1, 0), (1, 0)";

    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(3);

    private final SqlSession session = backend.openSession();

    @BeforeEach
    void createTable() {
        runScript(session, """
                CREATE TABLE accounts (id integer PRIMARY KEY, balance smallint);
                INSERT INTO accounts SELECT id, id * 200 FROM generate_series(1, 100) id""");
    }

    @Test
    void countsTheStoredRows() {
        WriteOutcome outcome =
                runLast(CommitConditions.CURRENT_VERSION, RELOAD, RELOAD, "UPDATE accounts SET balance = balance + 1");

        assertThat(outcome.offsets().getOffset(0)).isEqualTo(100);
    }

    @Test
    void findsTheErrorOfAStoredRow() {
        WriteOutcome outcome =
                runLast(CommitConditions.CURRENT_VERSION, RELOAD, RELOAD, "UPDATE accounts SET balance = balance * 2");

        assertThat(outcome.failure()).hasFieldOrPropertyWithValue("code", ErrorCode.NUMERIC_OUT_OF_RANGE);
        assertThat(runScript(session, "SELECT sum(balance) FROM accounts")).containsExactly("1010000");
    }

    @Test
    void hidesTheStoredRowsFromATransactionThatWasOnlyAssumedToAbort() {
        WriteOutcome outcome = runLast(
                CommitConditions.CURRENT_VERSION,
                "INSERT INTO accounts VALUES (200, 0); UPDATE accounts SET balance = balance * 2",
                "INSERT INTO accounts VALUES (200, 1); TRUNCATE accounts; UPDATE accounts SET balance = balance * 2");

        assertThat(outcome.failure()).isNull();
        assertThat(runScript(session, "SELECT count(*) FROM accounts")).containsExactly("0");
    }

    @Test
    void replaysTheOutcomeOfAnOlderLog() {
        WriteOutcome outcome =
                runLast(CommitConditions.FIRST_VERSION, RELOAD, RELOAD, "UPDATE accounts SET balance = balance + 1");

        assertThat(outcome.offsets().getOffset(0)).isEqualTo(1);
    }

    /** Commits the scripts at one timestamp, and returns the outcome of the last. */
    private WriteOutcome runLast(int formatVersion, String... scripts) {
        List<ChangeSegment> segments = Stream.of(scripts)
                .map(script -> convertSegment(InterceptedSessions.captureCommit(backend, script), formatVersion))
                .toList();
        backend.runStep(1, segments, null);
        return backend.fetchWriteOutcome(
                        backend.getTimestamp(), segments.getLast().findHeader().transactionId())
                .join();
    }

    private static ChangeSegment convertSegment(ChangeSegment segment, int formatVersion) {
        StatementHeader header = segment.findHeader();
        ChangeSegment converted = segment.withHeader(new StatementHeader(
                header.transactionId(),
                header.firstStatementIndex(),
                header.changeCounts(),
                new CommitConditions(
                        formatVersion, 0, header.conditions().reportedOffsets(), Long.MAX_VALUE, null, null, null)));
        assertThat(converted.getBytes()[0]).isEqualTo((byte) formatVersion);
        return converted;
    }
}
