package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Commits a change of the named snapshots under the catalog that {@code commitCheck} has seen. Confined to the event loop.
 *
 * @param incarnationId that at the start of the change. A demotion ends it, and the successor would lack a change that follows.
 */
record SnapshotCommit(ExportContext context, Runnable commitCheck, long incarnationId) {
    SnapshotCommit(ExportContext context, Runnable commitCheck) {
        this(context, commitCheck, context.sequencer().getHistory().incarnationId());
    }

    /** Returns false if {@code update} needs blobs that are no longer retained. In the synchronous mode, waits for the archive. */
    CompletableFuture<Boolean> commitUpdate(LeaseUpdate update) {
        return context.sequencer()
                .listLeases(ArchiveProtocol.LEASE_PREFIX)
                .thenAccept(this::checkNoDemotion)
                .thenCompose(_ -> attemptUpdate(update, -1))
                .thenCompose(isCommitted -> isCommitted
                        ? reportUnknownOutcome(new SnapshotBarrier(context).awaitArchive())
                        : completedFuture(false));
    }

    /** Each change would make a waiting demotion wait for another base. */
    private void checkNoDemotion(Map<String, Lease> leases) {
        if (!context.sequencer().getHistory().isStandby()
                && leases.keySet().stream().anyMatch(ArchiveProtocol::isDemotionLease)) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE, "this cluster is being demoted; repeat the statement on the next primary");
        }
    }

    private CompletableFuture<Boolean> attemptUpdate(LeaseUpdate update, long refusedVersion) {
        return context.catalogs().acquireStrictSnapshot().thenCompose(strict -> {
            ClusterHistory history = context.sequencer().getHistory();
            if (history.isStandby() && history.incarnationId() != incarnationId) {
                throw Standby.createWriteRefusal();
            }
            long version = strict.catalog().getVersion();
            if (version == refusedVersion) {
                return completedFuture(false);
            }
            commitCheck.run();
            // A promotion changes the version. The refusal may be that of a repeated request.
            return context.sequencer()
                    .updateLeasesAtVersion(version, update, !history.isStandby())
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
