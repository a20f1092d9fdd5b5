package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.gateway.read.PoolReader;
import dev.lockstep.gateway.read.RewindingScan;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.state.StateStore;
import dev.lockstep.storage.Lease;
import dev.lockstep.worker.rpc.Futures;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads a view at an old timestamp from the nearest base and the feed history in between, so that the cost does not grow with the timestamp's age. */
public final class BaseReader {
    private final ExportContext context;

    public BaseReader(ExportContext context) {
        this.context = context;
    }

    /** Returns whether a read is one of a view with bases, at a timestamp that the shards no longer have. Thread-safe. */
    public boolean isApplicable(Snapshot snapshot, int relationId) {
        return snapshot.isAsOf()
                && snapshot.timestamp()
                        < context.pools().getDefaultReader().timeline().getPublishedTimestamp()
                                - StateStore.HISTORY_MILLIS
                && snapshot.catalog().withoutRestoredTables().findRelation(relationId) instanceof CatalogView view
                && BaseScheduler.needsBases(view);
    }

    /** Returns whether the history leads from any base to the view's rows at the snapshot. Thread-safe. */
    public CompletableFuture<Boolean> hasBase(Snapshot snapshot, int viewId) {
        return EventLoopCalls.callOnEventLoop(context.environment(), () -> findBases(snapshot, viewId))
                .thenApply(bases -> !bases.isEmpty());
    }

    /** Thread-safe. */
    public RowScan openScan(Snapshot snapshot, ReadRequest request) {
        return context.openLazyScan(() -> findBases(snapshot, request.relationId())
                .thenApply(bases -> new FallbackScan(snapshot, request, bases.iterator())));
    }

    /** Tries each base, and then the present rows. The history shows that a base is unusable before any row has been returned. */
    private final class FallbackScan implements RowScan {
        final Snapshot snapshot;
        final ReadRequest request;
        final Iterator<StoredBase> bases;
        RowScan scan;
        boolean canFallBack;

        FallbackScan(Snapshot snapshot, ReadRequest request, Iterator<StoredBase> bases) {
            this.snapshot = snapshot;
            this.request = request;
            this.bases = bases;
            this.scan = openNextScan();
        }

        RowScan openNextScan() {
            canFallBack = bases.hasNext();
            return canFallBack
                    ? openBaseScan(snapshot, request, bases.next())
                    : context.pools().openScan(snapshot, request);
        }

        @Override
        public CompletableFuture<Result> fetchPages() {
            return scan.fetchPages()
                    .whenComplete((result, _) ->
                            canFallBack &= result == null || result.pages().isEmpty())
                    .exceptionallyCompose(failure -> {
                        ErrorCode code = LockstepException.from(failure).getCode();
                        if (!canFallBack || (code != ErrorCode.CURSOR_EXPIRED && code != ErrorCode.LIMIT_EXCEEDED)) {
                            return failedFuture(failure);
                        }
                        scan = openNextScan();
                        return fetchPages();
                    });
        }
    }

    private record StoredBase(ExportManifest manifest, ViewBase base) {}

    private RowScan openBaseScan(Snapshot snapshot, ReadRequest request, StoredBase stored) {
        CatalogView view = (CatalogView) snapshot.catalog().getRelation(request.relationId());
        PoolReader pool = context.pools().openReader(stored.base.pool());
        RewindingScan.Origin origin = new RewindingScan.Origin(
                stored.base.timestamp(),
                baseRequest -> context.openLazyScan(() -> context.reader()
                        .openScan(stored.manifest, stored.base.scan().rows(), view, baseRequest)),
                Lists.transform(
                        stored.base.patches(),
                        patch -> () -> context.reader()
                                .readRange(ExportReader.ByteRange.of(stored.manifest, patch))
                                .thenApply(bytes ->
                                        ViewBase.Patch.CODEC.decode(bytes).deltas())));
        return context.openLazyScan(() -> pool.timeline()
                .awaitTimestamp(stored.base.timestamp())
                .thenCompose(_ -> pool.viewStates().getViewState(snapshot.catalog(), view.id(), snapshot.timestamp()))
                .thenApply(state -> {
                    state.checkNoError(view.name());
                    return pool.router().openRewindingScan(view, request, () -> origin);
                }));
    }

    /** Returns the usable bases around the snapshot's timestamp, nearest first. */
    private CompletableFuture<List<StoredBase>> findBases(Snapshot snapshot, int viewId) {
        long timestamp = snapshot.timestamp();
        return context.sequencer()
                .listLeases(SeriesName.PREFIX)
                .thenCompose(leases -> {
                    Map<SeriesName.ViewClass, Map<Long, Lease>> seriesByClass = new LinkedHashMap<>();
                    leases.forEach((leaseName, lease) -> {
                        SeriesName name = SeriesName.parseName(leaseName);
                        seriesByClass
                                .computeIfAbsent(name.viewClass(), _ -> new TreeMap<>())
                                .put(name.firstTimestamp(), lease);
                    });
                    return concatenateResults(seriesByClass.values().stream()
                            .flatMap(series -> selectNeighbors(series, timestamp))
                            .map(lease -> context.reader()
                                    .readManifest(lease)
                                    .thenCompose(manifest -> findBases(snapshot, viewId, manifest))));
                })
                .thenApply(bases -> bases.stream()
                        .sorted(Comparator.comparingLong(stored -> Math.abs(stored.base.timestamp() - timestamp)))
                        .toList());
    }

    private CompletableFuture<List<StoredBase>> findBases(Snapshot snapshot, int viewId, ExportManifest manifest) {
        return concatenateResults(selectNeighbors(
                        ((ExportManifest.Bases) manifest.content()).roundsByTimestamp(), snapshot.timestamp())
                .map(extent -> context.reader()
                        .readMetadata(manifest, extent, ViewBase.Round.CODEC::decode, ViewBase.Round.class)
                        .thenCompose(round -> {
                            ViewBase base = round.basesByViewId().get(viewId);
                            return base == null
                                    ? completedFuture(List.of())
                                    : isUsable(snapshot, viewId, base)
                                            .thenApply(isUsable ->
                                                    isUsable ? List.of(new StoredBase(manifest, base)) : List.of());
                        })));
    }

    /** Returns whether the base's pool computed the snapshot's timestamp, with the same state and columns of the view. */
    private CompletableFuture<Boolean> isUsable(Snapshot snapshot, int viewId, ViewBase base) {
        long timestamp = snapshot.timestamp();
        PoolReader pool = context.pools().openReader(base.pool());
        boolean isCurrent = base.servingVersion() == ViewBase.getServingVersion(snapshot.catalog(), viewId);
        if (base.scanTimestamp() <= pool.workers().getDiscardedTimestamp()
                || !(isCurrent
                        || Pools.isDefault(base.pool())
                        || snapshot.catalog().listPools().contains(base.pool()))
                || !Column.haveSameWords(
                        base.decodeColumns(),
                        snapshot.catalog().getRelation(viewId).columns())) {
            return completedFuture(false);
        }
        // A later state may have begun between an earlier base and the timestamp, unless no DDL has.
        CompletableFuture<Boolean> mayHaveEnded = isCurrent || base.timestamp() >= timestamp
                ? completedFuture(false)
                : pool.viewStates().isCatalogActive(base.catalogVersion() + 1, timestamp);
        return pool.viewStates()
                .isViewActive(viewId, base.servingVersion(), timestamp)
                .thenCombine(mayHaveEnded, (hasBegun, hasEnded) -> hasBegun && !hasEnded)
                .thenCompose(isServed ->
                        isServed ? context.pools().hasComputed(base.pool(), snapshot) : completedFuture(false));
    }

    /** Returns the last value at or before {@code timestamp}, and the first after it. */
    private static <T> Stream<T> selectNeighbors(Map<Long, T> valuesByTimestamp, long timestamp) {
        NavigableMap<Long, T> sorted = new TreeMap<>(valuesByTimestamp);
        return Stream.of(sorted.floorEntry(timestamp), sorted.higherEntry(timestamp))
                .filter(Objects::nonNull)
                .map(Map.Entry::getValue);
    }

    private static <T> CompletableFuture<List<T>> concatenateResults(Stream<CompletableFuture<List<T>>> futures) {
        return Futures.collectAll(futures.toList())
                .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
    }
}
