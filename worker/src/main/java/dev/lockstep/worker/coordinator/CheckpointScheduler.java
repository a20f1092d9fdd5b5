package dev.lockstep.worker.coordinator;

import com.google.common.collect.Maps;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.checkpoint.UploadSchedule;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when a checkpoint starts, and recognizes when every group has saved it. */
final class CheckpointScheduler {
    /** The flagged record follows the request within this time; a replica that is further has seen it. */
    private static final long FLAG_DELAY_MILLIS = 500;

    /** Shortens the interval while a replica loads parts, because it then replays the log after the newest checkpoint. */
    private static final int RESTORE_INTERVAL_DIVISOR = 10;

    /** Shortens the interval under a load that takes about as long to replay as it took to arrive. */
    private static final int LONG_REPLAY_INTERVAL_DIVISOR = 2;

    /** A checkpoint, the blobs of all its {@link CheckpointReport}s, and whether the replicas that keep up have its output checksums. */
    record CompleteCheckpoint(
            Checkpoint checkpoint,
            BlobRanges historyBlobs,
            BlobRanges writtenBlobs,
            long loggedFailureId,
            boolean isAgreed) {}

    private final Clock clock;
    private final WorkerHealth health;
    private final long intervalMillis;
    private final LongPredicate isRetained;
    private final Map<Integer, CheckpointReport> reportsByGroup = new TreeMap<>();
    private final Map<Address, CheckpointVote> votes = new HashMap<>();
    private long requestMillis;
    private long requestTimestamp;
    private long abandonedTimestamp;
    private boolean isWaitingForReplicas;

    /** @param isRetained whether the checkpoint at a timestamp has a lease */
    CheckpointScheduler(Clock clock, WorkerHealth health, Duration interval, LongPredicate isRetained) {
        this.isRetained = isRetained;
        this.clock = clock;
        this.health = health;
        this.intervalMillis = interval.toMillis();
        this.requestMillis = clock.getMonotonicMillis();
    }

    void addReport(Topology topology, CheckpointReport report) {
        if (isUsable(topology, report)) {
            reportsByGroup.merge(
                    report.groupIndex(),
                    report,
                    (known, added) ->
                            isUsable(topology, known) && known.timestamp() >= added.timestamp() ? known : added);
        }
    }

    void abandonCheckpoint(long timestamp) {
        abandonedTimestamp = Math.max(abandonedTimestamp, timestamp);
    }

    /** Discards the reports of abandoned checkpoints, and returns the blobs that were written for them. */
    BlobRanges takeAbandonedBlobs() {
        Collection<CheckpointReport> abandoned = Maps.filterValues(
                        reportsByGroup, report -> report.timestamp() <= abandonedTimestamp)
                .values();
        BlobRanges blobs = BlobRanges.mergeSets(abandoned.stream().map(CheckpointReport::writtenBlobs));
        abandoned.clear();
        return blobs;
    }

    void addVote(Address worker, CheckpointVote vote) {
        votes.put(worker, vote);
    }

    /** Returns the checkpoint that all groups have saved, if there is a new one and it may be committed. */
    @Nullable
    CompleteCheckpoint takeCompleteCheckpoint(Topology topology, Layout serving) {
        isWaitingForReplicas = false;
        reportsByGroup.values().removeIf(report -> !isUsable(topology, report));
        List<CheckpointReport> reports = List.copyOf(reportsByGroup.values());
        if (reports.size() < serving.getGroupCount()
                || reports.stream()
                        .anyMatch(report ->
                                report.timestamp() != reports.getFirst().timestamp())) {
            return null;
        }
        isWaitingForReplicas =
                reports.stream().anyMatch(report -> listVotes(serving, report).anyMatch(Optional::isEmpty));
        if (isWaitingForReplicas) {
            return null;
        }
        reportsByGroup.clear();
        List<BlobId> manifests =
                reports.stream().map(CheckpointReport::manifest).toList();
        return new CompleteCheckpoint(
                new Checkpoint(
                        reports.getFirst().timestamp(),
                        serving.generation(),
                        manifests,
                        false,
                        reports.getFirst().semantics().hasRevision(VoteChecksum.FIRST_REVISION),
                        serving.getShardCount()),
                BlobRanges.mergeSets(reports.stream().map(CheckpointReport::historyBlobs)),
                BlobRanges.mergeSets(reports.stream().map(CheckpointReport::writtenBlobs)),
                reports.getFirst().loggedFailureId(),
                reports.stream()
                        .noneMatch(report -> listVotes(serving, report)
                                .flatMap(Optional::stream)
                                .anyMatch(report.checksum()::contradicts)));
    }

    /** Returns the checksums of the replicas that keep up. One that lags may itself be waiting for the checkpoint. */
    private Stream<Optional<OutputChecksum>> listVotes(Layout serving, CheckpointReport report) {
        return serving.getReplicas(report.groupIndex()).stream()
                .filter(worker -> health.isKeepingUp(serving, worker))
                .map(worker -> findVote(serving, worker, report.timestamp()));
    }

    private Optional<OutputChecksum> findVote(Layout serving, Address worker, long timestamp) {
        CheckpointVote vote = votes.get(worker);
        if (vote != null
                && vote.generation() == serving.generation()
                && vote.groupIndex() == serving.findGroup(worker)
                && vote.timestamp() == timestamp) {
            return Optional.of(vote.checksum());
        }
        return Optional.ofNullable(health.findReplica(serving, worker))
                .filter(replica -> replica.completedTimestamp() >= timestamp)
                .map(replica -> replica.getChecksum(timestamp));
    }

    /**
     * Returns whether to start a checkpoint after {@code latestTimestamp}: at each interval, or at once for a stale
     * replica or a rescaling, but only when the previous attempt has ended. An attempt whose writer has died ends by itself.
     */
    boolean startCheckpointIfDue(
            Topology topology, Layout serving, long latestTimestamp, boolean isUrgent, boolean hasLongReplay) {
        Checkpoint checkpoint = topology.getCheckpoint(serving);
        long spreadMillis =
                topology.isCheckpointAwaited() ? 0 : UploadSchedule.getSpreadMillis(serving.getGroupCount());
        int divisor = Math.max(
                hasRestoringReplica(serving) ? RESTORE_INTERVAL_DIVISOR : 1,
                hasLongReplay ? LONG_REPLAY_INTERVAL_DIVISOR : 1);
        // The uploads of many groups are spread over most of an interval, which is extended so that they leave a gap.
        long delayMillis = intervalMillis / divisor + spreadMillis / 2;
        boolean isDue = isUrgent || clock.getMonotonicMillis() - requestMillis >= delayMillis;
        if (!isDue
                || isWaitingForReplicas
                || !serving.groups().stream().allMatch(group -> isReady(serving, group, checkpoint))) {
            return false;
        }
        requestMillis = clock.getMonotonicMillis();
        requestTimestamp = latestTimestamp;
        return true;
    }

    /** Returns whether a replica is loading the parts of a checkpoint. */
    boolean hasRestoringReplica(Layout serving) {
        return health.getReplicas(serving)
                .anyMatch(replica -> replica.phase() == ReplicaStatus.Phase.RESTORING && replica.loadedPartCount() > 0);
    }

    private boolean isReady(Layout serving, List<Address> group, Checkpoint checkpoint) {
        for (Address worker : group) {
            ReplicaStatus replica = health.findReplica(serving, worker);
            if (replica != null && replica.isWritingCheckpoint() && health.isKeepingUp(serving, worker)) {
                return false;
            }
        }
        ReplicaStatus writer = health.findReplica(serving, group.getFirst());
        return writer != null
                && health.isKeepingUp(serving, group.getFirst())
                && writer.checkpointTimestamp() == checkpoint.timestamp()
                && writer.completedTimestamp() > requestTimestamp + FLAG_DELAY_MILLIS;
    }

    boolean areReusedPartsRetained(CheckpointReport report) {
        return report.reusedTimestamps().stream().allMatch(isRetained::test);
    }

    /** A report must be based on the layout's committed checkpoint, since only that one's feed history is certain to exist. */
    private boolean isUsable(Topology topology, CheckpointReport report) {
        Layout serving = topology.serving();
        return serving != null
                && serving.generation() == report.generation()
                && report.baseTimestamp() == topology.getCheckpoint(serving).timestamp()
                && areReusedPartsRetained(report)
                && report.timestamp() > topology.checkpoint().timestamp();
    }
}
