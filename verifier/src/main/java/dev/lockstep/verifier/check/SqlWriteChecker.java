package dev.lockstep.verifier.check;

import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.SqlWrite;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.TableModel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Matches the outcomes that SQL clients saw with the entries of the {@link OrderWitness}. */
final class SqlWriteChecker {
    private final Findings findings;
    private final Map<Long, SqlWrite> unappliedWrites = new HashMap<>();

    SqlWriteChecker(Findings findings) {
        this.findings = findings;
    }

    void addWrites(List<SqlWrite> writes) {
        writes.stream()
                .filter(write -> write.outcome() != SqlWrite.Outcome.ABORTED)
                .forEach(write -> unappliedWrites.put(write.id(), write));
    }

    /** Passes the changes of a transaction that the cluster has applied at {@code timestamp} to {@code model}. */
    void applyWrite(long transactionId, long timestamp, Function<Change, TableModel.Effect> model) {
        SqlWrite write = unappliedWrites.remove(transactionId);
        if (write == null) {
            findings.addViolation(
                    Promise.ATOMIC_DURABLE_COMMITS,
                    "SQL transaction=%d is applied at timestamp=%d, but was aborted or already applied"
                            .formatted(transactionId, timestamp));
            return;
        }
        if (timestamp <= write.lowerTimestamp() || (write.timestamp() != 0 && write.timestamp() != timestamp)) {
            findings.addViolation(Promise.COMMIT_ORDER, "timestamp=%d contains %s".formatted(timestamp, write));
        }
        findings.incrementCount(
                write.outcome() == SqlWrite.Outcome.UNKNOWN ? "sql_unknown_outcomes_applied" : "sql_transactions");
        for (int index = 0; index < write.changes().size(); index++) {
            TableModel.Effect effect = model.apply(write.changes().get(index));
            if (effect.failsInSql()
                    || (index < write.rowCounts().size() && write.rowCounts().get(index) != effect.rowCount())) {
                findings.addViolation(
                        Promise.CORRECT_RESULTS,
                        "the change with index=%d has %s at timestamp=%d, but is committed in %s"
                                .formatted(index, effect, timestamp, write));
            }
        }
        findings.addCount("changes", write.changes().size());
        findings.addCount("sql_row_counts", write.rowCounts().size());
    }

    /** Call at the end of the history. */
    void checkAllApplied() {
        unappliedWrites.values().stream()
                .filter(write -> write.outcome() == SqlWrite.Outcome.COMMITTED)
                .forEach(write -> findings.addViolation(Promise.ATOMIC_DURABLE_COMMITS, "lost " + write));
    }
}
