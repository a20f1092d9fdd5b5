package dev.lockstep.gateway;

import dev.lockstep.core.Cursor;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.gateway.feed.FeedSource;
import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.gateway.read.CursorValidator;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.gateway.read.ScanRouter;
import dev.lockstep.gateway.read.ViewState;
import dev.lockstep.gateway.read.ViewStates;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.client.ScanPosition;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the feeds' reads from one pool on the event loop. */
public record ClusterFeedSource(
        Environment environment,
        CatalogCache catalogs,
        ViewStates viewStates,
        CursorValidator cursors,
        WorkerClient workers,
        ScanRouter router,
        Supplier<ClusterHistory> history)
        implements FeedSource {
    @Override
    public void setLiveSelection(long version, ViewSelection selection) {
        environment.getScheduler().execute(() -> workers.setSelection(version, selection));
    }

    @Override
    public CompletableFuture<Snapshot> acquireStrictSnapshot() {
        return EventLoopCalls.callOnEventLoop(environment, catalogs::acquireStrictSnapshot);
    }

    @Override
    public CompletableFuture<List<CompletedTimestamp>> readHistory(
            ViewSelection selection, long afterTimestamp, int maxBytes) {
        return EventLoopCalls.callOnEventLoop(
                environment, () -> workers.readHistory(selection, afterTimestamp, maxBytes));
    }

    @Override
    public CompletableFuture<Void> checkCursor(Cursor cursor) {
        return EventLoopCalls.callOnEventLoop(environment, () -> cursors.checkCursor(cursor));
    }

    @Override
    public long getLineageId(long timestamp) {
        return history.get().createCursor(timestamp).lineageId();
    }

    @Override
    public CompletableFuture<ViewState> getViewState(int viewId, long timestamp) {
        return EventLoopCalls.callOnEventLoop(environment, () -> viewStates.getViewState(viewId, timestamp));
    }

    @Override
    public CompletableFuture<Long> findLastGoodTimestamp(int viewId, long timestamp) {
        return EventLoopCalls.callOnEventLoop(environment, () -> viewStates.findLastGoodTimestamp(viewId, timestamp));
    }

    @Override
    public CompletableFuture<RowPage> readSnapshot(FeedView view, long timestamp) {
        Expression filter = view.filter() == null ? Expressions.TRUE : view.filter();
        List<Integer> columns =
                IntStream.range(0, view.columns().size()).boxed().toList();
        return getViewState(view.id(), timestamp)
                .thenCompose(state -> state.isSuspended()
                        ? CompletableFuture.completedFuture(new RowPage(List.of(), null))
                        : readPage(
                                new ReadRequest(
                                        view.id(),
                                        timestamp,
                                        filter,
                                        columns,
                                        ReadRequest.START,
                                        null,
                                        state.error() != null),
                                null));
    }

    @Override
    public void renewSnapshot(int viewId, long timestamp) {
        environment.getScheduler().execute(() -> workers.renewLease(viewId, timestamp));
    }

    private CompletableFuture<RowPage> readPage(ReadRequest request, @Nullable ScanPosition position) {
        return EventLoopCalls.callOnEventLoop(
                        environment,
                        () -> router.readPages(
                                new Snapshot(request.timestamp(), catalogs.getCatalog()), request, position))
                .thenApply(result -> new RowPage(
                        result.pages().stream()
                                .map(page ->
                                        page.encodeAllRows(request.columns().size()))
                                .toList(),
                        result.next() == null ? null : () -> readPage(request, result.next())));
    }

    @Override
    public boolean mayImport(long timestamp) {
        return history.get().mayImport(timestamp);
    }
}
