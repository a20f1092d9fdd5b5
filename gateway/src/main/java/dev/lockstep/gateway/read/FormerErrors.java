package dev.lockstep.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.plan.catalog.ViewPlacement;
import dev.lockstep.query.Snapshot;
import dev.lockstep.worker.rpc.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The errors that views had before they moved. A read must report them, although its filter might avoid the row. Confined to the event loop. */
record FormerErrors(PoolReaders pools) {
    /** Returns the view's state if it has moved since the snapshot, and a row kept it in error then. A pool that has published nothing to this gateway may be gone, and is not awaited. */
    CompletableFuture<Optional<ViewState>> findError(Snapshot snapshot, int viewId) {
        List<ViewPlacement.Move> moves = snapshot.catalog().getPlacement(viewId).moves();
        if (!snapshot.isAsOf() || moves.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        return pools.getDefaultReader()
                .cursors()
                .findReadTimestamp(snapshot.timestamp())
                .thenCompose(timestamp -> findFormerPool(moves, timestamp))
                .thenCompose(pool ->
                        pool.isEmpty() ? completedFuture(Optional.empty()) : findState(pool.get(), snapshot, viewId))
                .thenApply(state -> state.filter(former -> former.error() != null && !former.isSuspended()))
                .exceptionally(_ -> Optional.empty());
    }

    private CompletableFuture<Optional<String>> findFormerPool(List<ViewPlacement.Move> moves, long timestamp) {
        return Futures.collectAll(moves.stream()
                        .map(move -> pools.fetchBarrier(move.version()))
                        .toList())
                .thenApply(barriers -> IntStream.range(0, moves.size())
                        .filter(index -> timestamp <= barriers.get(index).timestamp())
                        .mapToObj(moves::get)
                        .findFirst()
                        .map(ViewPlacement.Move::sourcePool));
    }

    private CompletableFuture<Optional<ViewState>> findState(String pool, Snapshot snapshot, int viewId) {
        if (pools.openReader(pool).timeline().getPublishedTimestamp() == 0) {
            return completedFuture(Optional.empty());
        }
        return pools.hasComputed(pool, snapshot)
                .thenCompose(isComputed -> isComputed
                        ? pools.openReader(pool)
                                .viewStates()
                                .getViewState(snapshot.catalog(), viewId, snapshot.timestamp())
                                .thenApply(Optional::of)
                        : completedFuture(Optional.empty()));
    }
}
