package dev.lockstep.gateway.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.output.MovingViews;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.ViewRewinder;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.RowScan;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads a view at a past timestamp by subtracting its feed history from a later one. Confined to the event loop. */
final class RewindingScan implements RowScan {
    /** Decoding this much holds the event loop for a few milliseconds. */
    private static final int HISTORY_PAGE_BYTES = 256 << 10;

    /** Each read of stored history takes several round trips, so this many intervals are read at once. */
    private static final int INTERVAL_COUNT = 16;

    private static final long MIN_INTERVAL_MILLIS = 1_000;
    private static final int HEAP_SHARE_DIVISOR = 16;

    /** The timestamps after {@code cursor} and up to {@code endTimestamp}, whose deltas are still to be added. */
    private record Interval(long cursor, long endTimestamp) {
        boolean hasRemaining() {
            return cursor < endTimestamp;
        }
    }

    private final WorkerClient workers;
    private final CatalogView view;
    private final ViewRewinder rewinder;
    private final ViewSelection selection;
    private final long timestamp;
    private final LongSupplier laterTimestamps;
    private final Function<ReadRequest, RowScan> scanOpener;

    private @Nullable RowScan laterScan;
    private List<Interval> intervals = List.of();
    private boolean isLaterScanComplete;

    /** {@code scanOpener} opens a scan of the live shards, which must be able to read the {@code laterTimestamps} of the passes. */
    RewindingScan(
            WorkerClient workers,
            CatalogView view,
            ReadRequest request,
            LongSupplier laterTimestamps,
            Function<ReadRequest, RowScan> scanOpener) {
        this.workers = workers;
        this.view = view;
        this.timestamp = request.timestamp();
        this.laterTimestamps = laterTimestamps;
        this.scanOpener = scanOpener;
        this.rewinder =
                new ViewRewinder(request, view.columns(), Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR);
        this.selection = rewinder.findKeyHashes()
                .map(keys -> new ViewSelection.Builder()
                        .addKeys(view.id(), keys.columnIndex(), keys.hashes())
                        .build())
                .orElseGet(() -> ViewSelection.ofViews(List.of(view.id())));
    }

    private RowScan startPass() {
        long laterTimestamp = laterTimestamps.getAsLong();
        long lengthMillis = laterTimestamp - timestamp;
        long stepMillis = Math.max(MIN_INTERVAL_MILLIS, Math.ceilDiv(lengthMillis, INTERVAL_COUNT));
        intervals = LongStream.iterate(timestamp, start -> start < laterTimestamp, start -> start + stepMillis)
                .mapToObj(start -> new Interval(start, Math.min(start + stepMillis, laterTimestamp)))
                .toList();
        isLaterScanComplete = false;
        return scanOpener.apply(rewinder.getLaterRequest(laterTimestamp));
    }

    /** Each call does a bounded amount of work, and returns no pages until the history has been read. */
    @Override
    public CompletableFuture<Result> fetchPages() {
        if (laterScan == null) {
            laterScan = startPass();
        }
        if (!intervals.isEmpty()) {
            return Futures.collectAll(intervals.stream().map(this::addHistory).toList())
                    .thenApply(advanced -> {
                        intervals =
                                advanced.stream().filter(Interval::hasRemaining).toList();
                        return createPartialResult(List.of());
                    });
        }
        if (!isLaterScanComplete) {
            return laterScan.fetchPages().thenApply(later -> {
                isLaterScanComplete = later.isLast();
                return createPartialResult(
                        later.pages().stream().map(rewinder::rewindPage).toList());
            });
        }
        ReadPage removed = rewinder.pollRemovedRows();
        if (removed != null) {
            return CompletableFuture.completedFuture(createPartialResult(List.of(removed)));
        }
        laterScan = null;
        return CompletableFuture.completedFuture(new Result(List.of(), !rewinder.startNextPass()));
    }

    private Result createPartialResult(List<ReadPage> pages) {
        return new Result(pages, false, rewinder.getSizeBytes());
    }

    /** Adds the deltas of one page of {@code interval}, and returns the rest of it. */
    private CompletableFuture<Interval> addHistory(Interval interval) {
        return workers.readStoredHistory(selection, interval.cursor, HISTORY_PAGE_BYTES)
                .thenApply(page -> {
                    List<CompletedTimestamp> included = page.stream()
                            .filter(completed -> completed.timestamp() <= interval.endTimestamp)
                            .toList();
                    included.forEach(this::checkNotFailed);
                    rewinder.addDeltas(included.stream()
                            .flatMap(completed -> completed.deltas().stream())
                            .toList());
                    return new Interval(page.getLast().timestamp(), interval.endTimestamp);
                });
    }

    /** A view that exceeds a limit loses its rows without a delta. */
    private void checkNotFailed(CompletedTimestamp completed) {
        if (completed.errors().stream().anyMatch(error -> error.viewId() == view.id() && MovingViews.isMarker(error))) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "view \"%s\" changed its pool at timestamp=%d; repeat the read",
                    view.name(),
                    completed.timestamp());
        }
        if (completed.errors().stream().anyMatch(error -> error.viewId() == view.id() && error.failure() != null)) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "view \"%s\" exceeded a limit at timestamp=%d, and its earlier rows were freed",
                    view.name(),
                    completed.timestamp());
        }
    }
}
