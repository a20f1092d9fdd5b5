package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Commits a change of the named snapshots under the catalog that {@code commitCheck} has seen. Confined to the event loop.
 *
 * @param requiresPrimary whether the change has begun in a primary, whose successor would lack one that follows the demotion
 */
record SnapshotCommit(ExportContext context, Runnable commitCheck, boolean requiresPrimary) {
    SnapshotCommit(ExportContext context, Runnable commitCheck) {
        this(context, commitCheck, !context.sequencer().getHistory().isStandby());
    }

    /** Returns false if {@code update} needs blobs that are no longer retained. In the synchronous mode, waits for the archive. */
    CompletableFuture<Boolean> commitUpdate(LeaseUpdate update) {
        return attemptUpdate(update, -1)
                .thenCompose(isCommitted -> isCommitted
                        ? reportUnknownOutcome(new SnapshotBarrier(context).awaitArchive())
                        : completedFuture(false));
    }

    private CompletableFuture<Boolean> attemptUpdate(LeaseUpdate update, long refusedVersion) {
        return context.catalogs().acquireStrictSnapshot().thenCompose(strict -> {
            if (requiresPrimary && context.sequencer().getHistory().isStandby()) {
                throw Standby.createWriteRefusal();
            }
            long version = strict.catalog().getVersion();
            if (version == refusedVersion) {
                return completedFuture(false);
            }
            commitCheck.run();
            // The refusal may be that of a repeated request.
            return context.sequencer()
                    .updateLeasesAtVersion(version, update, requiresPrimary)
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

    private static CompletableFuture<Boolean> reportUnknownOutcome(CompletableFuture<Boolean> step) {
        return step.exceptionally(failure -> {
            throw new LockstepException(
                    ErrorCode.OUTCOME_UNKNOWN, LockstepException.from(failure).getMessage(), failure);
        });
    }
}
