package dev.lockstep.worker.rpc;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Combinators for futures that complete on the event loop. */
public final class Futures {
    private Futures() {}

    /** Returns the results in order, or the first failure without waiting for the other futures. */
    public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
        CompletableFuture<List<T>> result = CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
        futures.forEach(future -> future.whenComplete((_, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            }
        }));
        return result;
    }
}
