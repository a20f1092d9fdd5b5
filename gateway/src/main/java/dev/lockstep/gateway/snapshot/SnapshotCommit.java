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

/** Commits a change of the named snapshots under the catalog that {@code commitCheck} has seen. Confined to the event loop. */
record SnapshotCommit(ExportContext context, Runnable commitCheck) {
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
                                    .thenApply(leases -> isApplied(update, leases))))
                    .thenCompose(isCommitted -> isCommitted ? completedFuture(true) : attemptUpdate(update, version));
        });
    }

    /** Another session may have created a snapshot with the same name and timestamp, but not with the same root. */
    private static boolean isApplied(LeaseUpdate update, Map<String, Lease> leases) {
        return update.removedNames().stream().noneMatch(leases::containsKey)
                && update.addedLeases().entrySet().stream()
                        .filter(added -> added.getKey().startsWith(LeaseTable.SNAPSHOT_PREFIX))
                        .allMatch(added -> leases.containsKey(added.getKey())
                                && leases.get(added.getKey())
                                        .roots()
                                        .equals(added.getValue().roots()));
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
