package dev.lockstep.transport;

import java.time.Duration;
import java.util.concurrent.Executor;

/** A node's event loop: one thread that runs all protocol code. Tasks never block; one that throws halts the node. */
public interface Scheduler extends Executor {
    /** Queues {@code task}, never running it inline. Thread-safe; tasks from one thread run in order. */
    @Override
    void execute(Runnable task);

    /** Like {@link #execute}, but {@code task} may wait until another task, a timer or a message wakes the event loop. */
    default void executeLazily(Runnable task) {
        execute(task);
    }

    /** Runs {@code task} once after {@code delay} on the monotonic clock. */
    Cancellable schedule(Duration delay, Runnable task);

    /** Runs {@code task} repeatedly, with {@code interval} before the first run and between runs. */
    Cancellable scheduleRepeating(Duration interval, Runnable task);
}
