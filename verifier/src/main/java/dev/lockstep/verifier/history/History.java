package dev.lockstep.verifier.history;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.lockstep.verifier.model.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * What the clients have sent and received, until the checker takes it. Thread-safe.
 *
 * <p>A transaction must commit after every timestamp that was read before its submission. So the outcomes of all
 * transactions up to {@link #getResolvedTimestamp} are known, and the checker can run during the test.
 */
public final class History {
    private static final int MAX_QUEUED_EVENTS = 20_000;

    /** What had ended when a write began. */
    public record Submission(long readTimestamp, Position acknowledgedPosition) {}

    private final Findings findings;
    private final Multiset<Long> openSubmissions = TreeMultiset.create();
    private final NavigableMap<Position, Commit> commits = new TreeMap<>();
    private final List<SqlWrite> sqlWrites = new ArrayList<>();
    private final List<SqlAbort> sqlAborts = new ArrayList<>();
    private final Queue<List<Change>> sourceTransactions = new ArrayDeque<>();
    private final Queue<Observation> observations =
            new PriorityQueue<>(Comparator.comparingLong(Observation::timestamp));
    private final BlockingQueue<FeedEvent> referenceEvents = new LinkedBlockingQueue<>(MAX_QUEUED_EVENTS);
    private final Set<String> fallibleViewNames = new HashSet<>();
    private final FilteredResults filteredResults = new FilteredResults();
    private final PoolHistory pools;
    private long readTimestamp;
    private Position acknowledgedPosition = Position.START;

    public History(Findings findings) {
        this.findings = findings;
        this.pools = new PoolHistory(findings);
    }

    public PoolHistory getPools() {
        return pools;
    }

    public FilteredResults getFilteredResults() {
        return filteredResults;
    }

    public synchronized Submission beginSubmission() {
        openSubmissions.add(readTimestamp);
        return new Submission(readTimestamp, acknowledgedPosition);
    }

    /** Call after the outcome of each of its transactions has been recorded. */
    public synchronized void endSubmission(Submission submission) {
        openSubmissions.remove(submission.readTimestamp());
    }

    /** Records the first acknowledgment of a transaction that its producer submitted after {@code predecessor}. */
    public synchronized void recordCommit(Submission submission, Position predecessor, Commit commit) {
        Position position = commit.position();
        if (position.timestamp() <= submission.readTimestamp()
                || position.compareTo(submission.acknowledgedPosition()) <= 0
                || position.compareTo(predecessor) <= 0) {
            findings.addViolation(
                    Promise.COMMIT_ORDER,
                    "position=%s does not follow submission=%s and predecessor=%s"
                            .formatted(position, submission, predecessor));
        }
        if (commits.put(position, commit) != null) {
            findings.addViolation(Promise.COMMIT_ORDER, "two transactions have position=" + position);
        }
        raiseAcknowledgedPosition(position);
    }

    public synchronized void recordSqlWrite(Submission submission, SqlWrite write) {
        if (write.timestamp() != 0
                && write.timestamp() < submission.acknowledgedPosition().timestamp()) {
            findings.addViolation(
                    Promise.COMMIT_ORDER,
                    "SQL transaction=%d has timestamp=%d, before submission=%s"
                            .formatted(write.id(), write.timestamp(), submission));
        }
        sqlWrites.add(write);
        raiseAcknowledgedPosition(new Position(write.timestamp(), -1));
    }

    /** Call while a submission that began before the transaction is still open. */
    public synchronized void recordSqlAbort(SqlAbort abort) {
        sqlAborts.add(abort);
    }

    /** Call before the transactions are sent. */
    public synchronized void recordSourceTransactions(List<List<Change>> transactions) {
        sourceTransactions.addAll(transactions);
    }

    public synchronized boolean hasSourceTransactions() {
        return !sourceTransactions.isEmpty();
    }

    public synchronized List<Change> takeSourceTransaction() {
        return sourceTransactions.remove();
    }

    public synchronized void recordObservation(Observation observation) {
        readTimestamp = Math.max(readTimestamp, observation.timestamp());
        observations.add(observation);
    }

    /** Blocks while the checker is far behind. */
    public void recordReferenceEvent(FeedEvent event) throws InterruptedException {
        synchronized (this) {
            readTimestamp = Math.max(readTimestamp, event.timestamp());
            fallibleViewNames.addAll(event.failedRelations());
        }
        referenceEvents.put(event);
    }

    /** Returns whether the reference feed has ever reported the view to be in error. */
    public synchronized boolean hasFailed(String viewName) {
        return fallibleViewNames.contains(viewName);
    }

    /** Returns the highest timestamp that any client has read or had acknowledged: the minimum for a strict read. */
    public synchronized long getKnownTimestamp() {
        return Math.max(readTimestamp, acknowledgedPosition.timestamp());
    }

    public synchronized long getResolvedTimestamp() {
        return openSubmissions.isEmpty()
                ? readTimestamp
                : openSubmissions.iterator().next();
    }

    public synchronized int getUncheckedCommitCount() {
        return commits.size();
    }

    /** Removes the next event of the reference feed, if all outcomes up to its timestamp are known. */
    public @Nullable FeedEvent pollResolvedEvent() {
        FeedEvent event = referenceEvents.peek();
        return event != null && event.timestamp() <= getResolvedTimestamp() ? referenceEvents.poll() : null;
    }

    /** Removes the commits up to {@code timestamp}, in order. */
    public synchronized List<Commit> takeCommits(long timestamp) {
        Collection<Commit> head =
                commits.headMap(new Position(timestamp, Long.MAX_VALUE)).values();
        List<Commit> taken = new ArrayList<>(head);
        head.clear();
        return taken;
    }

    public synchronized List<SqlWrite> takeSqlWrites() {
        List<SqlWrite> taken = List.copyOf(sqlWrites);
        sqlWrites.clear();
        return taken;
    }

    public synchronized List<SqlAbort> takeSqlAborts() {
        List<SqlAbort> taken = List.copyOf(sqlAborts);
        sqlAborts.clear();
        return taken;
    }

    public synchronized List<Observation> takeObservations(long timestamp) {
        List<Observation> taken = new ArrayList<>();
        while (!observations.isEmpty() && observations.element().timestamp() <= timestamp) {
            taken.add(observations.remove());
        }
        return taken;
    }

    private void raiseAcknowledgedPosition(Position position) {
        if (position.compareTo(acknowledgedPosition) > 0) {
            acknowledgedPosition = position;
        }
    }
}
