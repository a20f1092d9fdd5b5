package dev.lockstep.backup;

import dev.lockstep.core.LockstepException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking transfers side by side. */
final class ParallelTasks {
    static final int THREAD_COUNT = 8;

    private ParallelTasks() {}

    /** Returns when all tasks have finished, or throws the failure of one and cancels the rest. */
    static void runAll(List<Callable<?>> tasks) throws InterruptedException {
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
        try {
            for (Future<?> result : tasks.stream().map(executor::submit).toList()) {
                result.get();
            }
        } catch (ExecutionException failure) {
            throw LockstepException.from(failure);
        } finally {
            executor.shutdownNow();
        }
    }
}
