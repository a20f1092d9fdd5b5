package dev.lockstep.simulation.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Checks what the clients observe against a from-scratch evaluation of the log.
 *
 * <p>It reads the order of the transactions from the sequencers, on a machine that no fault strikes. An observation is
 * checked as soon as the record of its timestamp is known there.
 */
final class BankOracle {
    private static final Duration FETCH_INTERVAL = Duration.ofMillis(100);

    private record TransactionId(String producer, long sequence) {}

    private record Position(long timestamp, int index) {}

    /** A feed that a gateway has ended at {@code cursor} because a view has moved. */
    record MoveExpiry(List<Selection> selections, List<Integer> viewIds, long cursor) {}

    final PoolOracle pools = new PoolOracle();
    private final Simulation simulation;
    private Map<TransactionId, List<BankChange>> transactions = new HashMap<>();
    private Map<String, SqlTransaction> sqlTransactions = new HashMap<>();
    private final Map<String, SqlTransaction.Outcome> sqlOutcomes = new HashMap<>();
    private final Map<TransactionId, Position> positions = new HashMap<>();
    private final NavigableMap<Long, BankState> states = new TreeMap<>(Map.of(0L, new BankState()));
    private final NavigableMap<Long, List<Runnable>> pendingChecks = new TreeMap<>();
    private final NavigableMap<Long, Long> seenTimestampsByNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    private boolean isClosed;
    private boolean hasStandby;

    BankOracle(Simulation simulation) {
        this.simulation = simulation;
    }

    void followLog(Environment environment, SequencerClient sequencers) {
        environment
                .getScheduler()
                .scheduleRepeating(
                        FETCH_INTERVAL,
                        () -> environment.whenComplete(
                                sequencers.fetchRecords(states.lastKey(), 1_000),
                                records -> records.forEach(this::applyRecord),
                                failure -> {
                                    if (!isClosed
                                            && !LockstepException.from(failure)
                                                    .getCode()
                                                    .isRetryable()) {
                                        environment.halt(failure);
                                    }
                                }));
    }

    /** Returns the oracle of a cluster whose log equals this one's through {@code timestamp}, and then diverges. */
    BankOracle forkAt(long timestamp) {
        BankOracle fork = new BankOracle(simulation);
        fork.hasStandby = hasStandby;
        fork.pools.copyPrefix(pools, timestamp);
        fork.states.putAll(states.headMap(timestamp, true));
        fork.positions.putAll(Maps.filterValues(positions, position -> position.timestamp <= timestamp));
        fork.seenTimestampsByNanos.put(simulation.getNanos(), fork.getCheckedTimestamp());
        return fork;
    }

    /** Returns the oracle of a standby, which knows this one's submissions until {@link #detachSubmissions}. */
    BankOracle createFollower() {
        hasStandby = true;
        BankOracle follower = forkAt(getCheckedTimestamp());
        follower.transactions = transactions;
        follower.sqlTransactions = sqlTransactions;
        return follower;
    }

    /** Ends this oracle and its clients, because another cluster continues the log. */
    void closeLog() {
        isClosed = true;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Returns whether the cluster is one of a primary and its standby, which can change their roles. */
    boolean hasStandby() {
        return hasStandby;
    }

    void detachSubmissions() {
        transactions = new HashMap<>(transactions);
    }

    /** Returns whether both logs have {@code timestamp}, and the same transactions up to it. */
    boolean agreesWith(BankOracle other, long timestamp) {
        return states.containsKey(timestamp)
                && states.headMap(timestamp, true)
                        .keySet()
                        .equals(other.states.headMap(timestamp, true).keySet())
                && forkAt(timestamp).positions.equals(other.forkAt(timestamp).positions);
    }

    /** Returns the number of the producer's transactions that are known to be in the log. */
    long countApplied(String producer) {
        return positions.keySet().stream()
                .filter(id -> id.producer.equals(producer))
                .count();
    }

    /** Returns the newest timestamp that any client had seen {@code age} ago. */
    long getSeenTimestamp(Duration age) {
        return requireNonNull(seenTimestampsByNanos.floorEntry(simulation.getNanos() - age.toNanos()))
                .getValue();
    }

    /** Returns the first timestamp that any client saw. There must be one. */
    long getFirstSeenTimestamp() {
        return requireNonNull(seenTimestampsByNanos.higherEntry(Long.MIN_VALUE)).getValue();
    }

    /** Returns the timestamp through which all observations are checked. */
    long getCheckedTimestamp() {
        return states.lastKey();
    }

    void observeSubmission(String producer, long sequence, List<BankChange> changes) {
        transactions.put(new TransactionId(producer, sequence), changes);
    }

    BankState copyNewestState() {
        return states.lastEntry().getValue().copyState();
    }

    /** Notes the only transaction of {@code producer}. */
    void observeSqlSubmission(String producer, SqlTransaction transaction) {
        observeSubmission(producer, 1, List.of());
        sqlTransactions.put(producer, transaction);
    }

    void observeSqlOutcome(String producer, long timestamp, SqlTransaction.Outcome outcome) {
        checkAt(
                timestamp,
                () -> Invariant.SERIAL_SQL_OUTCOME.check(
                        outcome.equals(sqlOutcomes.get(producer)),
                        "producer=%s got %s at timestamp=%d instead of %s",
                        producer,
                        outcome,
                        timestamp,
                        sqlOutcomes.get(producer)));
    }

    void observeAcknowledgment(String producer, long sequence, long timestamp, int index) {
        TransactionId id = new TransactionId(producer, sequence);
        checkAt(
                timestamp,
                () -> Invariant.ACKNOWLEDGED_IS_SAVED.check(
                        new Position(timestamp, index).equals(positions.get(id)),
                        "%s was acknowledged at timestamp=%d, index=%d, but the log has it at %s",
                        id,
                        timestamp,
                        index,
                        positions.get(id)));
    }

    void observeRows(String client, Selection selection, long timestamp, RowMultiset rows) {
        checkAt(timestamp, () -> {
            RowMultiset expected = evaluateRows(selection, timestamp);
            Invariant.FROM_SCRATCH_EQUALITY.check(
                    expected.equals(rows),
                    "%s saw %s at timestamp=%d as %s instead of %s",
                    client,
                    selection,
                    timestamp,
                    rows,
                    expected);
        });
    }

    /** Checks that one of the feed's views was in error at the handover of one of them, before {@code laterTimestamp}. */
    void observeMoveExpiry(MoveExpiry expiry, long laterTimestamp) {
        checkAt(
                laterTimestamp,
                () -> Invariant.EXACTLY_ONCE_FEED.check(
                        pools.listMoveTimestamps(expiry.viewIds, expiry.cursor, laterTimestamp).stream()
                                .map(states::lowerKey)
                                .anyMatch(handover -> expiry.selections.stream()
                                        .anyMatch(selection -> evaluateRows(selection, handover)
                                                .equals(RowMultiset.ERROR))),
                        "%s, but no view was in error at a move through timestamp=%d",
                        expiry,
                        laterTimestamp));
    }

    private RowMultiset evaluateRows(Selection selection, long timestamp) {
        return selection.evaluateRows(
                Migrator.selectInput(
                        requireNonNull(states.get(timestamp)), pools.getCatalog(timestamp), selection.relation()),
                timestamp);
    }

    /** Checks that an unmerged feed skipped no timestamp of its pools between two of its events. */
    void observeFeedStep(List<Integer> viewIds, long previousTimestamp, long timestamp) {
        checkAt(
                timestamp,
                () -> Invariant.EXACTLY_ONCE_FEED.check(
                        pools.findNextTimestamp(previousTimestamp, viewIds).equals(OptionalLong.of(timestamp)),
                        "a feed went from timestamp=%d to timestamp=%d",
                        previousTimestamp,
                        timestamp));
    }

    /** Runs {@code check} once the log is known through {@code timestamp}, which a client has seen. */
    void checkAt(long timestamp, Runnable check) {
        if (timestamp > getSeenTimestamp(Duration.ZERO)) {
            seenTimestampsByNanos.put(simulation.getNanos(), timestamp);
        }
        pendingChecks.computeIfAbsent(timestamp, _ -> new ArrayList<>()).add(check);
        runChecks();
    }

    private void runChecks() {
        while (!pendingChecks.isEmpty() && pendingChecks.firstKey() <= states.lastKey()) {
            Map.Entry<Long, List<Runnable>> checks = pendingChecks.pollFirstEntry();
            Invariant.RECORD_AGREEMENT.check(
                    states.containsKey(checks.getKey()),
                    "a client saw timestamp=%d, which is not in the log",
                    checks.getKey());
            checks.getValue().forEach(Runnable::run);
        }
    }

    private void applyRecord(TimestampRecord record) {
        if (isClosed || record.previousTimestamp() != states.lastKey()) {
            return;
        }
        BankState previous = states.lastEntry().getValue();
        BankState state = record.entries().isEmpty() ? previous : previous.copyState();
        for (InputEntry entry : record.entries()) {
            SqlTransaction transaction = sqlTransactions.get(entry.producer());
            if (transaction != null) {
                sqlOutcomes.put(entry.producer(), transaction.applyTo(state));
            }
        }
        // The writes of a transaction with DDL come first, and TableRecreator checks them.
        int index = record.catalog() != null
                        && !record.entries().isEmpty()
                        && record.entries().getFirst().producer() == null
                ? 1
                : 0;
        for (InputEntry entry : record.entries().subList(index, record.entries().size())) {
            for (long sequence = entry.getFirstAppliedSequence(); sequence <= entry.getLastSequence(); sequence++) {
                applyTransaction(
                        state,
                        new TransactionId(requireNonNull(entry.producer()), sequence),
                        new Position(record.timestamp(), index++));
            }
        }
        states.put(record.timestamp(), state);
        pools.applyRecord(record);
        runChecks();
    }

    private void applyTransaction(BankState state, TransactionId id, Position position) {
        boolean isNext =
                id.sequence() == 1 || positions.containsKey(new TransactionId(id.producer(), id.sequence() - 1));
        Invariant.EXACTLY_ONCE_INPUT.check(
                isNext && positions.put(id, position) == null, "%s is repeated or out of order", id);
        requireNonNull(transactions.get(id)).forEach(change -> change.applyTo(state));
    }
}
