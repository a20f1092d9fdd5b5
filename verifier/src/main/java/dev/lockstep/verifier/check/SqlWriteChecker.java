package dev.lockstep.verifier.check;

import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.SqlWrite;
import dev.lockstep.verifier.model.Change;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

    /** Returns the changes of a transaction that the cluster has applied at {@code timestamp}. */
    List<Change> takeChanges(long transactionId, long timestamp) {
        SqlWrite write = unappliedWrites.remove(transactionId);
        if (write == null) {
            findings.addViolation(
                    Promise.ATOMIC_DURABLE_COMMITS,
                    "SQL transaction=%d is applied at timestamp=%d, but was aborted or already applied"
                            .formatted(transactionId, timestamp));
            return List.of();
        }
        if (timestamp <= write.lowerTimestamp() || (write.timestamp() != 0 && write.timestamp() != timestamp)) {
            findings.addViolation(Promise.COMMIT_ORDER, "timestamp=%d contains %s".formatted(timestamp, write));
        }
        findings.incrementCount(
                write.outcome() == SqlWrite.Outcome.UNKNOWN ? "sql_unknown_outcomes_applied" : "sql_transactions");
        return write.changes();
    }

    /** Call at the end of the history. */
    void checkAllApplied() {
        unappliedWrites.values().stream()
                .filter(write -> write.outcome() == SqlWrite.Outcome.COMMITTED)
                .forEach(write -> findings.addViolation(Promise.ATOMIC_DURABLE_COMMITS, "lost " + write));
    }
}
