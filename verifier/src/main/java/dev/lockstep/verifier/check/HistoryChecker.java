package dev.lockstep.verifier.check;

import dev.lockstep.verifier.history.Commit;
import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.History;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.Timing;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.OrderWitness;
import dev.lockstep.verifier.model.Row;
import dev.lockstep.verifier.model.Schema;
import dev.lockstep.verifier.model.Table;
import dev.lockstep.verifier.model.TableModel;
import dev.lockstep.verifier.model.View;
import dev.lockstep.verifier.model.ZSet;
import dev.lockstep.verifier.oracle.Sample;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Checks a history one timestamp at a time. One thread calls it, but any may call the getters.
 *
 * <p>The acknowledged transactions are replayed on table models, which must equal the reference feed's mirror views at
 * every timestamp. All other observations must equal the reference feed. {@link #createSample} hands the tables and
 * views of one timestamp to the oracle, which closes the chain from transactions to results.
 */
public final class HistoryChecker {
    private final Schema schema;
    private final History history;
    private final Timing timing;
    private final Findings findings;
    private final Map<String, TableModel> tables = new LinkedHashMap<>();
    private final Map<String, View> mirrors = new HashMap<>();
    private final ReferenceViews reference;
    private final ObservationChecker observationChecker;
    private final SqlWriteChecker sqlWriteChecker;
    private long appliedCount;
    private long sqlCount;
    private long sourceCount;
    private long missedUpdateCount;
    private volatile long checkedTimestamp;
    private volatile long tableRowCount;

    public HistoryChecker(Schema schema, History history, Timing timing, Findings findings) {
        this.schema = schema;
        this.history = history;
        this.timing = timing;
        this.findings = findings;
        for (Table table : schema.tables()) {
            tables.put(table.name(), new TableModel(table));
            mirrors.put(table.name(), schema.getMirror(table.name()));
        }
        this.reference = new ReferenceViews(schema.views(), findings);
        this.observationChecker = new ObservationChecker(reference, findings);
        this.sqlWriteChecker = new SqlWriteChecker(findings);
    }

    public long getCheckedTimestamp() {
        return checkedTimestamp;
    }

    public long getTableRowCount() {
        return tableRowCount;
    }

    /** Returns false if the history has no further timestamp whose outcomes are all known. */
    public boolean checkNextTimestamp() {
        FeedEvent event = history.pollResolvedEvent();
        if (event != null) {
            reference.applyEvent(event);
            replayTransactions(event.timestamp());
            checkTables(event.timestamp());
            // The snapshot holds the missed updates from before the run.
            if (checkedTimestamp != 0) {
                checkMissedUpdates(event);
            }
            checkedTimestamp = event.timestamp();
            findings.incrementCount("timestamps");
        }
        history.takeObservations(checkedTimestamp).forEach(observationChecker::checkObservation);
        return event != null;
    }

    /** Call once the checked timestamp is that of a strict read which began after the last write had ended. */
    public void finishHistory() {
        sqlWriteChecker.addWrites(history.takeSqlWrites());
        sqlWriteChecker.checkAllApplied();
        List<Commit> commits = history.takeCommits(Long.MAX_VALUE);
        if (!commits.isEmpty()) {
            findings.addViolation(
                    Promise.ATOMIC_DURABLE_COMMITS,
                    "%d commits from position=%s were never published"
                            .formatted(commits.size(), commits.getFirst().position()));
        }
    }

    /** Copies the state at the checked timestamp. */
    public Sample createSample() {
        Map<String, ZSet> tableRows = new HashMap<>();
        tables.forEach((name, table) -> tableRows.put(name, table.getRows().copy()));
        Map<View, Optional<ZSet>> viewRows = new LinkedHashMap<>();
        for (View view : schema.getViews(View.Kind.QUERY)) {
            viewRows.put(
                    view,
                    reference.isFailed(view)
                            ? Optional.empty()
                            : Optional.of(reference.getRows(view).copy()));
        }
        return new Sample(checkedTimestamp, tableRows, viewRows);
    }

    private void replayTransactions(long timestamp) {
        List<Commit> commits = history.takeCommits(timestamp);
        sqlWriteChecker.addWrites(history.takeSqlWrites());
        timing.recordLatencies(commits);
        Iterator<Commit> remaining = commits.iterator();
        for (Row witness : getMirrorRows(OrderWitness.TABLE_NAME).getWeights().keySet()) {
            for (OrderWitness.Entry entry : OrderWitness.getEntries(witness, sqlCount)) {
                while (appliedCount < entry.appliedCount() && remaining.hasNext()) {
                    applyCommit(remaining.next(), timestamp);
                }
                applyChanges(sqlWriteChecker.takeChanges(entry.transactionId(), timestamp));
                applyChanges(List.of(OrderWitness.createLogUpdate(witness)));
                sqlCount++;
            }
            for (;
                    sourceCount < OrderWitness.getSourceCount(witness) && history.hasSourceTransactions();
                    sourceCount++) {
                applyChanges(history.takeSourceTransaction());
                findings.incrementCount("source_transactions");
            }
        }
        remaining.forEachRemaining(commit -> applyCommit(commit, timestamp));
    }

    private void applyCommit(Commit commit, long timestamp) {
        if (commit.position().timestamp() != timestamp) {
            findings.addViolation(
                    Promise.EXACTLY_ONCE_FEEDS,
                    "the reference feed lacks the timestamp of acknowledged position=" + commit.position());
        }
        applyChanges(commit.changes());
        appliedCount++;
        findings.incrementCount("transactions");
    }

    private void applyChanges(List<Change> changes) {
        for (Change change : changes) {
            TableModel table = Objects.requireNonNull(tables.get(change.table()), change.table());
            missedUpdateCount += table.applyChange(change) ? 0 : 1;
        }
        findings.addCount("changes", changes.size());
    }

    private void checkTables(long timestamp) {
        long rowCount = 0;
        for (Map.Entry<String, TableModel> table : tables.entrySet()) {
            ZSet expected = table.getValue().getRows();
            ZSet actual = getMirrorRows(table.getKey());
            rowCount += expected.getDigest().rowCount();
            if (!actual.getDigest().equals(expected.getDigest())) {
                findings.addViolation(
                        Promise.ATOMIC_DURABLE_COMMITS,
                        "table=%s at timestamp=%d: %s"
                                .formatted(table.getKey(), timestamp, actual.describeDifference(expected)));
            }
        }
        tableRowCount = rowCount;
    }

    private void checkMissedUpdates(FeedEvent event) {
        List<FeedEvent.WeightedRow> changes = event.getChanges(
                schema.getViews(View.Kind.MISSED_UPDATES).getFirst().name());
        long reportedCount =
                changes.stream().mapToLong(FeedEvent.WeightedRow::weight).sum();
        String timestamp = Long.toString(event.timestamp());
        if (reportedCount != missedUpdateCount
                || !changes.stream().allMatch(change -> change.row().getValue(0).equals(timestamp))) {
            findings.addViolation(
                    Promise.MISSED_UPDATES,
                    "timestamp=%s reports missedUpdates=%s, expected count=%d"
                            .formatted(timestamp, changes, missedUpdateCount));
        }
        findings.addCount("missed_updates", missedUpdateCount);
        missedUpdateCount = 0;
    }

    private ZSet getMirrorRows(String tableName) {
        return reference.getRows(Objects.requireNonNull(mirrors.get(tableName)));
    }
}
