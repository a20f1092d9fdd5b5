package dev.lockstep.gateway.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.ViewPlacement;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.BarrierTimestamp;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.rpc.Futures;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Follows the output of every pool that has had a view, and sends each read to its view's pool. Confined to the event loop, except where noted. */
public final class PoolReaders {
    /** Receives the output of all pools. */
    public interface Listener {
        /** Gets each timestamp before any request that waits for it continues. */
        void publishTimestamp(String pool, CompletedTimestamp completed);

        /** Gets each timestamp once reads can choose it. */
        void finishPublication(String pool, CompletedTimestamp completed);

        /** See {@link WorkerClient#setDiscardListener}. */
        void discardCursors(String pool);
    }

    private static final int MAX_CACHED_BARRIER_COUNT = 1024;

    private final Environment environment;
    private final SequencerClient sequencer;
    private final CatalogCache catalogs;
    private final WorkerClient defaultWorkers;
    private final Listener listener;
    private final Map<String, PoolReader> readers = new ConcurrentSkipListMap<>();
    private final ViewWaiters viewWaiters;
    private final SequencedMap<Long, CompletableFuture<BarrierTimestamp>> barriersByVersion = new LinkedHashMap<>();
    private LongFunction<Runnable> timestampHolder = _ -> () -> {};

    public PoolReaders(
            Environment environment,
            SequencerClient sequencer,
            CatalogCache catalogs,
            WorkerClient defaultWorkers,
            Listener listener) {
        this.environment = environment;
        this.sequencer = sequencer;
        this.catalogs = catalogs;
        this.defaultWorkers = defaultWorkers;
        this.listener = listener;
        this.viewWaiters = new ViewWaiters(catalogs, this);
        openReader(Pools.DEFAULT);
    }

    /** Thread-safe. */
    public PoolReader getDefaultReader() {
        return requireNonNull(readers.get(Pools.DEFAULT));
    }

    public PoolReader openReader(String pool) {
        return readers.computeIfAbsent(pool, this::connectReader);
    }

    /** Returns the reader of the pool that serves a relation in {@code catalog}. */
    public PoolReader openReader(Catalog catalog, int relationId) {
        return openReader(catalog.getPlacement(relationId).pool());
    }

    public ViewWaiters getViewWaiters() {
        return viewWaiters;
    }

    /** Returns the causes of the views that are suspended in the pools that serve them, by view id. Thread-safe. */
    public Map<Integer, FailureCause> getFailedViews() {
        Catalog catalog = catalogs.getCatalog();
        Map<Integer, FailureCause> causes = new TreeMap<>();
        readers.forEach((pool, reader) -> causes.putAll(Maps.filterKeys(
                reader.timeline().getFailedViews(),
                viewId -> catalog.getPlacement(viewId).pool().equals(pool))));
        return causes;
    }

    /** Returns the newest timestamp that the default pool and all of {@code pools} are known to have published, or 0. */
    long findCommonTimestamp(Set<String> pools) {
        return findSharedTimestamp(includeDefault(pools));
    }

    private static Set<String> includeDefault(Set<String> pools) {
        return Sets.union(pools, Set.of(Pools.DEFAULT));
    }

    /** Like {@link #findCommonTimestamp}, but it considers the default pool only if {@code pools} names it. */
    private long findSharedTimestamp(Set<String> pools) {
        long timestamp = findSlowestTimeline(pools).getPublishedTimestamp();
        for (long previous = -1; timestamp != previous; ) {
            previous = timestamp;
            // The default pool computes every timestamp.
            for (String pool : Sets.filter(pools, pool -> !Pools.isDefault(pool))) {
                timestamp = openReader(pool)
                        .cursors()
                        .findRecentTimestamp(timestamp)
                        .orElse(0);
            }
        }
        return timestamp;
    }

    /** Returns a snapshot at a timestamp that the default pool and all of {@code pools} compute and that is not before {@code strict}, so it is strict too. */
    public CompletableFuture<Snapshot> advanceSnapshot(Snapshot strict, Set<String> pools) {
        return advanceInPools(strict, includeDefault(pools));
    }

    /** Like {@link #advanceSnapshot}, but it waits for the default pool only if {@code pools} names it. */
    public CompletableFuture<Snapshot> advanceInPools(Snapshot strict, Set<String> pools) {
        if (pools.stream().allMatch(Pools::isDefault)) {
            return completedFuture(strict);
        }
        CompletableFuture<Long> sharedTimestamp = awaitSharedTimestamp(pools, strict.timestamp());
        // The steps of a slow pool can outlast the undo logs of the others.
        Runnable release = timestampHolder.apply(strict.timestamp());
        return sharedTimestamp
                .whenComplete((_, _) -> release.run())
                .thenApply(timestamp -> new Snapshot(timestamp, catalogs.getCatalogAt(timestamp)));
    }

    /** Sets the function that keeps a timestamp and all later ones readable, until its result is run. */
    void setTimestampHolder(LongFunction<Runnable> holder) {
        timestampHolder = holder;
    }

    CompletableFuture<Long> awaitCommonTimestamp(Set<String> pools, long minTimestamp) {
        return awaitSharedTimestamp(includeDefault(pools), minTimestamp);
    }

    /** The sequencers issue such a timestamp for each step of the slowest pool. A pool that stalls fails the wait. */
    private CompletableFuture<Long> awaitSharedTimestamp(Set<String> pools, long minTimestamp) {
        long timestamp = findSharedTimestamp(pools);
        if (timestamp >= minTimestamp) {
            return completedFuture(timestamp);
        }
        Timeline slowest = findSlowestTimeline(pools);
        return slowest.awaitTimestamp(slowest.getPublishedTimestamp() + 1)
                .thenCompose(_ -> awaitSharedTimestamp(pools, minTimestamp));
    }

    private Timeline findSlowestTimeline(Set<String> pools) {
        return pools.stream()
                .map(pool -> openReader(pool).timeline())
                .min(Comparator.comparingLong(Timeline::getPublishedTimestamp))
                .orElseThrow();
    }

    /** Returns the longest time for which a pool of {@code viewIds} has published nothing, or Long.MAX_VALUE if that is unknown. Thread-safe. */
    public long getStallMillis(List<Integer> viewIds) {
        Catalog catalog = catalogs.getCatalog();
        return viewIds.stream()
                .map(viewId -> readers.get(catalog.getPlacement(viewId).pool()))
                .mapToLong(reader ->
                        reader == null ? Long.MAX_VALUE : reader.timeline().getStallMillis())
                .max()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns whether the backfills of {@code viewIds} have ended at the snapshot, once their pools have passed it. */
    public CompletableFuture<Boolean> areViewsActive(Snapshot snapshot, Collection<Integer> viewIds) {
        Catalog catalog = snapshot.catalog();
        return Futures.collectAll(viewIds.stream()
                        .map(viewId -> openReader(catalog, viewId)
                                .viewStates()
                                .isViewActive(viewId, catalog.getActivationVersion(viewId), snapshot.timestamp()))
                        .toList())
                .thenApply(results -> !results.contains(false));
    }

    /** Opens a scan that fails with TIMESTAMP_COMPACTED if the relation's pool has skipped the snapshot's timestamp. Thread-safe. */
    public RowScan openScan(Snapshot snapshot, ReadRequest request) {
        int relationId = request.relationId();
        if (snapshot.catalog().getPlacement(relationId).equals(ViewPlacement.DEFAULT)) {
            return createScan(getDefaultReader(), snapshot, request);
        }
        Supplier<CompletableFuture<RowScan>> scan = Suppliers.memoize(() -> EventLoopCalls.callOnEventLoop(
                environment,
                () -> isComputed(snapshot, relationId).thenCompose(isComputed -> {
                    PoolReader reader = openReader(snapshot.catalog(), relationId);
                    if (isComputed) {
                        return completedFuture(createScan(reader, snapshot, request));
                    }
                    return new FormerErrors(environment, this)
                            .findError(snapshot, relationId)
                            .thenApply(state -> {
                                String name = snapshot.catalog()
                                        .getRelation(relationId)
                                        .name();
                                state.ifPresent(former -> former.checkNoError(name));
                                throw LockstepException.format(
                                        ErrorCode.TIMESTAMP_COMPACTED,
                                        "pool=%s has not computed view \"%s\" at timestamp=%d",
                                        reader.pool(),
                                        name,
                                        snapshot.timestamp());
                            });
                })));
        return () -> scan.get().thenCompose(RowScan::fetchPages);
    }

    /** See {@link dev.lockstep.query.Backend#hasFreedRows}. */
    public CompletableFuture<Boolean> hasFreedRows(Snapshot snapshot, int viewId) {
        Catalog catalog = snapshot.catalog();
        return isComputed(snapshot, viewId).thenCompose(isComputed -> {
            if (!isComputed) {
                return snapshot.isAsOf()
                        ? new FormerErrors(environment, this)
                                .findError(snapshot, viewId)
                                .thenCompose(error -> error.isPresent()
                                        ? completedFuture(false)
                                        : isCatalogCommitted(catalog.getFirstVersion(viewId), snapshot.timestamp()))
                        : completedFuture(true);
            }
            return snapshot.isAsOf() && FreedViews.isDroppedOrRebuilt(catalog, viewId)
                    ? openReader(catalog, viewId).getFreedViews().hasFreedRows(snapshot, viewId)
                    : completedFuture(false);
        });
    }

    public CompletableFuture<Boolean> isViewInError(Snapshot snapshot, int viewId) {
        return new FormerErrors(environment, this)
                .findError(snapshot, viewId)
                .thenCompose(error -> error.isPresent()
                        ? completedFuture(true)
                        : openReader(snapshot.catalog(), viewId).getFreedViews().isViewInError(snapshot, viewId));
    }

    /** See {@link dev.lockstep.query.Backend#mayHaveFormerError}. */
    public CompletableFuture<Boolean> mayHaveFormerError(Snapshot snapshot, int viewId) {
        return new FormerErrors(environment, this).mayHaveError(snapshot, viewId);
    }

    /** See {@link dev.lockstep.query.Backend#isCatalogCommitted}. */
    public CompletableFuture<Boolean> isCatalogCommitted(long version, long timestamp) {
        return getDefaultReader()
                .viewStates()
                .isCatalogActive(version, timestamp)
                .thenCompose(isActive -> isActive
                        ? completedFuture(true)
                        : sequencer
                                .getCatalogVersion(timestamp)
                                .thenApply(committedVersion -> version <= committedVersion));
    }

    /** Returns the timestamp that precedes the catalog {@code version} of a move. It outlasts the version's record. */
    public CompletableFuture<BarrierTimestamp> fetchBarrier(long version) {
        barriersByVersion.values().removeIf(CompletableFuture::isCompletedExceptionally);
        if (barriersByVersion.size() > MAX_CACHED_BARRIER_COUNT) {
            barriersByVersion.pollFirstEntry();
        }
        return barriersByVersion.computeIfAbsent(version, sequencer::getBarrier);
    }

    /** Returns whether the view's pool served it at the snapshot, and has computed that timestamp. */
    private CompletableFuture<Boolean> isComputed(Snapshot snapshot, int viewId) {
        ViewPlacement placement = snapshot.catalog().getPlacement(viewId);
        return hasComputed(placement.pool(), snapshot)
                .thenCompose(isComputed ->
                        isComputed && snapshot.isAsOf() && !placement.moves().isEmpty()
                                ? followsLastMove(placement, snapshot.timestamp())
                                : completedFuture(isComputed));
    }

    private CompletableFuture<Boolean> followsLastMove(ViewPlacement placement, long timeMillis) {
        return fetchBarrier(placement.moves().getLast().version())
                .thenCompose(barrier -> timeMillis <= barrier.timestamp()
                        ? completedFuture(false)
                        : openReader(placement.pool())
                                .cursors()
                                .findReadTimestamp(timeMillis)
                                .thenApply(timestamp -> timestamp > barrier.timestamp()));
    }

    /** Returns whether {@code pool} has computed the timestamp that a snapshot reads. Only a time between two of its timestamps needs the default pool's history. */
    public CompletableFuture<Boolean> hasComputed(String pool, Snapshot snapshot) {
        if (Pools.isDefault(pool)) {
            return completedFuture(true);
        }
        return openReader(pool)
                .cursors()
                .findLastTimestamp(snapshot.timestamp())
                .thenCompose(last -> last == snapshot.timestamp() || !snapshot.isAsOf()
                        ? completedFuture(last == snapshot.timestamp())
                        : getDefaultReader()
                                .cursors()
                                .findReadTimestamp(snapshot.timestamp())
                                .thenApply(last::equals))
                .exceptionallyCompose(failure -> LockstepException.from(failure).getCode() == ErrorCode.CURSOR_EXPIRED
                        ? completedFuture(false)
                        : failedFuture(failure));
    }

    private RowScan createScan(PoolReader reader, Snapshot snapshot, ReadRequest request) {
        return new ClusterScan(environment, reader.router(), reader.viewStates(), snapshot, request);
    }

    private PoolReader connectReader(String pool) {
        WorkerClient workers = Pools.isDefault(pool) ? defaultWorkers : defaultWorkers.connectToPool(pool);
        PoolReader reader = PoolReader.create(environment, sequencer, catalogs, pool, workers);
        ErrorHistoryHold errorHold = ErrorHistoryHold.create(environment.getClock(), defaultWorkers, pool);
        workers.setDiscardListener(_ -> listener.discardCursors(pool));
        workers.subscribe(new Publisher(environment, catalogs, completed -> {
            reader.cursors().addTimestamp(completed);
            listener.publishTimestamp(pool, completed);
            reader.timeline().publishTimestamp(completed);
            listener.finishPublication(pool, completed);
            long commonTimestamp = findCommonTimestamp(catalogs.getCatalog().listPools());
            errorHold.publishTimestamp(
                    completed, Math.min(commonTimestamp, completed.timestamp()), catalogs.getCatalog());
            viewWaiters.completeWaiters();
            catalogs.releaseVersions(commonTimestamp);
        })::addTimestamp);
        return reader;
    }
}
