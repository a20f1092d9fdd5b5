package dev.lockstep.query;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Blocks a session's thread on futures, subject to cancellation and the statement timeout. */
public final class Waiter {
    private volatile boolean isCanceled;
    private volatile @Nullable CompletableFuture<?> awaited;
    private long startNanos;
    private long timeoutNanos = Long.MAX_VALUE;

    /** Forgets an earlier cancellation. A timeoutMillis of 0 disables the timeout. */
    void beginStatement(long timeoutMillis) {
        isCanceled = false;
        startNanos = System.nanoTime();
        timeoutNanos = timeoutMillis == 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    }

    /** Makes the current statement fail. Thread-safe. */
    void cancel() {
        isCanceled = true;
        CompletableFuture<?> future = awaited;
        if (future != null) {
            future.completeExceptionally(createCanceledError("user request"));
        }
    }

    /** Throws QUERY_CANCELED if the statement was canceled or has timed out. */
    public void checkCanceled() {
        if (isCanceled || getRemainingNanos() <= 0) {
            throw createCanceledError(isCanceled ? "user request" : "statement timeout");
        }
    }

    public <T> T await(CompletableFuture<T> future) {
        CompletableFuture<T> copy = future.copy();
        awaited = copy;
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

    private long getRemainingNanos() {
        return timeoutNanos - (System.nanoTime() - startNanos);
    }

    private static LockstepException createCanceledError(String reason) {
        return new LockstepException(ErrorCode.QUERY_CANCELED, "canceling statement due to " + reason);
    }
}
