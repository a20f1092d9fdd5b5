package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.SequencerClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** In the synchronous mode, a client learns of a change of the named snapshots only once the archive has it. Confined to the event loop. */
record SnapshotBarrier(ExportContext context) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofMinutes(10);

    /** Completes once the archive has all changes from before this call. */
    CompletableFuture<Boolean> awaitArchive() {
        SequencerClient sequencer = context.sequencer();
        return !sequencer.awaitsArchive() || sequencer.getHistory().isStandby()
                ? completedFuture(true)
                : sequencer.getStrictTimestamp().thenCompose(strict -> awaitBase(strict.timestamp(), ARCHIVE_TIMEOUT));
    }

    /** A standby gets the snapshots from a base, not from the log. A demotion has waited for that base too. */
    private CompletableFuture<Boolean> awaitBase(long timestamp, Duration timeout) {
        return context.sequencer()
                .getClusterStatus()
                .handle((status, failure) -> failure == null
                        && (status.isStandby()
                                || (status.archive() != null && status.archive().snapshotTimestamp() > timestamp)))
                .thenCompose(isArchived -> {
                    if (isArchived) {
                        return completedFuture(true);
                    }
                    if (timeout.isNegative()) {
                        throw new LockstepException(
                                ErrorCode.UNAVAILABLE,
                                "the synchronous archive has no base with the last change of the snapshots");
                    }
                    CompletableFuture<Boolean> delay = new CompletableFuture<>();
                    context.environment().getScheduler().schedule(POLL_INTERVAL, () -> delay.complete(true));
                    return delay.thenCompose(_ -> awaitBase(timestamp, timeout.minus(POLL_INTERVAL)));
                });
    }
}
