package dev.lockstep.verifier.actor;

import com.google.common.collect.ImmutableSet;
import dev.lockstep.verifier.history.History;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.SqlAbort;
import dev.lockstep.verifier.history.SqlWrite;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.OrderWitness;
import dev.lockstep.verifier.protocol.RequestException;
import dev.lockstep.verifier.protocol.SqlConnection;
import dev.lockstep.verifier.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/** Runs transaction blocks over the PostgreSQL protocol, and makes some fail or roll back. It never retries one. */
public final class SqlWriter implements Actor {
    private static final AtomicLong LAST_ID = new AtomicLong();
    private static final Duration STEP_DELAY = Duration.ofMillis(40);
    private static final int TRANSACTIONS_PER_CONNECTION = 10;

    /** The failures that a workload's transaction may meet. */
    private static final ImmutableSet<String> ABORT_CODES =
            ImmutableSet.of(SqlAbort.DUPLICATE_KEY, SqlAbort.OVERFLOW, SqlAbort.CONFLICT);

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
                tryTransaction(connection);
            }
        }
    }

    private void tryTransaction(SqlConnection connection) throws IOException, InterruptedException {
        long id = LAST_ID.incrementAndGet();
        List<Change> changes = createChanges(connection);
        List<Long> rowCounts = new ArrayList<>();
        History.Submission submission = context.history().beginSubmission();
        try {
            runTransaction(connection, id, changes, rowCounts);
        } catch (RequestException failure) {
            if (!ABORT_CODES.contains(failure.getCode())) {
                throw failure;
            }
            context.findings().incrementCount("sql_aborts_" + failure.getCode());
            long upperTimestamp = context.waitForStrictTimestamp(random);
            context.history()
                    .recordSqlAbort(new SqlAbort(
                            id, failure.getCode(), changes, rowCounts, submission.readTimestamp(), upperTimestamp));
            connection.executeStatement("ROLLBACK");
        } finally {
            context.history().endSubmission(submission);
        }
    }

    private List<Change> createChanges(SqlConnection connection) throws IOException {
        List<Change> changes = new ArrayList<>();
        workload.generateSqlTransaction(random).forEach(change -> changes.add(pickEquivalent(change)));
        if (random.nextInt(4) == 0) {
            changes.add(OrderWitness.createVersionCheck(
                    connection.queryNumber("SELECT sql_count FROM " + OrderWitness.TABLE_NAME)));
        }
        return changes;
    }

    /** Adds the row counts to {@code rowCounts} if all changes succeed before the commit is sent. */
    private void runTransaction(SqlConnection connection, long id, List<Change> changes, List<Long> rowCounts)
            throws IOException {
        connection.executeStatement("BEGIN");
        if (random.nextInt(3) == 0) {
            commitTransaction(connection, id, changes, List.of(), OrderWitness.createAppendStatement(id), "COMMIT");
            return;
        }
        rowCounts.addAll(executeChanges(connection, changes));
        connection.executeStatement(OrderWitness.createAppendStatement(id));
        switch (random.nextInt(20)) {
            case 0 -> {
                connection.executeStatement("ROLLBACK");
                context.findings().incrementCount("sql_rollbacks");
            }
            case 1 -> commitAfterError(connection);
            case 2 -> readOwnWrite(connection, id);
            default -> commitTransaction(connection, id, changes, rowCounts, "COMMIT");
        }
    }

    /** Turns most keyed inserts into upserts. The others must fail if their key exists. */
    private Change pickEquivalent(Change change) {
        List<String> keyNames = context.schema().getTable(change.table()).keyNames();
        return change.operation() == Change.Operation.INSERT && !keyNames.isEmpty() && random.nextInt(4) != 0
                ? change.toUpsert(keyNames)
                : change;
    }

    private List<Long> executeChanges(SqlConnection connection, List<Change> changes) throws IOException {
        if (random.nextBoolean()) {
            return connection.executeChanges(changes);
        }
        List<Long> rowCounts = new ArrayList<>();
        for (Change change : changes) {
            if (change.operation() == Change.Operation.INSERT) {
                rowCounts.add(connection.copyRow(change));
                context.findings().incrementCount("sql_copies");
            } else {
                rowCounts.addAll(connection.executeChanges(List.of(change)));
            }
        }
        return rowCounts;
    }

    /** The transaction is not recorded, so the checker reports it if it appears in the order witness. */
    private void commitAfterError(SqlConnection connection) throws IOException {
        try {
            connection.executeStatement("UPDATE %s SET sql_count = 'seven'".formatted(OrderWitness.TABLE_NAME));
        } catch (RequestException _) {
            context.findings().incrementCount("sql_failed_blocks");
        }
        connection.executeStatement("COMMIT");
    }

    /** A block must see its own write, as in PostgreSQL, or refuse the read. */
    private void readOwnWrite(SqlConnection connection, long id) throws IOException {
        try {
            if (connection.queryNumber(OrderWitness.createCountQuery(id)) != 1) {
                context.findings()
                        .addViolation(
                                Promise.CORRECT_RESULTS, "SQL transaction=%d does not see its own write".formatted(id));
            }
        } catch (RequestException failure) {
            if (!failure.getCode().equals("0A000")) {
                throw failure;
            }
        }
        connection.executeStatement("ROLLBACK");
        context.findings().incrementCount("sql_reads_of_own_writes");
    }

    /** Sends the changes that have no row count yet together with {@code lastStatements}, which commit. */
    private void commitTransaction(
            SqlConnection connection,
            long id,
            List<Change> changes,
            List<Long> earlierRowCounts,
            String... lastStatements)
            throws IOException {
        List<Long> rowCounts = new ArrayList<>(earlierRowCounts);
        History.Submission submission = context.history().beginSubmission();
        SqlWrite.Outcome outcome = SqlWrite.Outcome.UNKNOWN;
        long timestamp = 0;
        try {
            rowCounts.addAll(
                    connection.executeChanges(changes.subList(rowCounts.size(), changes.size()), lastStatements));
            outcome = SqlWrite.Outcome.COMMITTED;
            timestamp = connection.getTimestamp("last_commit_timestamp");
        } catch (RequestException failure) {
            outcome = outcome == SqlWrite.Outcome.UNKNOWN ? SqlWrite.Outcome.ABORTED : outcome;
            throw failure;
        } finally {
            context.history()
                    .recordSqlWrite(
                            submission,
                            new SqlWrite(id, changes, rowCounts, outcome, submission.readTimestamp(), timestamp));
            context.history().endSubmission(submission);
        }
    }
}
