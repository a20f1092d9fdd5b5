package dev.lockstep.backup;

import static java.util.Objects.requireNonNull;

import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One backup of a running cluster. It writes the same objects as the continuous archive, and only those that are new. It verifies the others that it needs. */
public final class Backup {
    private static final long SEAL_TIMEOUT_MILLIS = 5_000;

    private final ClusterConnection cluster;
    private final Archive location;

    public Backup(ClusterConnection cluster, Archive location) {
        this.cluster = cluster;
        this.location = location;
    }

    /**
     * Returns the newest restorable timestamp, which includes all that was acknowledged before the call.
     *
     * @param retention unless null, what is needed only for restores to before this interval is deleted, unless a continuous archive retains it
     */
    public long writeBackup(@Nullable Duration retention) {
        ClusterState state = cluster.fetchState();
        if (state.history().isStandby()) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST, "this cluster is a standby or is being restored; back up its primary");
        }
        Archive archive = location.withCurrentId();
        BaseWriter baseWriter = new BaseWriter(cluster, archive, Integer.MAX_VALUE);
        archive.getSegments().findLastNumber();
        return cluster.repeatUntilAvailable(() -> {
            SegmentAppender log =
                    new SegmentAppender(cluster, archive, state.history().incarnationId());
            Base base = baseWriter.writeBase(
                    log.appendThrough(state.latestTimestamp()),
                    timestamp -> appendThroughSeal(log, timestamp),
                    (draft, last) -> draft.getRetention()
                            .withBackup(draft, last.number(), findFirstRetainedNumber(archive, draft, retention)));
            cluster.releaseInput();
            ArchiveVerifier.verifyLog(
                    archive,
                    base,
                    base.firstSegmentNumber(),
                    requireNonNull(log.getLastSegment()).number());
            if (retention != null) {
                archive.deleteExpiredObjects(
                        base,
                        base.timestamp()
                                - Math.max(
                                        retention.toMillis(),
                                        base.getRetention().continuousMillis()));
            }
            return log.getEndTimestamp();
        });
    }

    /** Gives up on the seal after a timeout, since the workers may be down. */
    private LogSegment appendThroughSeal(SegmentAppender log, long timestamp) {
        long deadlineMillis = cluster.getMonotonicMillis() + SEAL_TIMEOUT_MILLIS;
        LogSegment last = log.appendThrough(timestamp);
        while (last.excerpt().sealedTimestamp() < timestamp && cluster.getMonotonicMillis() < deadlineMillis) {
            cluster.sleep(ClusterConnection.POLL_INTERVAL);
            last = log.appendThrough(timestamp);
        }
        return last;
    }

    /** Returns the number of the oldest base that {@code retention} keeps once {@code next} exists. */
    private static long findFirstRetainedNumber(Archive archive, Base next, @Nullable Duration retention) {
        if (retention == null || next.number() == 0) {
            return 0;
        }
        return retention.isZero()
                ? next.number()
                : archive.findBase(next.timestamp() - retention.toMillis()).number();
    }
}
