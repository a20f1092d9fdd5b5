package dev.lockstep.backup;

import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.ConnectorActivation;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import dev.lockstep.sequencer.state.Command;
import dev.lockstep.storage.archive.ArchiveLocation;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Moves the role of the primary among the clusters that share {@code archive}. After an interruption, a repeated call continues. */
public record Switchover(ClusterConnection cluster, Archive archive, boolean importsSnapshots) {
    private static final long STATUS_TIMEOUT_MILLIS = 10_000;

    public Switchover {
        if (archive.getBinding().archiveId() == 0) {
            archive = archive.withCurrentId();
        }
    }

    public Switchover(ClusterConnection cluster, Archive archive) {
        this(cluster, archive, true);
    }

    /** Returns a switchover whose promotion gives up the named snapshots that the standby lacks. */
    public Switchover withoutSnapshots() {
        return new Switchover(cluster, archive, false);
    }

    /** Uses the archive that the log nodes of {@code cluster} report, which a new leader learns within seconds. */
    public static Switchover open(ClusterConnection cluster) {
        long deadlineMillis = cluster.getMonotonicMillis() + STATUS_TIMEOUT_MILLIS;
        for (; cluster.getMonotonicMillis() < deadlineMillis; cluster.sleep(ClusterConnection.POLL_INTERVAL)) {
            ArchiveStatus status = cluster.fetchStatus().archive();
            if (status != null) {
                return new Switchover(cluster, cluster.openArchive(ArchiveLocation.parseLocation(status.location())));
            }
        }
        throw new LockstepException(
                ErrorCode.INVALID_REQUEST, "no log node of this cluster runs with --archive or --standby-of");
    }

    /** Makes the primary a standby, and archives its log with a closing segment. Returns its last timestamp. */
    public long demotePrimary() {
        ClusterHistory history = cluster.fetchState().history();
        if (!history.isStandby()) {
            // The cluster keeps running unless it can write the archive.
            archive.listBaseNumbers();
            new SegmentAppender(cluster, archive, history.incarnationId()).appendAllRecords();
            cluster.repeatUntilAvailable(() -> beginStandby(history.incarnationId()));
        }
        return cluster.repeatUntilAvailable(() -> {
            ClusterState state = fetchStandbyState();
            closeArchive(state);
            cluster.releaseDemotionLeases();
            var _ = new ArchiveFollower(cluster, archive, false);
            return state.latestTimestamp();
        });
    }

    /** A standby writes no base, so the primary continues until the newest one follows any gap and has its snapshots. */
    private boolean beginStandby(long incarnationId) {
        Base base = archive.findBase(Long.MAX_VALUE);
        if (base.timestamp() < readLastSegment().lastGap().endTimestamp()) {
            throw LockstepException.format(ErrorCode.UNAVAILABLE, "%s has no base after its last gap yet", archive);
        }
        Command.BeginStandby demotion = new Command.BeginStandby(
                incarnationId,
                cluster.createRandom().nextLong(1, Long.MAX_VALUE),
                new Standby(true, incarnationId),
                base.namedSnapshotHash());
        if (!cluster.callLeader(ArchiveProtocol.DEMOTE, demotion)) {
            cluster.renewDemotionLease();
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "%s lacks the last CREATE SNAPSHOT or DROP SNAPSHOT until its next base is complete",
                    archive);
        }
        return true;
    }

    /**
     * Fences the archive, imports all of it, and makes the standby the primary. Returns the last imported timestamp.
     *
     * @param discardAfterTimestamp permits the loss of the transactions after it, if the primary is not synchronous and has not closed the archive
     */
    public long promoteStandby(
            @Nullable Long discardAfterTimestamp, boolean acceptsMismatch, UnaryOperator<Catalog> catalogEditor) {
        long incarnationId = fetchStandbyState().history().incarnationId();
        archive.getSegments().findLastNumber();
        LogSegment fence = cluster.repeatUntilAvailable(() -> {
            // A standby that cannot follow the archive must not fence it.
            ArchiveFollower follower = new ArchiveFollower(cluster, archive, acceptsMismatch);
            follower.importAllRecords(false);
            importSnapshots();
            LogSegment own = fenceArchive(incarnationId, discardAfterTimestamp);
            follower.importAllRecords(true);
            importSnapshots();
            if (follower.hasMismatch()) {
                cluster.discardOutput();
            }
            return own;
        });
        return beginPrimary(fetchStandbyState(), fence.excerpt().history().getArchivedIncarnationId(), catalogEditor);
    }

    private void importSnapshots() {
        try {
            if (importsSnapshots) {
                new SnapshotImporter(cluster, archive).importSnapshots();
            }
        } catch (LockstepException failure) {
            throw new LockstepException(
                    failure.getCode(),
                    "importing the named snapshots failed: %s; --without-snapshots promotes without them"
                            .formatted(failure.getMessage()),
                    failure);
        }
    }

    /** Promotes a standby that cannot reach the archive. The old primary is not fenced, so all connectors stay paused. */
    public static long promoteWithoutArchive(
            ClusterConnection cluster, @Nullable Long discardAfterTimestamp, UnaryOperator<Catalog> catalogEditor) {
        ClusterState state = fetchStandbyState(cluster);
        checkDiscard(discardAfterTimestamp, state.latestTimestamp());
        Promotion.beginPrimary(cluster, state, catalogEditor);
        return state.latestTimestamp();
    }

    /** Completes and closes the archive of a demoted cluster, unless that has happened. */
    void closeArchive(ClusterState state) {
        long incarnationId = state.history().getArchivedIncarnationId();
        for (LogSegment last = readLastSegment();
                incarnationId != state.history().incarnationId()
                        && last.incarnationId() == incarnationId
                        && last.kind() != LogSegment.Kind.CLOSING;
                last = readLastSegment()) {
            if (last.endTimestamp() < state.latestTimestamp()) {
                appendLastRecords(incarnationId, state.latestTimestamp());
            } else {
                appendMarker(
                        last, LogSegment.Kind.CLOSING, incarnationId, cluster.exportRecords(last.endTimestamp(), null));
            }
        }
        cluster.releaseInput();
    }

    /** The command and a log node both close the archive, and the one that comes second finds it closed. */
    private void appendLastRecords(long incarnationId, long latestTimestamp) {
        try {
            new SegmentAppender(cluster, archive, incarnationId).appendAllRecords();
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.HISTORY_MISMATCH
                    || readLastSegment().endTimestamp() != latestTimestamp) {
                throw failure;
            }
        }
    }

    private LogSegment fenceArchive(long incarnationId, @Nullable Long discardAfterTimestamp) {
        LogSegment last = readLastSegment();
        for (; last.incarnationId() != incarnationId; last = readLastSegment()) {
            // Release 0.2.0 also marked the segments of backups as synchronous, and their locations have no id.
            boolean isSynchronous =
                    last.excerpt().isSynchronous() && archive.getBinding().archiveId() != 0;
            if (last.kind() != LogSegment.Kind.CLOSING && !isSynchronous) {
                checkDiscard(discardAfterTimestamp, last.endTimestamp());
            }
            appendMarker(last, LogSegment.Kind.FENCE, incarnationId, last.excerpt());
        }
        archive.checkIdentity();
        return last;
    }

    private static void checkDiscard(@Nullable Long discardAfterTimestamp, long endTimestamp) {
        if (discardAfterTimestamp == null || discardAfterTimestamp > endTimestamp) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "the primary may have acknowledged transactions that the standby cannot import; run 'lockstep cluster demote' on it, or"
                            + " give them up with --discard-after %d",
                    endTimestamp);
        }
    }

    private void appendMarker(LogSegment last, LogSegment.Kind kind, long incarnationId, LogExcerpt excerpt) {
        LogSegment marker = new LogSegment(
                last.number() + 1,
                cluster.createRandom().nextLong(),
                last.id(),
                kind,
                incarnationId,
                last.endTimestamp(),
                last.endTimestamp(),
                last.lastGap(),
                excerpt.withoutRecords(),
                List.of());
        archive.getSegments().createObject(marker.number(), marker);
    }

    /** The connectors that ran in the old primary are resumed, by which each sink fences that cluster in its target. */
    private long beginPrimary(ClusterState state, long oldIncarnationId, UnaryOperator<Catalog> catalogEditor) {
        Promotion.beginPrimary(cluster, state, catalog -> {
            Catalog.Builder marked = catalog.buildNextVersion();
            catalog.getConnectors().stream()
                    .filter(connector -> !connector.isPaused(oldIncarnationId))
                    .forEach(connector -> marked.putConnector(ConnectorActivation.PROMOTE.markConnector(connector)));
            return catalogEditor.apply(ConnectorActivation.resolveMarks(
                    marked.build().withVersion(catalog.getVersion()),
                    state.history().incarnationId(),
                    cluster.getWallMillis()));
        });
        return state.latestTimestamp();
    }

    private LogSegment readLastSegment() {
        return archive.getSegments()
                .findLastObject()
                .orElseThrow(() -> LockstepException.format(ErrorCode.UNDEFINED_OBJECT, "%s is empty", archive));
    }

    private ClusterState fetchStandbyState() {
        return fetchStandbyState(cluster);
    }

    private static ClusterState fetchStandbyState(ClusterConnection cluster) {
        ClusterState state = cluster.fetchState();
        Standby standby = state.history().standby();
        if (standby == null || !standby.isServing() || state.latestTimestamp() == 0) {
            throw new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    standby == null ? "this cluster is a primary" : "this cluster has not imported its archive yet");
        }
        return state;
    }
}
