package dev.lockstep.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.ViewPlacement;
import dev.lockstep.query.Snapshot;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.rpc.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The errors that views had before they moved. A read must report them, although its filter might avoid the row. Confined to the event loop. */
record FormerErrors(Environment environment, PoolReaders pools) {
    /** A pool that has not answered, and has published nothing for as long as a read is retried, counts as unable to tell. */
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    /** Returns the view's state if it has moved since the snapshot, and a row kept it in error then. The result is empty if the former pool cannot tell. */
    CompletableFuture<Optional<ViewState>> findError(Snapshot snapshot, int viewId) {
        return fetchError(snapshot, viewId).exceptionally(_ -> Optional.empty());
    }

    CompletableFuture<Boolean> mayHaveError(Snapshot snapshot, int viewId) {
        return fetchError(snapshot, viewId).handle((error, failure) -> failure != null || error.isPresent());
    }

    private CompletableFuture<Optional<ViewState>> fetchError(Snapshot snapshot, int viewId) {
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
                .thenApply(state -> state.filter(former -> former.error() != null && !former.isSuspended()));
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
        Timeline timeline = pools.openReader(pool).timeline();
        if (timeline.getPublishedTimestamp() == 0) {
            // The pool may be gone, so it is not awaited.
            return CompletableFuture.failedFuture(
                    LockstepException.format(ErrorCode.UNAVAILABLE, "pool=%s has published no timestamp", pool));
        }
        CompletableFuture<Optional<ViewState>> state = pools.hasComputed(pool, snapshot)
                .thenCompose(isComputed -> isComputed
                        ? pools.openReader(pool)
                                .viewStates()
                                .getViewState(snapshot.catalog(), viewId, snapshot.timestamp())
                                .thenApply(Optional::of)
                        : completedFuture(Optional.empty()));
        Cancellable timer = environment.getScheduler().scheduleRepeating(CHECK_INTERVAL, () -> {
            if (timeline.getStallMillis() >= SILENCE_TIMEOUT.toMillis()) {
                state.completeExceptionally(
                        LockstepException.format(ErrorCode.UNAVAILABLE, "pool=%s has not answered", pool));
            }
        });
        return state.whenComplete((_, _) -> timer.cancel());
    }
}
