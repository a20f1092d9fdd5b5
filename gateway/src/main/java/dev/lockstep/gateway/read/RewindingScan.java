package dev.lockstep.gateway.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.ViewRewinder;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.RowScan;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.rpc.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads a view at a past timestamp from its rows at another one, and the feed history in between. Confined to the event loop. */
public final class RewindingScan implements RowScan {
    /** The rows of a view at {@code timestamp}: those of a scan, plus the deltas of {@code patchReaders}. */
    public record Origin(
            long timestamp,
            Function<ReadRequest, RowScan> scanOpener,
            List<Supplier<CompletableFuture<List<ViewDelta>>>> patchReaders) {}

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

    private record IntervalPage(List<ViewDelta> deltas, Interval remainder) {}

    private final WorkerClient workers;
    private final CatalogView view;
    private final ViewRewinder rewinder;
    private final ViewSelection selection;
    private final long timestamp;
    private final ComputeThreads threads;
    private final Supplier<Origin> origins;
    private final Deque<Supplier<CompletableFuture<List<ViewDelta>>>> patchReaders = new ArrayDeque<>();

    private @Nullable RowScan originScan;
    private List<Interval> intervals = List.of();
    private int historySign;
    private boolean isOriginScanComplete;

    /** {@code origins} gives the origin of each pass. */
    RewindingScan(
            WorkerClient workers,
            CatalogView view,
            ReadRequest request,
            ComputeThreads threads,
            Supplier<Origin> origins) {
        this.workers = workers;
        this.view = view;
        this.timestamp = request.timestamp();
        this.threads = threads;
        this.origins = origins;
        this.rewinder =
                new ViewRewinder(request, view.columns(), Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR);
        this.selection = rewinder.findKeyHashes()
                .map(keys -> new ViewSelection.Builder()
                        .addKeys(view.id(), keys.columnIndex(), keys.hashes())
                        .build())
                .orElseGet(() -> ViewSelection.ofViews(List.of(view.id())));
    }

    private RowScan startPass() {
        Origin origin = origins.get();
        patchReaders.addAll(origin.patchReaders);
        historySign = origin.timestamp < timestamp ? -1 : 1;
        long earlierTimestamp = Math.min(timestamp, origin.timestamp);
        long laterTimestamp = Math.max(timestamp, origin.timestamp);
        long lengthMillis = laterTimestamp - earlierTimestamp;
        long stepMillis = Math.max(MIN_INTERVAL_MILLIS, Math.ceilDiv(lengthMillis, INTERVAL_COUNT));
        intervals = LongStream.iterate(earlierTimestamp, start -> start < laterTimestamp, start -> start + stepMillis)
                .mapToObj(start -> new Interval(start, Math.min(start + stepMillis, laterTimestamp)))
                .toList();
        isOriginScanComplete = false;
        return origin.scanOpener.apply(rewinder.getLaterRequest(origin.timestamp));
    }

    /** Each call does a bounded amount of work, and returns no pages until the history has been read. */
    @Override
    public CompletableFuture<Result> fetchPages() {
        if (originScan == null) {
            originScan = startPass();
        }
        if (!intervals.isEmpty()) {
            return Futures.collectAll(intervals.stream().map(this::readHistory).toList())
                    .thenCompose(pages -> {
                        intervals = pages.stream()
                                .map(IntervalPage::remainder)
                                .filter(Interval::hasRemaining)
                                .toList();
                        return addDeltas(
                                pages.stream()
                                        .flatMap(page -> page.deltas.stream())
                                        .toList(),
                                historySign);
                    });
        }
        if (!patchReaders.isEmpty()) {
            return patchReaders.remove().get().thenCompose(deltas -> addDeltas(deltas, -1));
        }
        if (!isOriginScanComplete) {
            return originScan.fetchPages().thenCompose(result -> {
                isOriginScanComplete = result.isLast();
                return threads.submitTask(() -> createPartialResult(
                        result.pages().stream().map(rewinder::rewindPage).toList()));
            });
        }
        return threads.submitTask(() -> Optional.ofNullable(rewinder.pollRemovedRows()))
                .thenApply(removed -> {
                    if (removed.isPresent()) {
                        return createPartialResult(List.of(removed.get()));
                    }
                    originScan = null;
                    return new Result(List.of(), !rewinder.startNextPass());
                });
    }

    private CompletableFuture<Result> addDeltas(List<ViewDelta> deltas, int sign) {
        return threads.submitTask(() -> {
            rewinder.addDeltas(deltas, sign);
            return createPartialResult(List.of());
        });
    }

    private Result createPartialResult(List<ReadPage> pages) {
        return new Result(pages, false, rewinder.getSizeBytes());
    }

    private CompletableFuture<IntervalPage> readHistory(Interval interval) {
        return workers.readStoredHistory(selection, interval.cursor, HISTORY_PAGE_BYTES)
                .thenApply(page -> {
                    List<CompletedTimestamp> included = page.stream()
                            .filter(completed -> completed.timestamp() <= interval.endTimestamp)
                            .toList();
                    included.forEach(this::checkNotFailed);
                    return new IntervalPage(
                            included.stream()
                                    .flatMap(completed -> completed.deltas().stream())
                                    .toList(),
                            new Interval(page.getLast().timestamp(), interval.endTimestamp));
                });
    }

    /** A view that exceeds a limit loses its rows without a delta. */
    private void checkNotFailed(CompletedTimestamp completed) {
        if (completed.errors().stream()
                .anyMatch(error -> error.viewId() == view.id() && error.code() == ErrorCode.VIEW_MOVED)) {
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
