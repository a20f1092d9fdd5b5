package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.read.Extent;
import dev.lockstep.gateway.read.ComputeThreads;
import dev.lockstep.gateway.read.PoolReader;
import dev.lockstep.log.BlobId;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.ViewRebuilds;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds rounds of bases to the current series of one class of views. Confined to the event loop; rounds must not overlap. */
final class BaseSeriesWriter {
    /** A series starts with a scan of each view, so it needs no earlier one. */
    static final Duration MAX_SERIES_DURATION = Duration.ofHours(1);

    /** Spaces the bases of a large view, so that its scans take a few percent of a core. */
    private static final long SCANNED_ROWS_PER_MILLISECOND = 100;

    private static final int MAX_PATCH_COUNT = 64;

    /** A read of a patch costs at least as much as that of this many bytes. */
    private static final int MIN_PATCH_COST_BYTES = 4 << 10;

    private static final long MAX_BUFFERED_PATCH_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);
    private static final int HISTORY_PAGE_BYTES = 4 << 20;

    private final ExportContext context;
    private final ComputeThreads threads;
    private final SeriesName.ViewClass viewClass;
    private final PoolReader pool;
    private final long writerId;
    private @Nullable Series series;

    /** @param roots that of the series' lease, if it has one yet */
    private record Series(
            SeriesName name,
            long discardedTimestamp,
            List<BlobId> roots,
            List<ObjectLocator> objects,
            Map<Long, Extent> rounds,
            Map<Integer, ViewBase> bases) {}

    BaseSeriesWriter(ExportContext context, ComputeThreads threads, SeriesName.ViewClass viewClass) {
        this.context = context;
        this.threads = threads;
        this.viewClass = viewClass;
        this.pool = context.pools().openReader(viewClass.pool());
        this.writerId = context.environment().getRandom().nextLong(Long.MAX_VALUE);
    }

    static SeriesName.ViewClass getViewClass(Catalog catalog, CatalogView view) {
        return new SeriesName.ViewClass(
                catalog.getPlacement(view.id()).pool(), view.historyRetention().toMillis());
    }

    /** Writes the bases that are due at the pool's published timestamp. */
    CompletableFuture<?> writeRound() {
        long timestamp = pool.timeline().getPublishedTimestamp();
        long discardedTimestamp = pool.workers().getDiscardedTimestamp();
        Snapshot snapshot = new Snapshot(timestamp, context.catalogs().getCatalogAt(timestamp));
        if (timestamp <= discardedTimestamp
                || ViewRebuilds.hasOldBindings(snapshot.catalog())
                || (series != null && series.rounds.containsKey(timestamp))) {
            return completedFuture(true);
        }
        if (series == null
                || series.discardedTimestamp != discardedTimestamp
                || timestamp - series.name.firstTimestamp() > MAX_SERIES_DURATION.toMillis()) {
            series = new Series(
                    new SeriesName(viewClass, timestamp, writerId),
                    discardedTimestamp,
                    List.of(),
                    List.of(),
                    Map.of(),
                    Map.of());
        }
        RoundWriter round = new RoundWriter(series, snapshot);
        return round.writeBases().whenComplete((_, _) -> round.writer.close());
    }

    private final class RoundWriter {
        final Series previous;
        final Catalog catalog;
        final long timestamp;
        final ExportWriter writer;
        final Map<Integer, ViewBase> bases = new TreeMap<>();

        /** The deltas since their last bases of the views that need no scan, as far as they have been read. */
        final Map<Integer, PendingPatch> patches = new TreeMap<>();

        long bufferedBytes;

        RoundWriter(Series previous, Snapshot snapshot) {
            this.previous = previous;
            this.catalog = snapshot.catalog();
            this.timestamp = snapshot.timestamp();
            this.writer = new ExportWriter(context, threads, snapshot, SeriesName.PREFIX + writerId, previous.objects);
        }

        CompletableFuture<?> writeBases() {
            List<CatalogView> dueViews = new ArrayList<>();
            for (CatalogView view : Iterables.filter(
                    catalog.getMaterializedViews(),
                    candidate -> getViewClass(catalog, candidate).equals(viewClass))) {
                ViewBase base = previous.bases.get(view.id());
                if (base == null || base.servingVersion() != ViewBase.getServingVersion(catalog, view.id())) {
                    dueViews.add(view);
                } else if (timestamp - base.timestamp() < base.scan().rowCount() / SCANNED_ROWS_PER_MILLISECOND) {
                    bases.put(view.id(), base);
                } else {
                    dueViews.add(view);
                    patches.put(view.id(), new PendingPatch(base));
                }
            }
            CompletableFuture<?> progress = readPatches(0);
            for (CatalogView view : dueViews) {
                progress = progress.thenCompose(_ -> writeBase(view));
            }
            return progress.thenCompose(
                            _ -> writer.appendBytes(() -> ViewBase.Round.CODEC.encode(new ViewBase.Round(bases))))
                    .thenCompose(this::commitRound);
        }

        /** Reads the history for as long as any view's patch is cheaper than a scan. */
        CompletableFuture<Boolean> readPatches(long minCursor) {
            long cursor = Math.max(
                    minCursor,
                    patches.values().stream()
                            .mapToLong(patch -> patch.base.timestamp())
                            .min()
                            .orElse(timestamp));
            if (cursor >= timestamp) {
                return completedFuture(true);
            }
            return pool.workers()
                    .readStoredHistory(ViewSelection.ofViews(patches.keySet()), cursor, HISTORY_PAGE_BYTES)
                    .thenCompose(page -> {
                        page.stream()
                                .filter(completed -> completed.timestamp() <= timestamp)
                                .forEach(this::addToPatches);
                        return readPatches(page.getLast().timestamp());
                    })
                    .exceptionally(_ -> {
                        patches.clear();
                        return false;
                    });
        }

        void addToPatches(CompletedTimestamp completed) {
            patches.keySet()
                    .removeAll(ViewError.listFailures(completed.errors()).keySet());
            for (ViewDelta delta : completed.deltas()) {
                PendingPatch patch = patches.get(delta.viewId());
                if (patch != null && completed.timestamp() > patch.base.timestamp()) {
                    patch.deltas.add(delta);
                    patch.sizeBytes += delta.bytes().length;
                    bufferedBytes += delta.bytes().length;
                    if (Math.max(patch.sizeBytes, MIN_PATCH_COST_BYTES) > patch.maxSizeBytes
                            || bufferedBytes > MAX_BUFFERED_PATCH_BYTES) {
                        bufferedBytes -= patch.sizeBytes;
                        patches.remove(delta.viewId());
                    }
                }
            }
        }

        CompletableFuture<?> writeBase(CatalogView view) {
            PendingPatch patch = patches.get(view.id());
            if (patch == null) {
                return pool.viewStates()
                        .getViewState(catalog, view.id(), timestamp)
                        .thenCompose(state -> !state.isActive() || state.isSuspended()
                                ? completedFuture(null)
                                : writer.exportRelation(view, 0)
                                        .thenAccept(scan -> addBase(view, timestamp, scan, List.of())));
            }
            ViewBase base = patch.base;
            CompletableFuture<List<Extent>> extents = patch.deltas.isEmpty()
                    ? completedFuture(base.patches())
                    : writer.appendBytes(() -> ViewBase.Patch.CODEC.encode(new ViewBase.Patch(patch.deltas)))
                            .thenApply(added -> Stream.concat(base.patches().stream(), Stream.of(added))
                                    .toList());
            return extents.thenAccept(all -> addBase(view, base.scanTimestamp(), base.scan(), all));
        }

        void addBase(CatalogView view, long scanTimestamp, ExportWriter.ExportedRelation scan, List<Extent> extents) {
            bases.put(
                    view.id(),
                    new ViewBase(
                            timestamp,
                            scanTimestamp,
                            pool.pool(),
                            catalog.getVersion(),
                            ViewBase.getServingVersion(catalog, view.id()),
                            ViewBase.encodeColumns(view),
                            scan,
                            extents));
        }

        CompletableFuture<?> commitRound(Extent round) {
            Map<Long, Extent> rounds = new TreeMap<>(previous.rounds);
            rounds.put(timestamp, round);
            // After a failed commit the lease's root is unknown, so the next round starts another series.
            series = null;
            return writer.commitManifest(
                            previous.name.formatName(),
                            new ExportManifest.Bases(rounds),
                            LongMath.saturatedAdd(timestamp, viewClass.retentionMillis()),
                            previous.roots,
                            context.sequencer().getLeaseService()::updateLeases)
                    .thenAccept(lease -> series = new Series(
                            previous.name,
                            previous.discardedTimestamp,
                            lease.roots(),
                            writer.listObjects(),
                            rounds,
                            bases));
        }
    }

    private static final class PendingPatch {
        final ViewBase base;
        final List<ViewDelta> deltas = new ArrayList<>();

        /** A base's patches together may be as large as its scan. */
        final long maxSizeBytes;

        long sizeBytes;

        PendingPatch(ViewBase base) {
            this.base = base;
            this.maxSizeBytes = base.patches().size() == MAX_PATCH_COUNT
                    ? 0
                    : base.scan().sizeBytes()
                            - base.patches().stream()
                                    .mapToLong(patch -> Math.max(patch.length(), MIN_PATCH_COST_BYTES))
                                    .sum();
        }
    }
}
