package dev.lockstep.backup.archive;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Overlaps asynchronous tasks up to a total weight, and passes on their results in order, on the calling thread. */
public final class Pipeline<R> {
    private record Task<R>(CompletableFuture<R> result, long weight) {}

    private final Threads threads;
    private final long maxWeight;
    private final Consumer<R> receiver;
    private final Deque<Task<R>> tasks = new ArrayDeque<>();
    private long totalWeight;

    public Pipeline(Threads threads, long maxWeight, Consumer<R> receiver) {
        this.threads = threads;
        this.maxWeight = maxWeight;
        this.receiver = receiver;
    }

    /** Blocks until {@code weight} fits or no task is pending, and then calls {@code starter}. */
    public void submitTask(long weight, Supplier<CompletableFuture<R>> starter) {
        while (!tasks.isEmpty() && totalWeight + weight > maxWeight) {
            awaitOldestTask();
        }
        totalWeight += weight;
        tasks.add(new Task<>(starter.get(), weight));
    }

    public void awaitTasks() {
        while (!tasks.isEmpty()) {
            awaitOldestTask();
        }
    }

    private void awaitOldestTask() {
        Task<R> oldest = tasks.removeFirst();
        totalWeight -= oldest.weight;
        receiver.accept(threads.awaitResult(oldest.result));
    }
}
