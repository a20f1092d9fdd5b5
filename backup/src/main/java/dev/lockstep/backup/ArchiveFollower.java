package dev.lockstep.backup;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.backup.archive.Archive;
import dev.lockstep.backup.archive.LogSegment;
import dev.lockstep.backup.archive.ObjectSeries;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.log.BlobKind;
import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import dev.lockstep.worker.coordinator.StoredTopology;
import dev.lockstep.worker.topology.HistoryHold;
import dev.lockstep.worker.topology.OutputSeal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Imports an archive's segments into a standby, and checks its output against their seals. After a failure, create a new one. */
final class ArchiveFollower {
    /** Without a seal for this many segments, the primary's workers are down, and the standby no longer waits for them. */
    private static final int MAX_PENDING_COUNT = 30;

    private static final int MAX_BATCH_COUNT = 8;

    /** Starts the names of the sinks' history holds. The gateways of a standby set all others themselves. */
    private static final String SINK_HOLD_PREFIX = "connector-";

    private final ClusterConnection cluster;
    private final Archive archive;
    private final boolean acceptsMismatch;
    private final Deque<LogSegment> pendingSegments = new ArrayDeque<>();
    private LogSegment lastSegment;
    private @Nullable Map<String, HistoryHold> importedHolds;
    private boolean hasMismatch;
    private long importedTimestamp;
    private long uploadedNumber = -1;
    private OutputSeal uncheckedSeal = OutputSeal.NONE;

    /** Fills a new standby, and finds the segment at which its log ends. */
    ArchiveFollower(ClusterConnection cluster, Archive archive, boolean acceptsMismatch) {
        this.cluster = cluster;
        this.archive = archive;
        this.acceptsMismatch = acceptsMismatch;
        if (cluster.fetchState().latestTimestamp() == 0) {
            RestorePoint.read(archive, null).installIn(cluster);
        }
        ClusterState state = cluster.fetchState();
        lastSegment = findSegmentAt(archive, state.latestTimestamp());
        if (lastSegment.endTimestamp() < state.latestTimestamp()
                && lastSegment.number() < archive.getSegments().findLastNumber()) {
            throw createGapError(
                    state.latestTimestamp(), archive.findBase(Long.MAX_VALUE).timestamp());
        }
        checkContinuity(lastSegment, state);
        pendingSegments.add(lastSegment);
    }

    /**
     * Imports the next records that the primary has sealed, so that each failure of a view among them is known, or with
     * {@code importsUnsealed} any. Returns whether the archive has no more.
     */
    boolean importRecords(boolean importsUnsealed) {
        boolean isAtEnd = readSegments();
        boolean awaitsSeal = !importsUnsealed
                && lastSegment.kind() == LogSegment.Kind.RECORDS
                && pendingSegments.size() < MAX_PENDING_COUNT;
        long endTimestamp = Math.min(
                lastSegment.endTimestamp(), awaitsSeal ? lastSegment.excerpt().sealedTimestamp() : Long.MAX_VALUE);
        boolean isImported = pendingSegments.isEmpty() || (endTimestamp == importedTimestamp && isAtEnd);
        while (!isImported) {
            isImported = importSegments(endTimestamp);
        }
        importHolds();
        importedTimestamp = endTimestamp;
        pendingSegments.removeIf(segment -> segment.endTimestamp() <= endTimestamp);
        if (isAtEnd) {
            checkSeal();
        }
        return isAtEnd;
    }

    /** Imports at least what the archive holds at this call. */
    void importAllRecords(boolean importsUnsealed) {
        long endNumber = archive.getSegments().findLastNumber();
        boolean isAtEnd = false;
        while (!isAtEnd && lastSegment.number() - pendingSegments.size() <= endNumber) {
            isAtEnd = importRecords(importsUnsealed);
        }
    }

    boolean hasMismatch() {
        return hasMismatch;
    }

    long findArchivedTimestamp() {
        long headNumber = archive.getSegments().findHeadNumber();
        return (headNumber > lastSegment.number() ? archive.getSegments().readObject(headNumber) : lastSegment)
                .endTimestamp();
    }

    /** A base only narrows the search, so a standby that has its state does not need an intact one. */
    private static LogSegment findSegmentAt(Archive archive, long timestamp) {
        ObjectSeries<LogSegment> segments = archive.getSegments();
        return archive.findIntactBase(timestamp)
                .map(base ->
                        archive.findSegment(timestamp, base.firstSegmentNumber(), archive.findLastSegmentNumber(base)))
                .orElseGet(() -> archive.findSegment(
                        timestamp, segments.findConsecutiveStartNumber(), segments.findLastNumber()));
    }

    /** Returns whether there was no new segment. */
    private boolean readSegments() {
        List<LogSegment> segments = archive.readSegmentsAfter(lastSegment.number(), MAX_BATCH_COUNT);
        for (LogSegment segment : segments) {
            archive.checkLink(lastSegment, segment);
            checkNoGap(lastSegment.endTimestamp(), segment);
            pendingSegments.add(segment);
            lastSegment = segment;
        }
        return segments.isEmpty();
    }

    /** Returns false if another process has changed the standby meanwhile. */
    private boolean importSegments(long endTimestamp) {
        ClusterState state = cluster.fetchState();
        if (!state.history().isStandby()) {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "the standby has been promoted");
        }
        uploadInput(state);
        checkSeal();
        PoolHistory pools = new PoolHistory(endTimestamp);
        pendingSegments.forEach(segment -> pools.addExcerpt(segment.excerpt()));
        long timestamp = state.latestTimestamp();
        if (!pools.importFailures(cluster, timestamp)) {
            return false;
        }
        for (LogSegment segment : pendingSegments) {
            long nextTimestamp = Math.min(segment.endTimestamp(), endTimestamp);
            if (nextTimestamp > timestamp
                    || (segment.kind() == LogSegment.Kind.CLOSING && segment.endTimestamp() == timestamp)) {
                if (!cluster.callLeader(
                        ArchiveProtocol.IMPORT_RECORDS, segment.excerpt().createImport(timestamp, endTimestamp))) {
                    return false;
                }
                timestamp = nextTimestamp;
            }
        }
        uncheckedSeal = pools.findSeal(Pools.DEFAULT).orElse(OutputSeal.NONE);
        return true;
    }

    /** After a promotion, each sink continues from its cursor, which the primary's hold has kept valid. */
    private void importHolds() {
        Map<String, HistoryHold> holds = selectSinkHolds(lastSegment.excerpt().workerStates());
        if (!holds.equals(importedHolds)) {
            Map<String, HistoryHold> current = selectSinkHolds(cluster.fetchWorkerStates());
            for (String name : Sets.union(holds.keySet(), current.keySet())) {
                if (!Objects.equals(holds.get(name), current.get(name))) {
                    cluster.changeHold(name, holds.get(name));
                }
            }
            importedHolds = holds;
        }
    }

    private static Map<String, HistoryHold> selectSinkHolds(Map<String, WorkerState> workerStates) {
        WorkerState state = workerStates.get(Pools.DEFAULT);
        return state == null
                ? Map.of()
                : Maps.filterKeys(
                        StoredTopology.fromState(Pools.DEFAULT, state)
                                .topology()
                                .holds(),
                        name -> name.startsWith(SINK_HOLD_PREFIX));
    }

    private void uploadInput(ClusterState state) {
        List<LogSegment> segments = pendingSegments.stream()
                .filter(segment -> segment.number() > uploadedNumber
                        && segment.endTimestamp() > state.latestTimestamp()
                        && !segment.inputPacks().isEmpty())
                .toList();
        if (!segments.isEmpty()) {
            cluster.reserveUptime(
                    segments.getLast().excerpt().records().getLast().uptimeMillis());
            List<String> packs = segments.stream()
                    .flatMap(segment -> segment.inputPacks().stream())
                    .toList();
            cluster.uploadPacks(archive, packs, _ -> Optional.of(BlobKind.INPUT));
            uploadedNumber = segments.getLast().number();
        }
    }

    /** The checksum is a running one, so a seal covers all earlier timestamps. Waiting for it also paces the import. */
    private void checkSeal() {
        boolean isContradicted = SealCheck.compareOutput(cluster, uncheckedSeal) == SealCheck.CONTRADICTED;
        hasMismatch |= isContradicted;
        if (isContradicted && !acceptsMismatch) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED,
                    "the standby's views contradict the checksum that the primary sealed at timestamp=%d; create a new standby, or promote"
                            + " this one with --accept-mismatch",
                    uncheckedSeal.timestamp());
        }
        uncheckedSeal = OutputSeal.NONE;
    }

    private void checkContinuity(LogSegment segment, ClusterState state) {
        long timestamp = state.latestTimestamp();
        if (timestamp > segment.endTimestamp()
                || !segment.excerpt().history().containsCursor(state.history().createCursor(timestamp))) {
            throw LockstepException.format(
                    ErrorCode.HISTORY_MISMATCH,
                    "timestamp=%d of this cluster is not in the history of %s; create a new standby",
                    timestamp,
                    archive);
        }
        checkNoGap(timestamp, segment);
    }

    private void checkNoGap(long timestamp, LogSegment segment) {
        if (timestamp < segment.startTimestamp()) {
            throw createGapError(timestamp, segment.startTimestamp());
        }
    }

    private LockstepException createGapError(long timestamp, long endTimestamp) {
        return LockstepException.format(
                ErrorCode.TIMESTAMP_COMPACTED,
                "%s lacks the timestamps after this standby's, from %d to %d; create a new standby",
                archive,
                timestamp + 1,
                endTimestamp);
    }
}
