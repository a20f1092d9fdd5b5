package dev.lockstep.verifier.check;

import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.SqlAbort;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.Row;
import dev.lockstep.verifier.model.TableModel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Requires a cause for each SQL abort. An aborted transaction has no position in the commit order, so it is evaluated on
 * every state between its two timestamps, and must fail with its SQLSTATE on one of them.
 */
final class SqlAbortChecker {
    private final Function<String, TableModel> tables;
    private final Findings findings;
    private final List<SqlAbort> futureAborts = new ArrayList<>();
    private final Set<SqlAbort> unexplainedAborts = new HashSet<>();

    /** The unexplained aborts whose rows have changed since their last evaluation. */
    private final Set<SqlAbort> changedAborts = new HashSet<>();

    SqlAbortChecker(Function<String, TableModel> tables, Findings findings) {
        this.tables = tables;
        this.findings = findings;
    }

    /** Call before the first transaction of {@code timestamp} is applied. */
    void beginTimestamp(long timestamp, List<SqlAbort> newAborts) {
        futureAborts.addAll(newAborts);
        futureAborts.stream()
                .filter(abort -> abort.lowerTimestamp() < timestamp)
                .forEach(changedAborts::add);
        futureAborts.removeAll(changedAborts);
        unexplainedAborts.addAll(changedAborts);
        evaluateChangedAborts();
    }

    /** Call for each row that is inserted or deleted. */
    void recordChangedRow(String tableName, Row row) {
        for (SqlAbort abort : unexplainedAborts) {
            if (abort.changes().stream()
                    .anyMatch(change -> change.table().equals(tableName)
                            && tables.apply(tableName).isReadBy(row, change))) {
                changedAborts.add(abort);
            }
        }
    }

    /** Call after each transaction. */
    void evaluateChangedAborts() {
        for (SqlAbort abort : changedAborts) {
            if (hasCause(abort)) {
                unexplainedAborts.remove(abort);
                findings.incrementCount("sql_abort_causes");
            }
        }
        changedAborts.clear();
    }

    void finishTimestamp(long timestamp) {
        for (SqlAbort abort : List.copyOf(unexplainedAborts)) {
            if (abort.upperTimestamp() <= timestamp) {
                unexplainedAborts.remove(abort);
                findings.addViolation(Promise.CORRECT_RESULTS, "no state of the tables explains " + abort);
            }
        }
    }

    private boolean hasCause(SqlAbort abort) {
        Map<String, TableModel> copies = new HashMap<>();
        for (int index = 0; index < abort.changes().size(); index++) {
            Change change = abort.changes().get(index);
            TableModel copy = copies.computeIfAbsent(
                    change.table(), name -> tables.apply(name).copyRowsReadBy(abort.changes()));
            boolean readsOverflow = copy.readsOverflow(change);
            TableModel.Effect effect = copy.applyChange(change);
            boolean fails = effect.failsInSql() || readsOverflow;
            String failureState =
                    change.operation() == Change.Operation.INSERT ? SqlAbort.DUPLICATE_KEY : SqlAbort.OVERFLOW;
            boolean isCause = index < abort.rowCounts().size()
                    ? abort.sqlState().equals(SqlAbort.CONFLICT)
                            && (fails || abort.rowCounts().get(index) != effect.rowCount())
                    : fails && abort.sqlState().equals(failureState);
            if (isCause) {
                return true;
            }
        }
        return false;
    }
}
