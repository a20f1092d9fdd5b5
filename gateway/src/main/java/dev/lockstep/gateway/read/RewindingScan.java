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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads a view at a past timestamp by subtracting its feed history from a later one. Confined to the event loop. */
final class RewindingScan implements RowScan {
    /** Decoding this much holds the event loop for a few milliseconds. */
    private static final int HISTORY_PAGE_BYTES = 256 << 10;

    private static final int HEAP_SHARE_DIVISOR = 16;

    private final WorkerClient workers;
    private final CatalogView view;
    private final long laterTimestamp;
    private final ViewRewinder rewinder;
    private final ViewSelection selection;
    private final RowScan laterScan;

    private long historyCursor;
    private boolean isLaterScanComplete;

    /** {@code scanOpener} opens a scan of the live shards, which must be able to read {@code laterTimestamp}. */
    RewindingScan(
            WorkerClient workers,
            CatalogView view,
            ReadRequest request,
            long laterTimestamp,
            Function<ReadRequest, RowScan> scanOpener) {
        this.workers = workers;
        this.view = view;
        this.laterTimestamp = laterTimestamp;
        this.rewinder =
                new ViewRewinder(request, view.columns(), Runtime.getRuntime().maxMemory() / HEAP_SHARE_DIVISOR);
        this.selection = rewinder.findKeyHashes()
                .map(keys -> new ViewSelection.Builder()
                        .addKeys(view.id(), keys.columnIndex(), keys.hashes())
                        .build())
                .orElseGet(() -> ViewSelection.ofViews(List.of(view.id())));
        this.laterScan = scanOpener.apply(rewinder.getLaterRequest(laterTimestamp));
        this.historyCursor = request.timestamp();
    }

    /** Each call does a bounded amount of work, and returns no pages until the history has been read. */
    @Override
    public CompletableFuture<Result> fetchPages() {
        if (historyCursor < laterTimestamp) {
            return workers.readStoredHistory(selection, historyCursor, HISTORY_PAGE_BYTES)
                    .thenApply(this::addHistory);
        }
        if (!isLaterScanComplete) {
            return laterScan.fetchPages().thenApply(later -> {
                isLaterScanComplete = later.isLast();
                return new Result(
                        later.pages().stream().map(rewinder::rewindPage).toList(), false);
            });
        }
        ReadPage removed = rewinder.pollRemovedRows();
        return CompletableFuture.completedFuture(
                new Result(Stream.ofNullable(removed).toList(), removed == null));
    }

    private Result addHistory(List<CompletedTimestamp> page) {
        List<ViewDelta> deltas = new ArrayList<>();
        for (CompletedTimestamp completed : page) {
            if (completed.timestamp() <= laterTimestamp) {
                checkNotFailed(completed);
                deltas.addAll(completed.deltas());
                historyCursor = completed.timestamp();
            }
        }
        rewinder.addDeltas(deltas);
        return new Result(List.of(), false);
    }

    /** A view that exceeds a limit loses its rows without a delta. */
    private void checkNotFailed(CompletedTimestamp completed) {
        if (completed.errors().stream()
                .anyMatch(error -> error.viewId() == view.id() && error.code() == ErrorCode.LIMIT_EXCEEDED)) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "view \"%s\" exceeded a limit at timestamp=%d, and its earlier rows were freed",
                    view.name(),
                    completed.timestamp());
        }
    }
}
