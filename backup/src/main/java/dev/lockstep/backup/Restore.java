package dev.lockstep.backup;

import dev.lockstep.backup.archive.Archive;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import dev.lockstep.worker.topology.OutputSeal;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns an empty cluster that awaits a restore into a primary. It serves no client before the end, and a repetition continues. */
public record Restore(ClusterConnection cluster, RestorePoint point) {
    private static final Logger LOGGER = LoggerFactory.getLogger(Restore.class);

    /** @param check the comparison with the archived checksum of {@code sealedTimestamp}, or null if an earlier call has completed the restore */
    public record Result(
            long timestamp, long sealedTimestamp, @Nullable SealCheck check) {}

    /** Returns the restore that {@code cluster} has begun, or else one to {@code newest}. A live archive grows between two attempts. */
    public static Restore continueRestore(ClusterConnection cluster, RestorePoint newest) {
        ClusterState state = cluster.repeatUntilAvailable(cluster::fetchState);
        long timestamp = findImportedTimestamp(state, newest.getArchive());
        return new Restore(
                cluster,
                timestamp == 0
                                || timestamp >= newest.getTimestamp()
                                || !newest.hasClusterId(state.history().clusterId())
                        ? newest
                        : RestorePoint.read(newest.getArchive(), timestamp));
    }

    /** @param catalogEditor returns the catalog of the first new timestamp, at the version of its argument */
    public Result restoreCluster(boolean acceptsMismatch, UnaryOperator<Catalog> catalogEditor) {
        ClusterState state = cluster.repeatUntilAvailable(cluster::fetchState);
        if (!state.history().isStandby()
                && point.isReachedBy(state.history(), findImportedTimestamp(state, point.getArchive()))) {
            return new Result(point.getTimestamp(), point.getSeal().timestamp(), null);
        }
        state = fetchRestoringState();
        if (state.latestTimestamp() == 0) {
            LOGGER.info("Copying the archive to the log nodes");
            point.installIn(cluster);
            state = fetchRestoringState();
        }
        if (!point.isReachedBy(state.history(), state.latestTimestamp())) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "the cluster holds an unfinished restore to timestamp=%d; repeat that one, or start from empty directories",
                    state.latestTimestamp());
        }
        LOGGER.info("Waiting until the workers have replayed the log");
        OutputSeal seal = point.getSeal();
        SealCheck check = SealCheck.compareOutput(cluster, seal);
        if (check == SealCheck.CONTRADICTED && !acceptsMismatch) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED,
                    "the restored views contradict the checksum that was sealed at timestamp=%d; --accept-mismatch starts the cluster anyway",
                    seal.timestamp());
        }
        Promotion.beginPrimary(cluster, state, catalogEditor);
        return new Result(point.getTimestamp(), seal.timestamp(), check);
    }

    /** Returns the last timestamp that a restore has imported, or 0. The cluster that writes {@code archive} is no restore of it. */
    private static long findImportedTimestamp(ClusterState state, Archive archive) {
        ClusterHistory history = state.history();
        if (history.isStandby()) {
            return Standby.RESTORING.equals(history.standby()) ? state.latestTimestamp() : 0;
        }
        return archive.getSegments().findLastObject().orElseThrow().incarnationId() == history.incarnationId()
                ? 0
                : history.epochs().stream()
                        .filter(epoch -> epoch.id() == history.incarnationId())
                        .mapToLong(ClusterHistory.Epoch::previousTimestamp)
                        .findFirst()
                        .orElse(0);
    }

    private ClusterState fetchRestoringState() {
        ClusterState state = cluster.repeatUntilAvailable(cluster::fetchState);
        if (!Standby.RESTORING.equals(state.history().standby())) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "the cluster does not await a restore; start its sequencers on empty directories with --await-restore");
        }
        return state;
    }
}
