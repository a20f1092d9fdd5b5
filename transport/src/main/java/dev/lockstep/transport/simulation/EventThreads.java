package dev.lockstep.transport.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.lockstep.transport.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Runs a simulation's events on other threads than the caller's, so that a compute task can block. A new thread then continues
 * with the events, and ends when it resumes the task. Only one thread runs at a time, so a run stays reproducible.
 */
final class EventThreads {
    /** Unlike threads that are started directly, the blocked ones of an unreachable executor are garbage collected. */
    private final Executor executor = Executors.newVirtualThreadPerTaskExecutor();

    private BooleanSupplier eventRunner = () -> false;
    private CompletableFuture<Void> completion = new CompletableFuture<>();

    /** Unwinds the running thread, which then wakes a blocked one. */
    private static final class ThreadSwitch extends Error {
        private static final long serialVersionUID = 1;

        private final Semaphore permit;

        ThreadSwitch(Semaphore permit) {
            super(null, null, false, false);
            this.permit = permit;
        }
    }

    /** Calls {@code newEventRunner} until it returns false. */
    void runEvents(BooleanSupplier newEventRunner) {
        eventRunner = newEventRunner;
        completion = new CompletableFuture<>();
        startThread();
        try {
            completion.join();
        } catch (CompletionException failure) {
            Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
            throw failure;
        }
    }

    /** Suspends the running task until {@code future} is done. If its process is killed first, it never resumes. */
    void waitUntilDone(CompletableFuture<?> future, Scheduler scheduler) {
        Semaphore permit = new Semaphore(0);
        var _ = future.whenComplete((_, _) -> scheduler.execute(() -> {
            throw new ThreadSwitch(permit);
        }));
        startThread();
        permit.acquireUninterruptibly();
    }

    static void repeatWhileTrue(BooleanSupplier action) {
        boolean continues = true;
        while (continues) {
            continues = action.getAsBoolean();
        }
    }

    private void startThread() {
        executor.execute(() -> {
            try {
                repeatWhileTrue(() -> eventRunner.getAsBoolean());
                completion.complete(null);
            } catch (ThreadSwitch threadSwitch) {
                threadSwitch.permit.release();
            } catch (RuntimeException | Error failure) {
                completion.completeExceptionally(failure);
            }
        });
    }
}
