package dev.lockstep.backup;

import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.backup.archive.PackIndex;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.LogExcerpt;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import java.util.Iterator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends a cluster's records and their input to an archive. After a failure, create a new one. */
final class SegmentAppender {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentAppender.class);

    /** A writer that was paused must not take the number of an expired segment for the next one. */
    private static final long MAX_IDLE_MILLIS = 30_000;

    private final ClusterConnection cluster;
    private final Archive archive;
    private final RandomGenerator random;
    private final long incarnationId;
    private @Nullable LogSegment lastSegment;
    private long lastSegmentMillis;

    /** Continues the archive on behalf of {@code incarnationId}. */
    SegmentAppender(ClusterConnection cluster, Archive archive, long incarnationId) {
        this.cluster = cluster;
        this.archive = archive;
        this.random = cluster.createRandom();
        this.incarnationId = incarnationId;
        loadLastSegment();
    }

    @Nullable
    LogSegment getLastSegment() {
        return lastSegment;
    }

    long getEndTimestamp() {
        return lastSegment == null ? 0 : lastSegment.endTimestamp();
    }

    /** Appends at least the records that the cluster has at this call. */
    void appendAllRecords() {
        appendThrough(cluster.fetchState().latestTimestamp());
    }

    /** Appends at least once, and until the archive has {@code timestamp}. Returns the last segment. */
    LogSegment appendThrough(long timestamp) {
        do {
            appendRecords();
        } while (lastSegment == null || getEndTimestamp() < timestamp);
        return lastSegment;
    }

    /** Appends the next records, if there are any, and returns whether those were the newest. Throws if the archive has a fence. */
    boolean appendRecords() {
        if (cluster.getMonotonicMillis() - lastSegmentMillis > MAX_IDLE_MILLIS) {
            loadLastSegment();
        }
        checkOwnership();
        cluster.retainInput(getEndTimestamp());
        long startTimestamp = Math.max(getEndTimestamp(), cluster.fetchState().truncatedTimestamp());
        LogExcerpt excerpt = cluster.exportRecords(startTimestamp, archive.getBinding());
        boolean isAtEnd;
        if (excerpt.records().isEmpty()) {
            isAtEnd = archive.getSegments().findObject(getNextNumber()).isEmpty();
            archive.checkIdentity();
        } else {
            checkOwnership(excerpt.history(), excerpt.latestTimestamp());
            isAtEnd = appendSegment(createSegment(excerpt));
        }
        if (!isAtEnd) {
            loadLastSegment();
            checkOwnership();
        }
        return getEndTimestamp() >= excerpt.latestTimestamp();
    }

    /** Throws unless the archive is empty, or its log is a prefix of the cluster's. */
    void checkOwnership() {
        ClusterState state = cluster.fetchState();
        checkOwnership(state.history(), state.latestTimestamp());
    }

    private long getNextNumber() {
        return lastSegment == null ? 0 : lastSegment.number() + 1;
    }

    private LogSegment createSegment(LogExcerpt excerpt) {
        long number = getNextNumber();
        Iterator<BlobId> blobs = excerpt.listInputBlobs().iterator();
        List<PackIndex> packs = archive.writePacks(Archive.INPUT_DIRECTORY, number, cluster.readBlobs(blobs), random);
        long startTimestamp = excerpt.records().getFirst().record().previousTimestamp();
        ArchiveStatus.Gap gap = new ArchiveStatus.Gap(getEndTimestamp(), startTimestamp);
        if (lastSegment != null && startTimestamp == getEndTimestamp()) {
            gap = lastSegment.lastGap();
        } else if (lastSegment != null) {
            LOGGER.warn(
                    "The timestamps from {} to {} are missing from {}, because they have expired",
                    getEndTimestamp() + 1,
                    startTimestamp,
                    archive);
        }
        return new LogSegment(
                number,
                random.nextLong(),
                lastSegment == null ? 0 : lastSegment.id(),
                LogSegment.Kind.RECORDS,
                incarnationId,
                startTimestamp,
                excerpt.records().getLast().getTimestamp(),
                gap,
                excerpt,
                packs.stream().map(PackIndex::name).toList());
    }

    /** Returns false if another writer may have been first. */
    private boolean appendSegment(LogSegment segment) {
        if (archive.getSegments().createObject(segment.number(), segment)
                && cluster.getMonotonicMillis() - lastSegmentMillis <= MAX_IDLE_MILLIS) {
            lastSegment = segment;
            lastSegmentMillis = cluster.getMonotonicMillis();
            return true;
        }
        return false;
    }

    private void loadLastSegment() {
        lastSegmentMillis = cluster.getMonotonicMillis();
        try {
            lastSegment = archive.getSegments().findLastObject().orElse(null);
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.DATA_CORRUPTED) {
                throw failure;
            }
            throw new LockstepException(
                    failure.getCode(),
                    failure.getMessage()
                            + "; it may be a standby's fence, so restore that object or use a new location",
                    failure);
        }
        archive.checkIdentity();
    }

    private void checkOwnership(ClusterHistory history, long latestTimestamp) {
        if (history.getArchivedIncarnationId() != incarnationId) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE, "the cluster has begun a new incarnation during the backup");
        }
        if (lastSegment != null
                && (lastSegment.incarnationId() != incarnationId
                        || lastSegment.kind() == LogSegment.Kind.CLOSING
                        || !lastSegment.isPrefixOf(history, latestTimestamp))) {
            cluster.releaseInput();
            throw LockstepException.format(
                    ErrorCode.HISTORY_MISMATCH,
                    "%s belongs to %s; use a new location",
                    archive,
                    lastSegment.getClusterId() != history.clusterId()
                            ? "another cluster"
                            : "another history of this cluster, as after a restore, a copy or a standby's promotion");
        }
    }
}
