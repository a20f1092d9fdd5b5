package dev.lockstep.gateway.pool;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.PoolReaders;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.ViewPlacement;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.worker.rpc.Futures;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Finds the pool that has a view's deltas after a cursor, which is not the view's current one if it has moved since. Confined to the event loop. */
final class FeedPlacements {
    private final PoolReaders pools;

    FeedPlacements(PoolReaders pools) {
        this.pools = pools;
    }

    /** Returns whether all of {@code views} have always been in the default pool. Thread-safe. */
    static boolean areAllDefault(Catalog catalog, List<FeedView> views) {
        return !catalog.hasPlacements()
                || views.stream()
                        .allMatch(view -> catalog.getPlacement(view.id()).equals(ViewPlacement.DEFAULT));
    }

    CompletableFuture<Set<String>> findPools(Catalog catalog, List<FeedView> views, long cursor) {
        return Futures.collectAll(views.stream()
                        .map(view -> findPool(catalog, view.id(), cursor))
                        .toList())
                .thenApply(TreeSet::new);
    }

    /** Fails with CURSOR_EXPIRED if no pool can continue from {@code cursor}. */
    CompletableFuture<String> findPool(Catalog catalog, int viewId, long cursor) {
        ViewPlacement placement = catalog.getPlacement(viewId);
        return findPool(viewId, cursor, placement.pool(), placement.moves());
    }

    private CompletableFuture<String> findPool(int viewId, long cursor, String pool, List<ViewPlacement.Move> moves) {
        if (moves.isEmpty()) {
            return completedFuture(pool);
        }
        String sourcePool = moves.getLast().sourcePool();
        return pools.fetchBarrier(moves.getLast().version()).thenCompose(barrier -> {
            if (cursor > barrier.timestamp()) {
                return completedFuture(pool);
            }
            if (sourcePool == null
                    || !barrier.isExact()
                    || cursor <= pools.openReader(sourcePool).workers().getDiscardedTimestamp()) {
                throw createExpiredError(cursor);
            }
            return cursor < barrier.timestamp()
                    ? findPool(viewId, cursor, sourcePool, moves.subList(0, moves.size() - 1))
                    : checkDelivered(viewId, cursor, sourcePool).thenApply(_ -> pool);
        });
    }

    /** A subscriber has the view's rows at the handover only if the former pool had no error there. */
    private CompletableFuture<Void> checkDelivered(int viewId, long cursor, String sourcePool) {
        return pools.openReader(sourcePool)
                .viewStates()
                .getViewState(viewId, cursor)
                .thenAccept(state -> {
                    if (state.error() != null) {
                        throw createExpiredError(cursor);
                    }
                });
    }

    private static LockstepException createExpiredError(long cursor) {
        return LockstepException.format(
                ErrorCode.CURSOR_EXPIRED,
                "a view has changed its pool since cursor=%d, and its former pool cannot complete the feed; subscribe without a cursor",
                cursor);
    }
}
