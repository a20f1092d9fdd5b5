package dev.lockstep.simulation.engine;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Creates and drops named snapshots, reads them, and reads the views at any timestamp that a client has seen. */
final class HistoryClient extends BankClient {
    private static final int MAX_SNAPSHOT_COUNT = 6;

    /** The snapshots whose creation was acknowledged, and whose drop has not been requested. */
    private final NavigableMap<String, Long> timestampsByName = new TreeMap<>();

    private final Set<String> createdNames = new HashSet<>();
    private final SequencedSet<Read> expectedReads = new LinkedHashSet<>();
    private final boolean readsUnnamedTimestamps;
    private boolean isChangingSnapshots = true;
    private int nameNumber;

    private record Read(BankRelation relation, long timestamp) {}

    HistoryClient(
            Simulation simulation, BankOracle oracle, Supplier<Gateway> gateways, boolean readsUnnamedTimestamps) {
        super(simulation, oracle, gateways, 200);
        this.readsUnnamedTimestamps = readsUnnamedTimestamps;
    }

    /** Returns a client that expects this one's present snapshots on another cluster. */
    HistoryClient createSuccessor(BankOracle successorOracle, Supplier<Gateway> successorGateways) {
        HistoryClient successor = new HistoryClient(simulation, successorOracle, successorGateways, false);
        successor.timestampsByName.putAll(timestampsByName);
        successor.stopChangingSnapshots();
        return successor;
    }

    void stopChangingSnapshots() {
        isChangingSnapshots = false;
    }

    boolean hasSnapshots() {
        return !timestampsByName.isEmpty();
    }

    /** Returns whether each relation of each snapshot has since been read, and each view at timestamps of several ages. */
    BooleanSupplier expectReads() {
        for (BankRelation relation : BankRelation.values()) {
            timestampsByName.values().forEach(timestamp -> expectedReads.add(new Read(relation, timestamp)));
        }
        for (int count = 0; readsUnnamedTimestamps && count < 20; count++) {
            expectedReads.add(choosePastRead());
        }
        return expectedReads::isEmpty;
    }

    @Override
    void connect(Gateway gateway) {
        act(gateway);
    }

    @Override
    void act(Gateway gateway) {
        if (isChangingSnapshots && random.nextInt(10) == 0) {
            changeSnapshots(gateway);
        }
        if (hasSnapshots()) {
            BankRelation relation = BankRelation.values()[random.nextInt(BankRelation.values().length)];
            startRead(
                    gateway,
                    new Read(
                            relation,
                            List.copyOf(timestampsByName.values()).get(random.nextInt(timestampsByName.size()))));
            if (readsUnnamedTimestamps) {
                startRead(gateway, choosePastRead());
            }
        }
        expectedReads.stream().limit(4).toList().forEach(read -> startRead(gateway, read));
        disconnect();
    }

    /** A name is tried until it is known to exist, so attempts on several gateways overlap. The oldest snapshot is never dropped. */
    private void changeSnapshots(Gateway gateway) {
        if (timestampsByName.size() >= MAX_SNAPSHOT_COUNT) {
            String name = requireNonNull(timestampsByName.higherKey(timestampsByName.firstKey()));
            timestampsByName.remove(name);
            createdNames.remove(name);
            handleOutcome(
                    gateway.findSnapshotService().orElseThrow().dropSnapshot(name, () -> {}),
                    failure -> checkFailure(failure, List.of()),
                    existed -> Invariant.ACKNOWLEDGED_IS_SAVED.check(existed, "snapshot name=%s is lost", name));
        }
        int number = nameNumber;
        String name = "close_%04d".formatted(number);
        handleOutcome(
                gateway.findSnapshotService().orElseThrow().createSnapshot(name, null, () -> {}),
                failure -> checkFailure(failure, List.of()),
                result -> {
                    nameNumber = Math.max(nameNumber, number + 1);
                    result.ifPresent(creation -> {
                        Invariant.SERIAL_SQL_OUTCOME.check(
                                createdNames.add(name), "snapshot name=%s was created twice", name);
                        timestampsByName.put(name, creation.timestamp());
                    });
                });
    }

    private Read choosePastRead() {
        List<BankRelation> views =
                BankRelation.VIEWS.stream().filter(view -> !view.isTransient()).toList();
        long timestamp = oracle.getSeenTimestamp(Duration.ofNanos(random.nextLong(simulation.getNanos())));
        return new Read(views.get(random.nextInt(views.size())), Math.max(oracle.getFirstSeenTimestamp(), timestamp));
    }

    private void startRead(Gateway gateway, Read read) {
        boolean wasNamed = timestampsByName.containsValue(read.timestamp);
        handleOutcome(
                gateway.acquireSnapshot(new ReadOptions(read.timestamp, null, 0)),
                failure -> checkFailure(failure, List.of()),
                snapshot -> {
                    Invariant.ACKNOWLEDGED_IS_SAVED.check(
                            snapshot.stored() != null || !wasNamed || !timestampsByName.containsValue(read.timestamp),
                            "the snapshot of %s is lost",
                            read);
                    CatalogRelation relation = snapshot.catalog().findRelation(read.relation.getSqlName());
                    if (relation == null || (wasNamed && snapshot.stored() == null)) {
                        expectedReads.remove(read);
                        return;
                    }
                    Selection selection = Selection.createRandom(read.relation, random);
                    List<Column> columns = relation instanceof CatalogTable table
                            ? table.columns().subList(0, table.getOriginalColumnCount())
                            : relation.columns();
                    RowScan scan = gateway.openScan(
                            snapshot,
                            new ReadRequest(
                                    relation.id(),
                                    read.timestamp,
                                    selection.bindFilter(snapshot.catalog()),
                                    IntStream.range(0, columns.size()).boxed().toList(),
                                    ReadRequest.START));
                    handleOutcome(
                            fetchRows(scan, columns, new RowMultiset()),
                            failure -> checkRefusal(read, selection, snapshot, failure),
                            rows -> observeRows(read, selection, rows));
                });
    }

    private static CompletableFuture<RowMultiset> fetchRows(RowScan scan, List<Column> columns, RowMultiset rows) {
        return scan.fetchPages().thenCompose(result -> {
            result.pages().forEach(page -> rows.addEncodedRows(page.rows(), columns));
            return result.isLast() ? completedFuture(rows) : fetchRows(scan, columns, rows);
        });
    }

    private void observeRows(Read read, Selection selection, RowMultiset rows) {
        oracle.observeRows("a reader of the past", selection, read.timestamp, rows);
        expectedReads.remove(read);
    }

    /** A view may be refused only if it was backfilling or suspended, or its pool has skipped the timestamp or did not serve it. */
    private void checkRefusal(Read read, Selection selection, Snapshot snapshot, Throwable failure) {
        ErrorCode code = LockstepException.from(failure).getCode();
        if (code == ErrorCode.DIVISION_BY_ZERO) {
            observeRows(read, selection, RowMultiset.ERROR);
        } else if (!code.isRetryable()) {
            checkFailure(
                    failure,
                    read.relation == BankRelation.PAIRS
                            ? List.of(ErrorCode.TIMESTAMP_COMPACTED, ErrorCode.LIMIT_EXCEEDED)
                            : List.of(ErrorCode.TIMESTAMP_COMPACTED));
            int relationId =
                    snapshot.catalog().getRelation(read.relation.getSqlName()).id();
            oracle.checkAt(
                    read.timestamp,
                    () -> Invariant.AS_OF_WINDOW.check(
                            read.relation.isTransient()
                                    || !oracle.pools.isStored(snapshot.catalog(), relationId, read.timestamp),
                            "%s was refused: %s",
                            read,
                            failure));
            expectedReads.remove(read);
        }
    }
}
