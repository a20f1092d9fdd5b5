package dev.lockstep.gateway.read;

import com.google.common.base.Suppliers;
import dev.lockstep.transport.Environment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs CPU-bound tasks of reads outside the event loop. Call it on the event loop, where its futures also complete. */
public final class ComputeThreads {
    private final Environment environment;
    private final List<Supplier<Executor>> executors;
    private int taskCount;

    /** Each thread starts with its first task. */
    public ComputeThreads(Environment environment, String name, int threadCount) {
        this.environment = environment;
        this.executors = IntStream.range(0, threadCount)
                .<Supplier<Executor>>mapToObj(
                        index -> Suppliers.memoize(() -> environment.createComputeExecutor(name + "-" + index)))
                .toList();
    }

    public <T> CompletableFuture<T> submitTask(Supplier<T> task) {
        return CompletableFuture.supplyAsync(
                        task,
                        executors
                                .get(Math.floorMod(taskCount++, executors.size()))
                                .get())
                .whenCompleteAsync((_, _) -> {}, environment.getScheduler());
    }
}
