package dev.lockstep.worker.coordinator;

import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.state.SharedValueSize;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.OutputSeal;
import dev.lockstep.worker.topology.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the number of groups under load.
 *
 * <p>A pending layout restores the last checkpoint by hash range and replays the log beside the serving layout. Once it
 * has caught up and can read the {@link HeldTimestamps}, the two are swapped. The serving layout
 * takes checkpoints meanwhile, but every replica of the new layout starts from the same one. Both layouts obey the same
 * control records, and the pending one must reproduce the sealed output checksum.
 */
final class Rescaler {
    private static final Logger LOGGER = LoggerFactory.getLogger(Rescaler.class);

    private static final long RETIRING_MILLIS = 5_000;
    /** After this time another attempt measures the growth again, since rows may have been deleted. */
    private static final long GROWTH_VALIDITY_MILLIS = 600_000;

    /** By how much the checkpoint of {@code groupCount} groups is larger than the serving layout's, because each shard stores a repeated long value again. */
    private record CheckpointGrowth(int groupCount, long sizeBytes, long expiryMillis) {}

    private final Clock clock;
    private final WorkerHealth health;
    private final int replicaCount;
    private final RescalingProgress progress;
    private final LogSpaceCheck logSpace;
    private final HeldTimestamps heldTimestamps;

    private long verifiedGeneration;
    /** When this node last found no pending layout, and so could plan one. */
    private long plannedMillis = Long.MIN_VALUE;

    private long heldGeneration;
    private long heldSinceMillis;
    private long observedGeneration;
    private long observedSinceMillis;
    private long abortedCheckpointTimestamp = -1;

    /** Whether an attempt has been abandoned for lack of a successor since the last switch. */
    private boolean hasLackedSuccessor;

    private long missingLogBytes;
    private CheckpointGrowth growth = new CheckpointGrowth(0, 0, 0);

    Rescaler(
            Clock clock,
            WorkerHealth health,
            LogSpaceCheck logSpace,
            HeldTimestamps heldTimestamps,
            CoordinatorConfiguration configuration) {
        this.clock = clock;
        this.health = health;
        this.logSpace = logSpace;
        this.heldTimestamps = heldTimestamps;
        this.replicaCount = configuration.replicaCount();
        this.progress = new RescalingProgress(clock, health, configuration.getRescalingTimeout());
    }

    /** Returns {@code topology} with the next step of a rescaling, if one is due. */
    Topology advanceRescaling(Topology topology, Layout serving) {
        Layout pending = topology.pending();
        Layout retiring = topology.retiring();
        if (retiring != null) {
            return getObservedMillis(retiring) < RETIRING_MILLIS ? topology : topology.withLayouts(serving, null, null);
        }
        if (pending == null) {
            plannedMillis = clock.getMonotonicMillis();
            retryStragglers(topology, serving);
            return topology.withLayouts(serving, planLayout(topology, serving), null);
        }
        Layout remaining = removeFailedReplicas(topology, pending);
        if (remaining == null
                || contradictsSeal(topology, pending)
                || progress.hasTimedOut(pending, topology.getCheckpoint(pending).timestamp())) {
            return abandonAttempt(topology, serving, pending);
        }
        if (!remaining.equals(pending) || !canTakeOver(topology, pending)) {
            return topology.withLayouts(serving, remaining, null);
        }
        growth = new CheckpointGrowth(
                pending.getGroupCount(),
                Math.max(
                        0,
                        sumSharedValues(pending).storedBytes()
                                - sumSharedValues(serving).storedBytes()),
                clock.getMonotonicMillis() + GROWTH_VALIDITY_MILLIS);
        if (!checkLogSpace(topology.checkpoint(), serving, pending)) {
            return logSpace.isMeasuring() ? topology : abandonAttempt(topology, serving, pending);
        }
        if (awaitsHeldTimestamp(pending)) {
            progress.restartPeriod(pending);
            return topology;
        }
        hasLackedSuccessor = false;
        return topology.withLayouts(pending, null, serving);
    }

    private Topology abandonAttempt(Topology topology, Layout serving, Layout pending) {
        LOGGER.warn("Abandoning the change to groupCount={} until the next checkpoint", pending.getGroupCount());
        abortedCheckpointTimestamp = topology.checkpoint().timestamp();
        return topology.withLayouts(serving, null, null);
    }

    /**
     * Returns {@code pending} without its failed replicas, or null if the attempt must end. They get successors after the switch, when
     * the layout has checkpoints of its own. The first one that could get none ends the attempt, so that fewer groups keep all their
     * replicas; a worker that fails in every attempt would otherwise prevent the change.
     */
    private @Nullable Layout removeFailedReplicas(Topology topology, Layout pending) {
        Layout remaining = pending.withGroups(pending.groups().stream()
                .map(group -> group.stream()
                        .filter(worker -> !hasFailed(topology, pending, worker))
                        .toList())
                .toList());
        if (remaining.groups().contains(List.<Address>of())) {
            return null;
        }
        if (remaining.equals(pending)
                || health.getEligibleWorkers(topology).size() >= pending.getGroupCount() * replicaCount) {
            return remaining;
        }
        boolean isRepeated = hasLackedSuccessor;
        hasLackedSuccessor = true;
        return isRepeated && pending.getWorkers().stream().noneMatch(topology.drainingWorkers()::contains)
                ? remaining
                : null;
    }

    /** Returns whether a rescaling is due, and only a newer checkpoint can let it start. */
    boolean isWaitingForCheckpoint(Topology topology, Layout serving) {
        return topology.retiring() == null && chooseGroupCount(topology, serving) > 0 && !canStart(topology);
    }

    /** Ends the quarantine of idle stragglers if only that prevents growth. The new layout takes over only if they catch up. */
    private void retryStragglers(Topology topology, Layout serving) {
        List<WorkerStatus> stragglers = health.listRetriableStragglers(topology);
        List<WorkerStatus> candidates = listCandidates(topology, serving);
        if (countFullGroups(candidates) <= serving.getGroupCount()
                && countFullGroups(Stream.concat(candidates.stream(), stragglers.stream())
                                .toList())
                        > serving.getGroupCount()) {
            stragglers.forEach(worker -> health.endQuarantine(worker.address()));
        }
    }

    private @Nullable Layout planLayout(Topology topology, Layout serving) {
        int groupCount = chooseGroupCount(topology, serving);
        if (groupCount == 0 || !canStart(topology)) {
            missingLogBytes = 0;
            return null;
        }
        Layout planned = ReplicaPlacement.createLayout(
                topology.version() + 1, listCandidates(topology, serving), groupCount, replicaCount);
        return checkLogSpace(topology.checkpoint(), serving, planned) ? planned : null;
    }

    /**
     * Returns whether the first checkpoint of a new layout, which is a full one unless it has the shards of {@code checkpoint}, fits on
     * the log nodes. A serving layout that still owes a full checkpoint is exempt, since waiting would gain nothing.
     */
    private boolean checkLogSpace(Checkpoint checkpoint, Layout serving, Layout next) {
        int groupCount = next.getGroupCount();
        boolean isMeasured = growth.groupCount == groupCount && clock.getMonotonicMillis() < growth.expiryMillis;
        long growthBytes = isMeasured ? growth.sizeBytes : 0;
        boolean hasSpace = !checkpoint.isExtensibleBy(serving)
                || checkpoint.isExtensibleBy(next)
                || logSpace.canRewriteCheckpoint(checkpoint, growthBytes);
        // The reported space must suffice. The bound defers no attempt, since repeated values may stay on one shard.
        long maxGrowthBytes = isMeasured
                ? growthBytes
                : sumSharedValues(serving).computeMaxGrowthBytes(serving.getShardCount(), next.getShardCount());
        boolean wasReported = missingLogBytes > 0;
        missingLogBytes =
                hasSpace || logSpace.getMissingBytes(growthBytes) == 0 ? 0 : logSpace.getMissingBytes(maxGrowthBytes);
        if (missingLogBytes > 0 && !wasReported) {
            LOGGER.warn(
                    "The change to groupCount={} waits: a full checkpoint needs missingBytes={} more on each log node",
                    groupCount,
                    missingLogBytes);
        }
        return hasSpace;
    }

    private SharedValueSize sumSharedValues(Layout layout) {
        return layout.groups().stream()
                .flatMap(group -> group.stream()
                        .map(worker -> health.findReplica(layout, worker))
                        .filter(Objects::nonNull)
                        .map(ReplicaStatus::sharedValueSize)
                        .max(Comparator.comparingLong(SharedValueSize::storedBytes))
                        .stream())
                .reduce(SharedValueSize.ZERO, SharedValueSize::addSize);
    }

    /** Returns the additional free space on each log node for which a due rescaling waits, or 0. */
    long getMissingLogBytes() {
        return missingLogBytes;
    }

    /** Grows if enough workers are idle, and shrinks if a draining worker has no successor. Returns 0 for no change. */
    private int chooseGroupCount(Topology topology, Layout serving) {
        List<WorkerStatus> eligible = listCandidates(topology, serving);
        if (eligible.isEmpty() || !health.isSettled() || !isRunning(serving)) {
            return 0;
        }
        int groupCount = countFullGroups(eligible);
        if (groupCount > serving.getGroupCount()) {
            return groupCount;
        }
        return topology.isDraining() && eligible.size() < serving.getGroupCount() * replicaCount
                ? Math.max(1, eligible.size() / replicaCount)
                : 0;
    }

    /** Returns the eligible workers, without the undersized ones if the others suffice for growth or one would be a whole group. */
    private List<WorkerStatus> listCandidates(Topology topology, Layout serving) {
        List<WorkerStatus> eligible = health.getEligibleWorkers(topology);
        List<WorkerStatus> adequate = eligible.stream()
                .filter(worker -> !health.isUndersized(worker.address()))
                .toList();
        return countFullGroups(adequate) > serving.getGroupCount() || (replicaCount == 1 && !topology.isDraining())
                ? adequate
                : eligible;
    }

    private int countFullGroups(List<WorkerStatus> workers) {
        return (int) workers.stream().filter(worker -> !worker.isSpare()).count() / replicaCount;
    }

    private boolean canStart(Topology topology) {
        return topology.checkpoint().timestamp() != abortedCheckpointTimestamp
                && topology.viewFailures().stream().noneMatch(ViewFailure::isDeferred);
    }

    private boolean hasFailed(Topology topology, Layout pending, Address worker) {
        return health.needsReplacement(topology, worker) || health.needsNewerCheckpoint(pending, worker, topology);
    }

    private boolean isRunning(Layout serving) {
        return serving.groups().stream()
                .allMatch(group -> group.stream().anyMatch(worker -> health.isKeepingUp(serving, worker)));
    }

    private boolean contradictsSeal(Topology topology, Layout pending) {
        OutputSeal seal = topology.getSeal();
        OutputChecksum checksum = findChecksum(pending, seal.timestamp());
        boolean isMismatch = checksum != null && checksum.contradicts(seal.checksum());
        if (isMismatch) {
            LOGGER.error("The pending layout has {} at {}", checksum, seal);
        }
        return isMismatch;
    }

    /** Returns the checksum of all groups at {@code timestamp}, or null if one has not reported it. */
    private @Nullable OutputChecksum findChecksum(Layout layout, long timestamp) {
        OutputChecksum total = null;
        for (List<Address> group : layout.groups()) {
            ReplicaStatus replica = health.findReplica(layout, group.getFirst());
            OutputChecksum checksum =
                    replica == null ? null : replica.checksums().get(timestamp);
            if (checksum == null) {
                return null;
            }
            total = total == null ? checksum : total.addChecksum(checksum);
        }
        return total;
    }

    private boolean canTakeOver(Topology topology, Layout pending) {
        long sealedTimestamp = topology.getSeal().timestamp();
        if (findChecksum(pending, sealedTimestamp) != null) {
            verifiedGeneration = pending.generation();
        }
        return (verifiedGeneration == pending.generation()
                        || sealedTimestamp <= topology.getCheckpoint(pending).timestamp())
                && pending.getWorkers().stream().allMatch(worker -> health.isCaughtUp(pending, worker));
    }

    /** The undo logs of {@code pending} begin at its checkpoint, so only the serving layout can read an earlier timestamp. */
    private boolean awaitsHeldTimestamp(Layout pending) {
        if (!health.hasObservedSince(plannedMillis) && !health.hasObservedFailureTimeout()) {
            // The gateways have reported their holds to an earlier leader.
            return true;
        }
        if (health.getReplicas(pending).allMatch(heldTimestamps::areRetainedBy)) {
            return false;
        }
        if (!hasAwaitedHold(pending)) {
            LOGGER.info(
                    "The change to groupCount={} waits for a read-only block or an export", pending.getGroupCount());
            heldGeneration = pending.generation();
            heldSinceMillis = clock.getMonotonicMillis();
        }
        return clock.getMonotonicMillis() - heldSinceMillis < HeldTimestamps.MAX_WAIT_MILLIS;
    }

    boolean hasAwaitedHold(Layout pending) {
        return heldGeneration == pending.generation();
    }

    private long getObservedMillis(Layout layout) {
        if (layout.generation() != observedGeneration) {
            observedGeneration = layout.generation();
            observedSinceMillis = clock.getMonotonicMillis();
        }
        return clock.getMonotonicMillis() - observedSinceMillis;
    }
}
