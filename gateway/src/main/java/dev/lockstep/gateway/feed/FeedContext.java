package dev.lockstep.gateway.feed;

import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.transport.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * What the stages of the feed pipeline share.
 *
 * @param liveExecutor the thread that serves live subscribers and owns all of the pipeline's bookkeeping
 * @param bufferAccount limits all {@link DeltaBuffer}s together
 * @param withheldAccount limits the snapshots of views in error, which are kept until their first good event
 */
record FeedContext(
        Environment environment,
        FeedSource source,
        Executor liveExecutor,
        MemoryAccount bufferAccount,
        MemoryAccount withheldAccount) {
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
}
