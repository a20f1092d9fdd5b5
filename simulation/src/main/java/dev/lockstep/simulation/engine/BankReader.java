package dev.lockstep.simulation.engine;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Scans or looks up two relations at one timestamp: strictly, with a freshness bound, or as of a timestamp that it saw earlier. */
final class BankReader extends BankClient {
    private static final int WINDOW_MILLIS = 60_000;
    private static final int RECENT_MILLIS = 2_000;

    /** The relations that {@link #expectPastReads} still waits for. */
    private final Set<BankRelation> unreadRelations = EnumSet.noneOf(BankRelation.class);

    BankReader(Simulation simulation, BankOracle oracle, Supplier<Gateway> gateways) {
        super(simulation, oracle, gateways, 120);
    }

    /** Returns whether each permanent relation has since been read as of a time before the faults, or the window's start. */
    BooleanSupplier expectPastReads() {
        unreadRelations.addAll(EnumSet.complementOf(EnumSet.of(BankRelation.PAIRS, BankRelation.POSTED)));
        return unreadRelations::isEmpty;
    }

    @Override
    void connect(Gateway gateway) {
        act(gateway);
    }

    /** Each read goes to a new gateway, so that nothing but the protocol keeps its timestamps increasing. */
    @Override
    void act(Gateway gateway) {
        Duration age = Duration.ofMillis(random.nextInt(RECENT_MILLIS));
        long recentTimestamp = oracle.getSeenTimestamp(age);
        long ownTimestamp = getProgressTimestamp();
        switch (recentTimestamp == 0 ? 0 : random.nextInt(5)) {
            case 1 -> readAsOf(gateway, recentTimestamp, selectRandomRelations());
            case 2 -> {
                long maxAgeMillis = Math.min(simulation.getNanos() / 1_000_000, WINDOW_MILLIS);
                readAsOf(gateway, getPastTimestamp(random.nextLong(maxAgeMillis)), selectRandomRelations());
            }
            case 3 ->
                readRelations(
                        gateway,
                        new ReadOptions(null, age.toMillis(), ownTimestamp),
                        Math.max(recentTimestamp, ownTimestamp),
                        selectRandomRelations(),
                        _ -> {});
            default ->
                readRelations(
                        gateway,
                        ReadOptions.STRICT,
                        oracle.getSeenTimestamp(Duration.ZERO),
                        selectRandomRelations(),
                        _ -> {});
        }
        if (!unreadRelations.isEmpty()) {
            long timestamp = getPastTimestamp(WINDOW_MILLIS);
            readRelations(
                    gateway,
                    new ReadOptions(timestamp, null, 0),
                    timestamp,
                    List.copyOf(unreadRelations),
                    unreadRelations::remove);
        }
        disconnect();
    }

    private long getPastTimestamp(long ageMillis) {
        return Math.max(oracle.getFirstSeenTimestamp(), oracle.getSeenTimestamp(Duration.ofMillis(ageMillis)));
    }

    private List<BankRelation> selectRandomRelations() {
        return random.ints(2, 0, BankRelation.values().length)
                .mapToObj(index -> BankRelation.values()[index])
                .toList();
    }

    private void readAsOf(Gateway gateway, long timestamp, List<BankRelation> relations) {
        readRelations(gateway, new ReadOptions(timestamp, null, 0), timestamp, relations, _ -> {});
    }

    private void readRelations(
            Gateway gateway,
            ReadOptions options,
            long minTimestamp,
            List<BankRelation> relations,
            Consumer<BankRelation> listener) {
        Catalog catalog = gateway.getCachedCatalog();
        List<Integer> relationIds = relations.stream()
                .map(relation -> catalog.findRelation(relation.getSqlName()))
                .filter(Objects::nonNull)
                .map(CatalogRelation::id)
                .toList();
        handleOutcome(
                gateway.acquireSnapshot(options.withRelations(catalog, relationIds)),
                failure -> checkFailure(failure, List.of()),
                snapshot -> {
                    Invariant.STRICT_READ_FRESHNESS.check(
                            snapshot.timestamp() >= minTimestamp,
                            "%s got timestamp=%d, below %d",
                            options,
                            snapshot.timestamp(),
                            minTimestamp);
                    for (BankRelation relation : relations) {
                        if (snapshot.catalog().findRelation(relation.getSqlName()) != null) {
                            new Scan(gateway, snapshot, Selection.createRandom(relation, random), listener)
                                    .fetchPages();
                        }
                    }
                });
    }

    private final class Scan {
        final Gateway gateway;
        final Catalog catalog;
        final int relationId;
        final long creationVersion;
        final RowScan scan;
        final Selection selection;
        final List<Column> columns;
        final long timestamp;
        final Consumer<BankRelation> listener;
        final RowMultiset rows = new RowMultiset();

        Scan(Gateway gateway, Snapshot snapshot, Selection selection, Consumer<BankRelation> listener) {
            CatalogRelation stored =
                    snapshot.catalog().getRelation(selection.relation().getSqlName());
            this.gateway = gateway;
            this.catalog = snapshot.catalog();
            this.relationId = stored.id();
            this.creationVersion = snapshot.catalog().getCreationVersion(stored.id());
            this.selection = selection;
            this.columns = stored instanceof CatalogTable table
                    ? table.columns().subList(0, table.getOriginalColumnCount())
                    : stored.columns();
            this.timestamp = snapshot.timestamp();
            this.listener = listener;
            this.scan = gateway.openScan(
                    snapshot,
                    new ReadRequest(
                            stored.id(),
                            timestamp,
                            selection.bindFilter(snapshot.catalog()),
                            IntStream.range(0, columns.size()).boxed().toList(),
                            ReadRequest.START));
        }

        void handleFailure(Throwable failure) {
            if (catalog.hasPlacements() && LockstepException.from(failure).getCode() == ErrorCode.TIMESTAMP_COMPACTED) {
                oracle.checkAt(timestamp, () -> {
                    if (oracle.pools.isStored(catalog, relationId, timestamp)) {
                        checkRefusal(failure);
                    } else {
                        listener.accept(selection.relation());
                    }
                });
            } else {
                checkRefusal(failure);
            }
        }

        void checkRefusal(Throwable failure) {
            ErrorCode code = LockstepException.from(failure).getCode();
            if (code == ErrorCode.DIVISION_BY_ZERO) {
                observeRows(RowMultiset.ERROR);
            } else if (selection.relation() == BankRelation.PAIRS && code == ErrorCode.LIMIT_EXCEEDED) {
                recordProgress(timestamp);
            } else if (selection.relation().isTransient()) {
                checkFailure(failure, List.of(ErrorCode.TIMESTAMP_COMPACTED, ErrorCode.UNDEFINED_TABLE));
                if (!code.isRetryable() && simulation.getWallMillis() - timestamp <= WINDOW_MILLIS) {
                    checkViewWasReplaced(failure);
                }
            } else if (code == ErrorCode.TIMESTAMP_COMPACTED) {
                long ageMillis = simulation.getWallMillis() - timestamp;
                Invariant.AS_OF_WINDOW.check(
                        ageMillis > WINDOW_MILLIS, "%s was refused at ageMillis=%d: %s", selection, ageMillis, failure);
            } else {
                checkFailure(failure, List.of());
            }
        }

        /** A view may be refused only before its activation, or once it has been dropped or rebuilt. */
        void checkViewWasReplaced(Throwable refusal) {
            CompletableFuture<Boolean> isReadable = gateway.areViewsActive(
                            new Snapshot(timestamp, catalog), List.of(relationId))
                    .thenCombine(
                            gateway.fetchCatalog(),
                            (isActive, newest) -> isActive && newest.getCreationVersion(relationId) == creationVersion);
            handleOutcome(
                    isReadable,
                    failure -> checkFailure(failure, List.of(ErrorCode.TIMESTAMP_COMPACTED)),
                    wasReadable -> Invariant.AS_OF_WINDOW.check(
                            !wasReadable, "%s was refused at timestamp=%d: %s", selection, timestamp, refusal));
        }

        void observeRows(RowMultiset observed) {
            oracle.observeRows("a reader", selection, timestamp, observed);
            listener.accept(selection.relation());
        }

        void fetchPages() {
            handleOutcome(scan.fetchPages(), this::handleFailure, result -> {
                result.pages().forEach(page -> rows.addEncodedRows(page.rows(), columns));
                if (result.isLast()) {
                    observeRows(rows);
                    recordProgress(timestamp);
                } else {
                    fetchPages();
                }
            });
        }
    }
}
