package dev.lockstep.query;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.query.budget.HeapReserve;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Controls the thread of a session's current statement: it blocks on futures and runs computations, both subject to
 * cancellation and the statement timeout, and the latter also to the user's share of the {@link QueryResources}.
 */
public final class Waiter {
    /** A statement that computes for less than this never waits for the {@link CpuQuota}. */
    private static final long TIME_SLICE_NANOS = 2_000_000;

    /** A longer time between two checks was mostly spent blocked or in a garbage collection. */
    private static final long MAX_CHECK_INTERVAL_NANOS = 100_000_000;

    private static final int STATEMENTS_PER_YIELD = 32;

    /** Bounds the consecutive time slices for which a deep stack may keep its carrier thread. */
    private static final int MAX_FAILED_YIELD_COUNT = 250;

    private final QueryResources resources;
    private final String userName;
    private final QueryMemory.Reservation chunkMemory;
    private final QueryMemory.Reservation predictionMemory;
    private final Runnable accessCheck;
    private volatile boolean isClosed;
    private long lastCheckNanos;
    private long sliceNanos;
    private int statementCount;
    private int failedYieldCount;
    private volatile boolean isCanceled;
    private volatile @Nullable CompletableFuture<?> awaited;
    private long startNanos;
    private long timeoutNanos = Long.MAX_VALUE;

    /** @param accessCheck runs after each time slice, and may throw a {@link LockstepException} */
    public Waiter(QueryResources resources, String userName, Runnable accessCheck) {
        this.resources = resources;
        this.userName = userName;
        predictionMemory = resources.heap().openReservation(userName);
        chunkMemory = resources.heap().openReservation(userName, predictionMemory::getSizeBytes);
        this.accessCheck = accessCheck;
        beginStatement(0);
    }

    public String getUserName() {
        return userName;
    }

    /** Opens an empty reservation of the user's heap memory, which the caller closes. Its refusal counts the open transaction's writes as a part of the request. */
    public QueryMemory.Reservation openHeapReservation() {
        return resources
                .heap()
                .openReservation(userName, () -> chunkMemory.getSizeBytes() + predictionMemory.getSizeBytes());
    }

    /** Returns the reservation of the open transaction's changes that are not uploaded. */
    public QueryMemory.Reservation getChunkMemory() {
        return chunkMemory;
    }

    /** Returns the reservation for predicting the outcomes of the open transaction's writes. */
    public QueryMemory.Reservation getPredictionMemory() {
        return predictionMemory;
    }

    public QueryMemory.Reservation openNativeReservation() {
        return resources.nativeMemory().openReservation(userName);
    }

    /**
     * Runs one statement as a computation, and reserves the memory that it charges as retained until it returns. The thread
     * yields between statements, so that a long script of short ones does not keep its carrier.
     */
    @SuppressWarnings("ThreadPriorityCheck")
    public <T> T runStatement(Supplier<T> statement) {
        checkCanceled();
        if (++statementCount % STATEMENTS_PER_YIELD == 0) {
            Thread.yield();
        }
        try (QueryMemory.Reservation reservation = openHeapReservation()) {
            return runComputation(statement, reservation::resize);
        }
    }

    /**
     * Runs a computation under a {@link WorkBudget}, and throws the reason if it is aborted.
     *
     * @param memoryCheck gets the bytes charged as retained so far, at each check
     */
    public <T> T runComputation(Supplier<T> computation, LongConsumer memoryCheck) {
        // Between computations the thread encodes results, but may also have waited for its socket.
        addElapsedTime(TIME_SLICE_NANOS / 2);
        WorkBudget budget = new WorkBudget(() -> {
            memoryCheck.accept(WorkBudget.getCurrentRetainedBytes());
            checkProgress();
        });
        try {
            return budget.call(computation);
        } catch (AbortedException aborted) {
            throw aborted.getReason();
        }
    }

    /** Forgets a cancellation that has taken effect, or that has arrived while nothing was running. */
    public void clearCancellation() {
        isCanceled = false;
    }

    /** Restarts the timeout, which a timeoutMillis of 0 disables. */
    public void beginStatement(long timeoutMillis) {
        startNanos = System.nanoTime();
        lastCheckNanos = startNanos;
        timeoutNanos = timeoutMillis == 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    }

    /** Makes the current statement fail, or else the next. Thread-safe. */
    void cancel() {
        isCanceled = true;
        CompletableFuture<?> future = awaited;
        if (future != null) {
            future.completeExceptionally(createCanceledError("user request"));
        }
    }

    /** Cancels the current statement and every later one. Thread-safe. */
    public void cancelAll() {
        isClosed = true;
        cancel();
    }

    /** Throws QUERY_CANCELED if the statement was canceled or has timed out. */
    public void checkCanceled() {
        if (isClosed) {
            throw createCanceledError("a closed connection");
        }
        if (isCanceled || getRemainingNanos() <= 0) {
            throw createCanceledError(isCanceled ? "user request" : "statement timeout");
        }
    }

    public <T> T await(CompletableFuture<T> future) {
        CompletableFuture<T> copy = future.copy();
        awaited = copy;
        long waitStartNanos = System.nanoTime();
        try {
            checkCanceled();
            // A timed wait costs a virtual thread a timer, and a wake-up of the timer thread.
            return timeoutNanos == Long.MAX_VALUE ? copy.get() : copy.get(getRemainingNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException failure) {
            throw LockstepException.from(failure);
        } catch (TimeoutException _) {
            throw createCanceledError("statement timeout");
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw createCanceledError("shutdown");
        } finally {
            awaited = null;
            lastCheckNanos += System.nanoTime() - waitStartNanos;
        }
    }

    /** Awaits a commit. A cancellation cannot withdraw it, and so fails with OUTCOME_UNKNOWN. */
    public <T> T awaitCommit(CompletableFuture<T> future) {
        try {
            return await(future);
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.QUERY_CANCELED) {
                throw failure;
            }
            throw new LockstepException(
                    ErrorCode.OUTCOME_UNKNOWN, failure.getMessage() + "; the commit may still take effect", failure);
        }
    }

    /** Applies the cancellation, the timeout and the CPU quota to the running computation, as its budget does at intervals. */
    public void checkProgress() {
        try {
            checkCanceled();
            addElapsedTime(MAX_CHECK_INTERVAL_NANOS);
            if (sliceNanos >= TIME_SLICE_NANOS) {
                finishSlice();
            }
        } catch (LockstepException reason) {
            throw new AbortedException(reason);
        }
    }

    private void addElapsedTime(long maxNanos) {
        long nowNanos = System.nanoTime();
        sliceNanos += Math.min(nowNanos - lastCheckNanos, maxNanos);
        lastCheckNanos = nowNanos;
    }

    /** Gives up the carrier thread, which the scheduler of virtual threads never takes back by itself. */
    @SuppressWarnings("ThreadPriorityCheck")
    private void finishSlice() {
        long sleepNanos = resources.cpu().chargeSlice(userName, sliceNanos, lastCheckNanos);
        sliceNanos = 0;
        accessCheck.run();
        HeapReserve.checkHeap();
        try {
            if (sleepNanos > 0) {
                await(new CompletableFuture<Boolean>().completeOnTimeout(true, sleepNanos, TimeUnit.NANOSECONDS));
            } else {
                Thread.yield();
            }
            failedYieldCount = 0;
        } catch (StackOverflowError error) {
            // G1 cannot unmount a virtual thread whose stack exceeds half a region. The user's next sleep pays for this
            // slice.
            if (++failedYieldCount > MAX_FAILED_YIELD_COUNT) {
                failedYieldCount = 0;
                throw error;
            }
        }
        lastCheckNanos = System.nanoTime();
    }

    private long getRemainingNanos() {
        return timeoutNanos - (System.nanoTime() - startNanos);
    }

    private static LockstepException createCanceledError(String reason) {
        return new LockstepException(ErrorCode.QUERY_CANCELED, "canceling statement due to " + reason);
    }
}
