package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Commits a change of the named snapshots under the catalog that {@code commitCheck} has seen. Confined to the event loop.
 *
 * @param isApplied tells from the named snapshots' leases whether the change has taken effect
 */
record SnapshotCommit(ExportContext context, Runnable commitCheck, Predicate<Map<String, Lease>> isApplied) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration ARCHIVE_TIMEOUT = Duration.ofMinutes(10);

    /** Returns false if {@code update} needs blobs that are no longer retained. In the synchronous mode, waits for the archive. */
    CompletableFuture<Boolean> commitUpdate(LeaseUpdate update) {
        return attemptUpdate(update, -1)
                .thenCompose(isCommitted -> !isCommitted
                                || !context.sequencer().awaitsArchive()
                                || context.sequencer().getHistory().isStandby()
                        ? completedFuture(isCommitted)
                        : reportUnknownOutcome(context.sequencer()
                                .getStrictTimestamp()
                                .thenCompose(strict -> awaitArchive(strict.timestamp(), ARCHIVE_TIMEOUT))));
    }

    private CompletableFuture<Boolean> attemptUpdate(LeaseUpdate update, long refusedVersion) {
        return context.catalogs().acquireStrictSnapshot().thenCompose(strict -> {
            long version = strict.catalog().getVersion();
            if (version == refusedVersion) {
                return completedFuture(false);
            }
            commitCheck.run();
            // The refusal may be that of a repeated request.
            return context.sequencer()
                    .updateLeasesAtVersion(version, update)
                    .thenCompose(isCommitted -> isCommitted
                            ? completedFuture(true)
                            : reportUnknownOutcome(context.sequencer()
                                    .listLeases(LeaseTable.SNAPSHOT_PREFIX)
                                    .thenApply(isApplied::test)))
                    .thenCompose(isCommitted -> isCommitted ? completedFuture(true) : attemptUpdate(update, version));
        });
    }

    /** A standby gets the snapshots from a base, not from the log. */
    private CompletableFuture<Boolean> awaitArchive(long timestamp, Duration timeout) {
        return context.sequencer()
                .getClusterStatus()
                .handle((status, failure) -> failure == null
                        && status.archive() != null
                        && status.archive().snapshotTimestamp() > timestamp)
                .thenCompose(isArchived -> {
                    if (isArchived) {
                        return completedFuture(true);
                    }
                    if (timeout.isNegative()) {
                        throw new LockstepException(
                                ErrorCode.UNAVAILABLE, "the synchronous archive has no base with this change");
                    }
                    CompletableFuture<Boolean> delay = new CompletableFuture<>();
                    context.environment().getScheduler().schedule(POLL_INTERVAL, () -> delay.complete(true));
                    return delay.thenCompose(_ -> awaitArchive(timestamp, timeout.minus(POLL_INTERVAL)));
                });
    }

    private static CompletableFuture<Boolean> reportUnknownOutcome(CompletableFuture<Boolean> step) {
        return step.exceptionally(failure -> {
            throw new LockstepException(
                    ErrorCode.OUTCOME_UNKNOWN, LockstepException.from(failure).getMessage(), failure);
        });
    }
}
