package dev.lockstep.worker.checkpoint;

import dev.lockstep.transport.Environment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Encodes, decodes and sorts a worker's manifests. That work grows with the history, and every exchange passes through the event loop,
 * on which both replicas of a group would do it at the same time.
 */
public final class ManifestThread {
    private final Environment environment;
    private final Executor executor;

    public ManifestThread(Environment environment) {
        this.environment = environment;
        this.executor = environment.createComputeExecutor("manifest");
    }

    /** Returns the result of {@code task} on the event loop. Tasks run in the order of the calls. */
    <T> CompletableFuture<T> runTask(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, executor)
                .whenCompleteAsync((_, _) -> {}, environment.getScheduler());
    }
}
