package dev.lockstep.verifier.actor;

import dev.lockstep.verifier.history.History;
import dev.lockstep.verifier.history.SqlWrite;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.OrderWitness;
import dev.lockstep.verifier.protocol.RequestException;
import dev.lockstep.verifier.protocol.SqlConnection;
import dev.lockstep.verifier.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/** Runs transaction blocks over the PostgreSQL protocol, and rolls some back. It never retries one. */
public final class SqlWriter implements Actor {
    private static final AtomicLong LAST_ID = new AtomicLong();
    private static final Duration STEP_DELAY = Duration.ofMillis(40);
    private static final int TRANSACTIONS_PER_CONNECTION = 10;

    private final Context context;
    private final Workload workload;
    private final Random random;

    public SqlWriter(Context context, Workload workload, Random random) {
        this.context = context;
        this.workload = workload;
        this.random = random;
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        try (SqlConnection connection = context.pickGateway(random).openSql(Context.READ_TIMEOUT)) {
            for (int index = 0; index < TRANSACTIONS_PER_CONNECTION; index++) {
                Thread.sleep(STEP_DELAY);
                runTransaction(connection);
            }
        }
    }

    private void runTransaction(SqlConnection connection) throws IOException {
        long id = LAST_ID.incrementAndGet();
        List<Change> changes = workload.generateSqlTransaction(random);
        connection.executeStatement("BEGIN");
        connection.executeChanges(changes);
        connection.executeStatement(OrderWitness.createAppendStatement(id));
        if (random.nextInt(10) == 0) {
            connection.executeStatement("ROLLBACK");
            context.findings().incrementCount("sql_rollbacks");
        } else {
            commitTransaction(connection, id, changes);
        }
    }

    private void commitTransaction(SqlConnection connection, long id, List<Change> changes) throws IOException {
        History.Submission submission = context.history().beginSubmission();
        SqlWrite.Outcome outcome = SqlWrite.Outcome.UNKNOWN;
        long timestamp = 0;
        try {
            connection.executeStatement("COMMIT");
            outcome = SqlWrite.Outcome.COMMITTED;
            timestamp = connection.getTimestamp("last_commit_timestamp");
        } catch (RequestException failure) {
            outcome = outcome == SqlWrite.Outcome.UNKNOWN ? SqlWrite.Outcome.ABORTED : outcome;
            throw failure;
        } finally {
            context.history()
                    .recordSqlWrite(
                            submission, new SqlWrite(id, changes, outcome, submission.readTimestamp(), timestamp));
            context.history().endSubmission(submission);
        }
    }
}
