package dev.lockstep.transport;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Everything outside one node's protocol code, so that the same code runs on a machine and in a seeded simulation.
 *
 * <p>Protocol code runs on the {@link Scheduler}'s thread and takes time, randomness, threads and I/O only from here.
 * To stay reproducible it does not iterate over collections whose order varies between runs: identity-hashed or
 * enum-containing keys in a {@code HashMap}, {@code Set.of} and {@code Map.of}.
 */
public interface Environment {
    Clock getClock();

    Scheduler getScheduler();

    Network getNetwork();

    Disk getDisk();

    /** Returns the event loop's random generator, which yields different values after each restart. */
    RandomGenerator getRandom();

    MeterRegistry getMetrics();

    /**
     * Creates a single-threaded executor for CPU-bound work. Tasks run in order and hand results back through {@link
     * Scheduler#execute}. A task that throws halts the node.
     */
    Executor createComputeExecutor(String threadName);

    /**
     * Blocks the calling task of a compute executor until {@code future} is done or the node stops. The event loop must never
     * call it.
     */
    void waitUntilDone(CompletableFuture<?> future);

    /** Terminates the node because an invariant is violated. Thread-safe. */
    void halt(Throwable cause);

    /**
     * Passes the outcome of {@code future} to one of two callbacks, on the thread that completes it. Use it to end
     * every chain of futures: an exception from a callback halts the node, whereas {@link CompletableFuture} would
     * discard it. {@code onFailure} receives the cause without its {@link CompletionException} wrapper.
     */
    default <T> void whenComplete(
            CompletableFuture<T> future, Consumer<? super T> onSuccess, Consumer<Throwable> onFailure) {
        var _ = future.whenComplete((value, failure) -> {
            try {
                if (failure == null) {
                    onSuccess.accept(value);
                } else {
                    Throwable cause = failure.getCause();
                    onFailure.accept(failure instanceof CompletionException && cause != null ? cause : failure);
                }
            } catch (RuntimeException | Error violation) {
                halt(violation);
            }
        });
    }
}
