package dev.lockstep.backup;

import static java.util.Objects.requireNonNull;

import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One backup of a running cluster. It writes the same objects as the continuous archive, and only those that are new. It verifies the others that it needs. */
public final class Backup {
    private static final long SEAL_TIMEOUT_MILLIS = 5_000;

    private final ClusterConnection cluster;
    private final Archive archive;
    private final BaseWriter baseWriter;

    public Backup(ClusterConnection cluster, Archive archive) {
        this.cluster = cluster;
        this.archive = archive;
        this.baseWriter = new BaseWriter(cluster, archive, Integer.MAX_VALUE);
    }

    /**
     * Returns the newest restorable timestamp, which includes all that was acknowledged before the call.
     *
     * @param retention unless null, what is needed only for restores to before this interval is deleted
     */
    public long writeBackup(@Nullable Duration retention) {
        ClusterState state = cluster.fetchState();
        if (state.history().isStandby()) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST, "this cluster is a standby or is being restored; back up its primary");
        }
        archive.getSegments().findLastNumber();
        return cluster.repeatUntilAvailable(() -> {
            SegmentAppender log =
                    new SegmentAppender(cluster, archive, state.history().incarnationId());
            Base base = baseWriter.writeBase(log.appendThrough(state.latestTimestamp()), log::appendThrough);
            long deadlineMillis = cluster.getMonotonicMillis() + SEAL_TIMEOUT_MILLIS;
            while (log.appendThrough(base.timestamp()).excerpt().sealedTimestamp() < base.timestamp()
                    && cluster.getMonotonicMillis() < deadlineMillis) {
                cluster.sleep(ClusterConnection.POLL_INTERVAL);
            }
            cluster.releaseInput();
            ArchiveVerifier.verifyLog(
                    archive,
                    base,
                    base.firstSegmentNumber(),
                    requireNonNull(log.getLastSegment()).number());
            if (retention != null) {
                archive.deleteObjectsBefore(archive.findBase(base.timestamp() - retention.toMillis()));
            }
            return log.getEndTimestamp();
        });
    }
}
