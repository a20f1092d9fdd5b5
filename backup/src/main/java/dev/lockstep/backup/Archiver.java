package dev.lockstep.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.Base;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.backup.archive.Threads;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.ArchiveBinding;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an archive current: the log on the calling thread, and bases and their retention on another. */
final class Archiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final Duration SEGMENT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SYNCHRONOUS_SEGMENT_INTERVAL = Duration.ofMillis(100);
    private static final long BASE_RETRY_DELAY_MILLIS = 2_000;

    private static final long DELETION_INTERVAL_MILLIS = 10_000;
    private static final long LOG_TIMEOUT_MILLIS = 60_000;

    /** About 1 GB, so a day of bases at the default interval verifies about 300 GB. */
    private static final int VERIFIED_PACKS_PER_BASE = 256;

    private final ClusterConnection cluster;
    private final ArchiveSettings settings;
    private final Archive archive;
    private final Archive baseArchive;
    private final Executor baseExecutor;
    private final BaseWriter baseWriter;
    private @Nullable SegmentAppender log;
    private CompletableFuture<?> baseTask = completedFuture(true);

    private long nextDeletionMillis = Long.MIN_VALUE;
    private volatile long nextBaseMillis = Long.MIN_VALUE;
    private volatile @Nullable LogSegment lastSegment;
    private volatile @Nullable Base lastBase;

    /** The newest timestamp that can be restored while the last gap is newer than the last base. */
    private volatile long timestampBeforeGap;

    private volatile long snapshotTimestamp;
    private volatile long confirmedStateId;

    private volatile @Nullable String baseError;

    Archiver(
            ClusterConnection cluster,
            Archive archive,
            ArchiveSettings settings,
            Executor baseExecutor,
            Threads baseThreads) {
        this.cluster = cluster;
        this.settings = settings;
        this.archive = archive;
        this.baseArchive = archive.withThreads(baseThreads);
        this.baseExecutor = baseExecutor;
        this.baseWriter = new BaseWriter(cluster, baseArchive, VERIFIED_PACKS_PER_BASE);
    }

    ArchiveBinding getBinding() {
        return archive.getBinding();
    }

    /** Appends the next segment, starts a base if one is due, and returns the interval until the next one. */
    Duration advanceArchive(ArchiveProtocol.ClusterState state) {
        if (log == null) {
            long lastNumber = archive.getBases().findLastNumber();
            lastBase = lastNumber < 0
                    ? null
                    : archive.getBases().findIntactObject(lastNumber).orElse(null);
            log = new SegmentAppender(cluster, archive, state.history().incarnationId());
        }
        boolean isCaughtUp;
        try {
            isCaughtUp = log.appendRecords();
        } catch (LockstepException failure) {
            freeSpace(log, state.latestTimestamp());
            throw failure;
        }
        LogSegment segment = log.getLastSegment();
        Base base = lastBase;
        if (segment != null && base != null && !isRestorable(segment, base)) {
            timestampBeforeGap = archive.findSegmentBeforeGap(base, Long.MAX_VALUE, segment.number())
                    .endTimestamp();
        }
        if (base != null) {
            snapshotTimestamp =
                    base.namedSnapshotHash() == state.namedSnapshotHash() ? state.latestTimestamp() : base.timestamp();
        }
        lastSegment = segment;
        if (isCaughtUp) {
            confirmedStateId = state.id();
        }
        if (baseError != null) {
            freeSpace(log, state.latestTimestamp());
        }
        if (segment != null && baseTask.isDone() && isBaseDue(segment, state)) {
            baseTask = CompletableFuture.runAsync(
                    () -> writeBase(segment, state.history().incarnationId()), baseExecutor);
        }
        if (!isCaughtUp) {
            return Duration.ZERO;
        }
        return segment != null && segment.excerpt().isSynchronous() ? SYNCHRONOUS_SEGMENT_INTERVAL : SEGMENT_INTERVAL;
    }

    /** Makes the next call read the archive's end again. */
    void discardPosition() {
        log = null;
        lastSegment = null;
    }

    /** Thread-safe. */
    ArchiveStatus getStatus() {
        LogSegment segment = lastSegment;
        Base base = lastBase;
        long archivedTimestamp = 0;
        if (segment != null && base != null) {
            archivedTimestamp = isRestorable(segment, base) ? segment.endTimestamp() : timestampBeforeGap;
        }
        return new ArchiveStatus(
                archive.getBinding(),
                archivedTimestamp,
                Math.min(archivedTimestamp, snapshotTimestamp),
                confirmedStateId,
                segment == null || segment.lastGap().startTimestamp() == 0 ? null : segment.lastGap(),
                baseError);
    }

    /** A full store accepts neither segments nor bases, so the retention must not wait for one. */
    private void freeSpace(SegmentAppender appender, long latestTimestamp) {
        Base base = lastBase;
        if (base != null && baseTask.isDone() && cluster.getMonotonicMillis() >= nextDeletionMillis) {
            nextDeletionMillis = cluster.getMonotonicMillis() + DELETION_INTERVAL_MILLIS;
            appender.checkOwnership();
            baseTask = CompletableFuture.runAsync(() -> deleteExpiredObjects(base, latestTimestamp), baseExecutor);
        }
    }

    private static boolean isRestorable(LogSegment segment, Base base) {
        return base.timestamp() >= segment.lastGap().endTimestamp();
    }

    private boolean isBaseDue(LogSegment segment, ArchiveProtocol.ClusterState state) {
        Base base = lastBase;
        return cluster.getMonotonicMillis() >= nextBaseMillis
                && (base == null
                        || baseError != null
                        || !isRestorable(segment, base)
                        || base.getRetention().continuousMillis()
                                != settings.retention().toMillis()
                        || base.namedSnapshotHash() != state.namedSnapshotHash()
                        || state.uptimeMillis() - base.uptimeMillis()
                                >= settings.baseInterval().toMillis()
                        || !base.poolLineages().equals(BaseWriter.listPoolLineages(segment.excerpt())));
    }

    private void writeBase(LogSegment recent, long incarnationId) {
        try {
            Base base = baseWriter.writeBase(
                    recent,
                    timestamp -> awaitSegment(timestamp, incarnationId),
                    (draft, _) -> draft.getRetention()
                            .withContinuousMillis(settings.retention().toMillis()));
            lastBase = base;
            baseError = null;
            deleteExpiredObjects(base, base.timestamp());
        } catch (RuntimeException failure) {
            baseError = LockstepException.from(failure).getMessage();
            nextBaseMillis = cluster.getMonotonicMillis() + BASE_RETRY_DELAY_MILLIS;
            LOGGER.warn("Writing a base failed and will be retried: {}", baseError);
        }
    }

    /** A store that forbids deletion is still a complete archive. */
    private void deleteExpiredObjects(Base newest, long timestamp) {
        try {
            baseArchive.deleteExpiredObjects(
                    newest, timestamp - settings.retention().toMillis());
        } catch (LockstepException failure) {
            LOGGER.warn("Expired objects remain until the next base: {}", failure.getMessage());
        }
    }

    private LogSegment awaitSegment(long timestamp, long incarnationId) {
        long deadlineMillis = cluster.getMonotonicMillis() + LOG_TIMEOUT_MILLIS;
        while (true) {
            LogSegment last = baseArchive.getSegments().findLastObject().orElseThrow();
            if (last.incarnationId() == incarnationId && last.endTimestamp() >= timestamp) {
                return last;
            }
            if (last.incarnationId() != incarnationId || cluster.getMonotonicMillis() > deadlineMillis) {
                throw LockstepException.format(
                        ErrorCode.UNAVAILABLE, "this cluster has not archived timestamp=%d of the new base", timestamp);
            }
            cluster.sleep(ClusterConnection.POLL_INTERVAL);
        }
    }
}
