package dev.lockstep.backup.archive;

import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.Environment;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The threads of blocking code, which also runs in a simulation.
 *
 * @param waiter blocks until a future is done or the process stops
 */
public record Threads(List<Executor> transferExecutors, Consumer<CompletableFuture<?>> waiter) {
    private static final int TRANSFER_THREAD_COUNT = 4;

    public static Threads create(Environment environment, String threadName) {
        return new Threads(
                IntStream.range(0, TRANSFER_THREAD_COUNT)
                        .mapToObj(index -> environment.createComputeExecutor(threadName + "-" + index))
                        .toList(),
                environment::waitUntilDone);
    }

    /** Returns the threads of a tool that has no cluster. */
    public static Threads createStandalone() {
        return new Threads(
                Collections.nCopies(TRANSFER_THREAD_COUNT, Thread.ofPlatform().daemon()::start),
                future -> future.handle((_, _) -> true).join());
    }

    /** Blocks until {@code future} is done, and returns its result or throws its failure. */
    public <T> T awaitResult(CompletableFuture<T> future) {
        if (!future.isDone()) {
            waiter.accept(future);
        }
        if (!future.isDone()) {
            throw new CancellationException("the process is stopping");
        }
        if (future.isCompletedExceptionally()) {
            throw LockstepException.from(future.exceptionNow());
        }
        return future.resultNow();
    }

    /** Runs {@code transfer} for several of {@code items} at once, and passes the results to {@code receiver} in order. */
    public <T, R> void transferAll(Iterator<T> items, Function<T, R> transfer, Consumer<R> receiver) {
        Pipeline<R> pipeline = new Pipeline<>(this, transferExecutors.size(), receiver);
        for (int index = 0; items.hasNext(); index++) {
            T item = items.next();
            Executor executor = transferExecutors.get(index % transferExecutors.size());
            pipeline.submitTask(1, () -> CompletableFuture.supplyAsync(() -> transfer.apply(item), executor));
        }
        pipeline.awaitTasks();
    }
}
