package dev.lockstep.transport.runtime;

import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Scheduler;
import io.netty.channel.SingleThreadEventLoop;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A {@link Scheduler} on the Netty event loop that also does the node's network I/O. */
final class EventLoopScheduler implements Scheduler {
    private final SingleThreadEventLoop loop;
    private final Consumer<Throwable> onFailure;

    EventLoopScheduler(SingleThreadEventLoop loop, Consumer<Throwable> onFailure) {
        this.loop = loop;
        this.onFailure = onFailure;
    }

    @Override
    public void execute(Runnable task) {
        submitTask(loop, task);
    }

    @Override
    public void executeLazily(Runnable task) {
        submitTask(loop::lazyExecute, task);
    }

    private void submitTask(Executor executor, Runnable task) {
        try {
            executor.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException _) {
            // The node is closed, and its remaining tasks are dropped as they would be by a crash.
        }
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        Future<?> timer = loop.schedule(() -> runGuarded(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
    }

    @Override
    public Cancellable scheduleRepeating(Duration interval, Runnable task) {
        long nanos = interval.toNanos();
        Future<?> timer = loop.scheduleWithFixedDelay(() -> runGuarded(task), nanos, nanos, TimeUnit.NANOSECONDS);
        return () -> timer.cancel(false);
    }

    /** Runs {@code task} on the calling thread, unless the node is closed, and halts the node if it throws. */
    void runGuarded(Runnable task) {
        try {
            if (!loop.isShuttingDown()) {
                task.run();
            }
        } catch (RuntimeException | Error violation) {
            if (!loop.isShuttingDown()) {
                onFailure.accept(violation);
            }
        }
    }
}
