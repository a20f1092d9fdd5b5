package dev.lockstep.sequencer.leader;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.ArchiveStatus;
import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.protocol.ArchiveProtocol;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.ClusterState;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.Report;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.SnapshotHeader;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.SnapshotPage;
import dev.lockstep.sequencer.protocol.ArchiveProtocol.SnapshotRequest;
import dev.lockstep.sequencer.state.SequencerState;
import dev.lockstep.transport.Clock;
import dev.lockstep.transport.Environment;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the processes that copy the log to an archive during one term, and keeps their leases from stopping the cluster.
 *
 * <p>None of its decisions affects safety: an archive accepts only one writer of each object, and a writer whose lease has ended
 * fails to read what has been deleted.
 */
public final class ArchiveExport {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveExport.class);
    private static final long ELECTION_TIMEOUT_MILLIS = 3_000;
    private static final long OWNER_TIMEOUT_MILLIS = 60_000;

    /** Another log node may reach an archive that the elected one does not. */
    private static final long FAILURE_TIMEOUT_MILLIS = 30_000;

    /** Between two revocations, an archiver can start at the oldest record, which would otherwise expire before it is read. */
    private static final long REVOCATION_INTERVAL_MILLIS = 10_000;

    /** Together with the next constant, this ends the leases well before a log node refuses input. */
    private static final long MIN_FREE_BYTES = 512 << 20;

    private static final int STORED_BYTES_PER_FREE_BYTE = 3;

    private record Snapshot(SnapshotHeader header, List<byte[]> chunks) {}

    private final Clock clock;
    private final RandomGenerator random;
    private final SequencerState state;
    private final long startMillis;
    private final Map<String, Long> reportMillisByOwner = new TreeMap<>();
    private final Map<String, Snapshot> snapshotsByOwner = new TreeMap<>();
    private @Nullable ArchiveStatus status;
    private long electedProcessId;
    private long electedReportMillis;
    private long lastSuccessMillis;
    private long nextRevocationMillis;

    ArchiveExport(Environment environment, SequencerState state) {
        this.clock = environment.getClock();
        this.random = environment.getRandom();
        this.state = state;
        this.startMillis = clock.getMonotonicMillis();
        this.nextRevocationMillis = startMillis;
    }

    /** Returns the continuous archive's status, if a log node has reported one during this term. */
    public @Nullable ArchiveStatus getStatus() {
        return status;
    }

    /** Returns by how much the archive trails a primary, or a standby the archive; 0 without a continuous archive. */
    public long getLagMillis() {
        return status == null
                ? 0
                : Math.abs(state.getLatestTimestamp()
                        - Math.max(
                                status.archivedTimestamp(),
                                state.getLogSummary().firstTimestamp()));
    }

    public ClusterState handleReport(Report report, long stateId) {
        reportMillisByOwner.put(report.owner(), clock.getMonotonicMillis());
        return new ClusterState(
                stateId,
                report.status() != null && electProcess(report.processId(), report.status()),
                state.getLogView(),
                state.getHistory(),
                state.getTruncatedTimestamp(),
                state.getLatestTimestamp(),
                state.getUptimeMillis(),
                state.getLeases().hashSnapshots(),
                state.getArchiveBinding(),
                state.getBindingToken());
    }

    public SnapshotPage readSnapshot(SnapshotRequest request) {
        Snapshot snapshot = snapshotsByOwner.get(request.owner());
        if (request.firstIndex() == 0) {
            List<byte[]> chunks = state.takeSnapshot();
            SnapshotHeader header = new SnapshotHeader(
                    random.nextLong(),
                    state.getLatestTimestamp(),
                    state.getTruncatedTimestamp(),
                    state.getUptimeMillis(),
                    state.mergeRestorableLeases(),
                    chunks.size(),
                    state.getLeases().hashSnapshots());
            snapshot = new Snapshot(header, chunks);
            snapshotsByOwner.put(request.owner(), snapshot);
        } else if (snapshot == null || snapshot.header.id() != request.snapshotId()) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE, "the leader no longer has snapshotId=%d", request.snapshotId());
        }
        List<byte[]> page = ArchiveProtocol.selectPage(snapshot.chunks, request.firstIndex());
        if (request.firstIndex() + page.size() == snapshot.chunks.size()) {
            snapshotsByOwner.remove(request.owner());
        }
        return new SnapshotPage(snapshot.header, page);
    }

    /** Returns the names of the leases that must end now. */
    List<String> selectEndedLeases(Collection<NodeStatus> nodes) {
        long nowMillis = clock.getMonotonicMillis();
        reportMillisByOwner.values().removeIf(reportMillis -> nowMillis - reportMillis > OWNER_TIMEOUT_MILLIS);
        snapshotsByOwner.keySet().retainAll(reportMillisByOwner.keySet());
        if (nowMillis < nextRevocationMillis) {
            return List.of();
        }
        boolean hasTooManyRecords = state.getRetainedRecordBytes() > RecordBudget.MAX_RETAINED_BYTES / 2
                || state.getCatalogs().getRetainedBytes() > RecordBudget.MAX_CATALOG_BYTES / 2;
        List<String> names = state.getLeases().findLeases(ArchiveProtocol.LEASE_PREFIX).entrySet().stream()
                .filter(lease -> isOwnerSilent(lease.getKey())
                        || (hasTooManyRecords && lease.getValue().inputTimestamp() != null)
                        || nodes.stream().anyMatch(ArchiveExport::isSpaceLow))
                .map(Map.Entry::getKey)
                .toList();
        if (!names.isEmpty()) {
            LOGGER.warn("Ending leases={}, because their owner is silent or the log is short of space", names);
            nextRevocationMillis = nowMillis + REVOCATION_INTERVAL_MILLIS;
        }
        return names;
    }

    private boolean electProcess(long processId, ArchiveStatus reported) {
        long nowMillis = clock.getMonotonicMillis();
        boolean isVacant = status == null
                || nowMillis - electedReportMillis > ELECTION_TIMEOUT_MILLIS
                || nowMillis - lastSuccessMillis > FAILURE_TIMEOUT_MILLIS;
        if (processId != electedProcessId && !isVacant) {
            return false;
        }
        if (processId != electedProcessId || reported.error() == null) {
            lastSuccessMillis = nowMillis;
        }
        electedProcessId = processId;
        electedReportMillis = nowMillis;
        status = mergeStatus(reported);
        return true;
    }

    /** A process that has not reached the archive knows less than its predecessor. */
    private ArchiveStatus mergeStatus(ArchiveStatus reported) {
        if (reported.archivedTimestamp() == 0
                && status != null
                && status.location().equals(reported.location())
                && status.binding().equals(state.getArchiveBinding())) {
            return new ArchiveStatus(
                    status.binding(),
                    status.archivedTimestamp(),
                    status.snapshotTimestamp(),
                    status.confirmedStateId(),
                    status.gap(),
                    reported.error() != null ? reported.error() : status.error());
        }
        return reported;
    }

    private boolean isOwnerSilent(String leaseName) {
        return clock.getMonotonicMillis() - startMillis > OWNER_TIMEOUT_MILLIS
                && reportMillisByOwner.keySet().stream()
                        .noneMatch(owner -> leaseName.startsWith(ArchiveProtocol.formatLeaseName(owner, "")));
    }

    private static boolean isSpaceLow(NodeStatus node) {
        String freeBytes = node.attributes().get(LogService.FREE_BYTES_ATTRIBUTE);
        long storedBytes = Long.parseLong(node.attributes().getOrDefault(LogService.STORED_BYTES_ATTRIBUTE, "0"));
        return node.state() == NodeStatus.State.UP
                && freeBytes != null
                && Long.parseLong(freeBytes) < MIN_FREE_BYTES + storedBytes / STORED_BYTES_PER_FREE_BYTE;
    }
}
