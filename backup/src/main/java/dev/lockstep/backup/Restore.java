package dev.lockstep.backup;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import dev.lockstep.worker.topology.OutputSeal;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns an empty cluster that awaits a restore into a primary. It serves no client before the end, and a repetition continues. */
public record Restore(ClusterConnection cluster, RestorePoint point) {
    private static final Logger LOGGER = LoggerFactory.getLogger(Restore.class);

    /** @param check the comparison with the archived checksum of {@code sealedTimestamp} */
    public record Result(long timestamp, long sealedTimestamp, SealCheck check) {}

    /** @param catalogEditor returns the catalog of the first new timestamp, at the version of its argument */
    public Result restoreCluster(boolean acceptsMismatch, UnaryOperator<Catalog> catalogEditor) {
        ClusterState state = fetchRestoringState();
        if (state.latestTimestamp() == 0) {
            LOGGER.info("Copying the archive to the log nodes");
            point.installIn(cluster);
            state = fetchRestoringState();
        }
        if (!point.isReachedBy(state)) {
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
