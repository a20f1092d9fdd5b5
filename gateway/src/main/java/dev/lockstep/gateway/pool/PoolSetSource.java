package dev.lockstep.gateway.pool;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.gateway.feed.FeedSource;
import dev.lockstep.gateway.read.CursorValidator;
import dev.lockstep.gateway.read.EventLoopCalls;
import dev.lockstep.gateway.read.HistoryReader;
import dev.lockstep.gateway.read.PoolReader;
import dev.lockstep.gateway.read.RowPage;
import dev.lockstep.gateway.read.ViewState;
import dev.lockstep.gateway.read.ViewStates;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.rpc.Futures;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** The source of the feeds whose views are in one set of pools. It has the timestamps that all of those have computed. */
final class PoolSetSource implements FeedSource {
    private final PoolFeeds feeds;
    private final List<String> pools;
    private final List<SelectionUnion.Member> selections;
    private final HistoryReader history;

    private final ObjIntConsumer<CompletedTimestamp> outputReceiver;

    /** Passes the live timestamps to {@code receiver}. Create it on the event loop. */
    PoolSetSource(PoolFeeds feeds, Set<String> poolNames, Consumer<CompletedTimestamp> receiver) {
        this.feeds = feeds;
        this.pools = List.copyOf(poolNames);
        this.selections = pools.stream().map(feeds::addSelection).toList();
        List<PoolReader> readers = pools.stream().map(feeds.readers::openReader).toList();
        if (readers.size() == 1) {
            history = readers.getFirst().workers()::readHistory;

            outputReceiver = (output, _) -> receiver.accept(output);
            return;
        }
        TimestampMerger merger = new TimestampMerger(pools.size(), 0, receiver);
        history = new MergedHistory(readers);

        outputReceiver = (output, index) -> merger.addOutput(index, output);
    }

    /** Ignores the output of any other pool. */
    void addOutput(String pool, CompletedTimestamp output) {
        int index = pools.indexOf(pool);
        if (index >= 0) {
            outputReceiver.accept(selections.get(index).selectOutput(output), index);
        }
    }

    @Override
    public boolean hasMergedTimestamps() {
        return pools.size() > 1;
    }

    @Override
    public void setLiveSelection(long version, ViewSelection selection) {
        feeds.environment
                .getScheduler()
                .execute(() -> selections.forEach(member -> member.setSelection(version, selection)));
    }

    @Override
    public CompletableFuture<Snapshot> acquireStrictSnapshot() {
        return callOnEventLoop(() -> feeds.catalogs
                .acquireStrictSnapshot()
                .thenCompose(strict -> feeds.readers.advanceInPools(strict, new TreeSet<>(pools))));
    }

    @Override
    public CompletableFuture<Void> checkPlacement(Catalog catalog, List<FeedView> views, long timestamp) {
        CompletableFuture<Set<String>> expected = FeedPlacements.areAllDefault(catalog, views)
                ? completedFuture(Set.of(Pools.DEFAULT))
                : callOnEventLoop(() -> feeds.placements.findPools(catalog, views, timestamp));
        return expected.thenAccept(found -> {
            if (!found.equals(Set.copyOf(pools))) {
                throw new LockstepException(ErrorCode.VIEW_MOVED, "a view has changed its pool");
            }
        });
    }

    @Override
    public CompletableFuture<List<CompletedTimestamp>> readHistory(
            ViewSelection selection, long afterTimestamp, int maxBytes) {
        return callOnEventLoop(() -> history.readHistory(selection, afterTimestamp, maxBytes));
    }

    @Override
    public CompletableFuture<Void> checkCursor(Cursor cursor) {
        // During another pool's outage, the default pool's history can expire first.
        CursorValidator validator = feeds.readers.getDefaultReader().cursors();
        return callOnEventLoop(() ->
                        pools.contains(Pools.DEFAULT) ? validator.checkCursor(cursor) : validator.checkLineage(cursor))
                .thenCompose(_ -> CompletableFuture.allOf(listOtherPools().stream()
                        .map(pool -> callOnEventLoop(() -> checkComputed(pool, cursor)))
                        .toArray(CompletableFuture[]::new)));
    }

    private CompletableFuture<Void> checkComputed(String pool, Cursor cursor) {
        return feeds.readers.openReader(pool).hasComputed(cursor.timestamp()).thenAccept(isComputed -> {
            if (!isComputed) {
                throw LockstepException.format(
                        ErrorCode.CURSOR_EXPIRED,
                        "pool=%s has skipped the timestamp of cursor=%s; subscribe without a cursor, or with that of a read of the same views",
                        pool,
                        cursor);
            }
        });
    }

    @Override
    public boolean mayImport(long timestamp) {
        return feeds.getDefaultSource().mayImport(timestamp);
    }

    @Override
    public long getLineageId(long timestamp) {
        return feeds.getDefaultSource().getLineageId(timestamp);
    }

    @Override
    public CompletableFuture<ViewState> getViewState(int viewId, long timestamp) {
        // The pool that serves a view at a timestamp has completed the backfill of any move to it.
        return callOnEventLoop(
                () -> findViewStates(viewId, timestamp).thenCompose(states -> states.getViewState(viewId, timestamp)));
    }

    @Override
    public CompletableFuture<Long> findLastGoodTimestamp(int viewId, long timestamp) {
        return callOnEventLoop(() -> findViewStates(viewId, timestamp)
                .thenCompose(states -> states.findLastGoodTimestamp(viewId, timestamp)));
    }

    private CompletableFuture<ViewStates> findViewStates(int viewId, long timestamp) {
        return feeds.placements
                .findPool(feeds.catalogs.getCatalog(), viewId, timestamp)
                .thenApply(pool -> feeds.readers.openReader(pool).viewStates());
    }

    @Override
    public CompletableFuture<Boolean> hasTimestamp(long timestamp) {
        return pools.size() == 1
                ? completedFuture(true)
                : callOnEventLoop(() -> Futures.collectAll(pools.stream()
                                .map(pool -> feeds.readers.openReader(pool).hasComputed(timestamp))
                                .toList())
                        .thenApply(results -> !results.contains(false)));
    }

    @Override
    public CompletableFuture<RowPage> readSnapshot(FeedView view, long timestamp) {
        return callOnEventLoop(() -> feeds.placements
                .findPool(feeds.catalogs.getCatalog(), view.id(), timestamp)
                .thenCompose(pool -> feeds.createSource(pool).readSnapshot(view, timestamp)));
    }

    @Override
    public void renewSnapshot(int viewId, long timestamp) {
        feeds.environment
                .getScheduler()
                .execute(() -> pools.forEach(pool -> feeds.createSource(pool).renewSnapshot(viewId, timestamp)));
    }

    private Set<String> listOtherPools() {
        return Sets.difference(new TreeSet<>(pools), Set.of(Pools.DEFAULT));
    }

    private <T> CompletableFuture<T> callOnEventLoop(Supplier<CompletableFuture<T>> action) {
        return EventLoopCalls.callOnEventLoop(feeds.environment, action);
    }
}
