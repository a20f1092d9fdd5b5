package dev.lockstep.gateway.feed;

import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.transport.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What the stages of a {@link FeedLane} share.
 *
 * @param liveExecutor the thread that serves live subscribers and owns all of the lane's bookkeeping
 * @param bufferAccount limits all {@link DeltaBuffer}s together
 */
record FeedContext(
        Environment environment,
        FeedSource source,
        boolean isMerged,
        Executor liveExecutor,
        MemoryAccount bufferAccount) {
    FeedContext(Environment environment, FeedSource source, boolean isMerged, MemoryAccount bufferAccount) {
        this(
                environment,
                source,
                isMerged,
                environment.createComputeExecutor(formatThreadName(isMerged, "live")),
                bufferAccount);
    }

    /** Passes the outcome of future to one of two callbacks on the live thread. */
    <T> void whenComplete(CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<LockstepException> onFailure) {
        environment.whenComplete(
                future,
                value -> liveExecutor.execute(() -> onSuccess.accept(value)),
                failure -> liveExecutor.execute(() -> onFailure.accept(LockstepException.from(failure))));
    }

    long getMonotonicMillis() {
        return environment.getClock().getMonotonicMillis();
    }

    Executor createExecutor(String purpose) {
        return environment.createComputeExecutor(formatThreadName(isMerged, purpose));
    }

    private static String formatThreadName(boolean isMerged, String purpose) {
        return (isMerged ? "merged-feed-" : "feed-") + purpose;
    }
}
