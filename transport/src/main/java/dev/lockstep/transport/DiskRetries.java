package dev.lockstep.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Tells a bad sector from a transient failure, and from a file that cannot be opened. */
public final class DiskRetries {
    private static final int ATTEMPT_COUNT = 3;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private DiskRetries() {}

    /** Repeats {@code read} after an I/O error of the device, and returns nothing if that persists. Other failures, such as a missing permission, propagate. */
    public static CompletableFuture<Optional<byte[]>> readUnlessDamaged(
            Scheduler scheduler, Supplier<CompletableFuture<byte[]>> read) {
        return attemptRead(scheduler, read, ATTEMPT_COUNT);
    }

    private static CompletableFuture<Optional<byte[]>> attemptRead(
            Scheduler scheduler, Supplier<CompletableFuture<byte[]>> read, int remainingCount) {
        return read.get().thenApply(Optional::of).exceptionallyCompose(failure -> {
            Throwable cause = Throwables.getRootCause(failure);
            if (!(cause instanceof IOException) || cause instanceof FileSystemException) {
                return failedFuture(failure);
            }
            if (remainingCount == 1) {
                return completedFuture(Optional.empty());
            }
            CompletableFuture<Boolean> delay = new CompletableFuture<>();
            scheduler.schedule(RETRY_DELAY, () -> delay.complete(true));
            return delay.thenCompose(_ -> attemptRead(scheduler, read, remainingCount - 1));
        });
    }
}
