package dev.lockstep.verifier.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.verifier.history.Commit;
import dev.lockstep.verifier.history.FeedEvent;
import dev.lockstep.verifier.history.FilteredResults;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.History;
import dev.lockstep.verifier.history.Promise;
import dev.lockstep.verifier.history.Timing;
import dev.lockstep.verifier.model.Change;
import dev.lockstep.verifier.model.Digest;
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
    private final SqlAbortChecker sqlAbortChecker;
    private final Multiset<String> missedUpdateTables = HashMultiset.create();
    private long appliedCount;
    private long sqlCount;
    private long sourceCount;
    private volatile long checkedTimestamp;
    private volatile long tableRowCount;

    public HistoryChecker(Schema schema, History history, Timing timing, Findings findings) {
        this.schema = schema;
        this.history = history;
        this.timing = timing;
        this.findings = findings;
        this.sqlAbortChecker = new SqlAbortChecker(this::getTable, findings);
        for (Table table : schema.tables()) {
            View mirror = schema.getMirror(table.name());
            tables.put(
                    table.name(),
                    new TableModel(
                            table, mirror::matchesFilter, row -> sqlAbortChecker.recordChangedRow(table.name(), row)));
            mirrors.put(table.name(), mirror);
        }
        this.reference = new ReferenceViews(schema.views(), findings);
        this.observationChecker =
                new ObservationChecker(reference, history.getFilteredResults(), history.getPools(), findings);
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
            sqlAbortChecker.beginTimestamp(event.timestamp(), history.takeSqlAborts());
            replayTransactions(event.timestamp());
            sqlAbortChecker.finishTimestamp(event.timestamp());
            checkTables(event.timestamp());
            recordFilteredTables(event.timestamp());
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
        Map<String, ZSet> exactRows = new HashMap<>();
        tables.forEach((name, table) -> {
            tableRows.put(name, table.copyStorableRows());
            if (table.hasOverflow()) {
                exactRows.put(name, table.getRows().copy());
            }
        });
        Map<View, Optional<ZSet>> viewRows = new LinkedHashMap<>();
        for (View view : schema.getViews(View.Kind.QUERY)) {
            viewRows.put(
                    view,
                    reference.isFailed(view)
                            ? Optional.empty()
                            : Optional.of(reference.getRows(view).copy()));
        }
        return new Sample(checkedTimestamp, tableRows, exactRows, viewRows);
    }

    /** Takes the oracle's rows of a filtered query whose view is in error. Any thread may call it. */
    public void addFilteredResult(long timestamp, View view, Digest digest) {
        history.getFilteredResults().addSampledResult(timestamp, view, digest);
    }

    private void replayTransactions(long timestamp) {
        List<Commit> commits = history.takeCommits(timestamp);
        sqlWriteChecker.addWrites(history.takeSqlWrites());
        timing.recordLatencies(commits);
        Iterator<Commit> remaining = commits.iterator();
        for (Row witness : reference
                .getRows(getMirror(OrderWitness.TABLE_NAME))
                .getWeights()
                .keySet()) {
            for (OrderWitness.Entry entry : OrderWitness.getEntries(witness, sqlCount)) {
                while (appliedCount < entry.appliedCount() && remaining.hasNext()) {
                    applyCommit(remaining.next(), timestamp);
                }
                sqlWriteChecker.applyWrite(entry.transactionId(), timestamp, this::applyChange);
                applyChange(OrderWitness.createLogUpdate(witness, ++sqlCount));
                sqlAbortChecker.evaluateChangedAborts();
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
        changes.forEach(this::applyChange);
        sqlAbortChecker.evaluateChangedAborts();
        findings.addCount("changes", changes.size());
    }

    private TableModel.Effect applyChange(Change change) {
        TableModel.Effect effect = getTable(change.table()).applyChange(change);
        if (effect.isMissedUpdate()) {
            missedUpdateTables.add(change.table());
        }
        return effect;
    }

    private void checkTables(long timestamp) {
        tables.forEach((name, table) -> findDifference(table, getMirror(name))
                .ifPresent(difference -> findings.addViolation(
                        Promise.ATOMIC_DURABLE_COMMITS,
                        "table=%s at timestamp=%d: %s".formatted(name, timestamp, difference))));
        tableRowCount = tables.values().stream()
                .mapToLong(table -> table.getRows().getDigest().rowCount())
                .sum();
    }

    /** If the filter accepts an overflowed row, the digest has its exact sum, and so equals that of no possible answer. */
    private void recordFilteredTables(long timestamp) {
        FilteredResults results = history.getFilteredResults();
        results.removeResultsBefore(reference.getTimeline().firstKey());
        tables.forEach((name, table) -> {
            if (table.hasOverflow()) {
                results.addResult(timestamp, getMirror(name), table.getFilteredDigest());
            }
        });
    }

    private Optional<String> findDifference(TableModel table, View mirror) {
        if (table.hasOverflow() != reference.isFailed(mirror)) {
            return Optional.of(table.hasOverflow() ? "an overflow is not reported" : "an error has no cause");
        }
        if (table.hasOverflow()) {
            findings.incrementCount("overflowed_tables");
            return Optional.empty();
        }
        ZSet actual = reference.getRows(mirror);
        return actual.getDigest().equals(table.getRows().getDigest())
                ? Optional.empty()
                : Optional.of(actual.describeDifference(table.getRows()));
    }

    private void checkMissedUpdates(FeedEvent event) {
        ZSet expected = new ZSet();
        missedUpdateTables.forEachEntry((name, count) ->
                expected.add(Row.create(List.of(Long.toString(event.timestamp()), name)), count));
        ZSet actual = new ZSet();
        event.getChanges(schema.getViews(View.Kind.MISSED_UPDATES).getFirst().name())
                .forEach(change -> actual.add(change.row(), change.weight()));
        if (!actual.getDigest().equals(expected.getDigest())) {
            findings.addViolation(
                    Promise.MISSED_UPDATES,
                    "missed updates at timestamp=%d: %s"
                            .formatted(event.timestamp(), actual.describeDifference(expected)));
        }
        findings.addCount("missed_updates", missedUpdateTables.size());
        missedUpdateTables.clear();
    }

    private TableModel getTable(String name) {
        return Objects.requireNonNull(tables.get(name), name);
    }

    private View getMirror(String tableName) {
        return Objects.requireNonNull(mirrors.get(tableName));
    }
}
