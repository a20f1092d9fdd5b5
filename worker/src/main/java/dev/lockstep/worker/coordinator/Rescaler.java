package dev.lockstep.worker.coordinator;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the number of groups under load.
 *
 * <p>A pending layout restores the last checkpoint by hash range and replays the log beside the serving layout. Once it
 * has caught up and can answer reads as far back as the serving one, the two are swapped. No checkpoint is committed
 * meanwhile, so every replica of the new layout starts from the same one. The timestamp at which a backfill ends depends
 * on the layout, so a catalog change aborts the attempt: serving workers that know of it wait at such a change.
 */
final class Rescaler {
    private static final Logger LOGGER = LoggerFactory.getLogger(Rescaler.class);

    /** Well below the time for which the log keeps blobs that no checkpoint lists yet. */
    private static final long PENDING_TIMEOUT_MILLIS = 300_000;

    private static final long RETIRING_MILLIS = 5_000;

    private final Clock clock;
    private final WorkerHealth health;
    private final int replicaCount;
    private long observedGeneration;
    private long observedSinceMillis;
    private long abortedCheckpointTimestamp = -1;

    Rescaler(Clock clock, WorkerHealth health, int replicaCount) {
        this.clock = clock;
        this.health = health;
        this.replicaCount = replicaCount;
    }

    /** Returns {@code topology} with the next step of a rescaling, if one is due. */
    Topology advanceRescaling(Topology topology, Layout serving) {
        Layout pending = topology.pending();
        Layout retiring = topology.retiring();
        if (retiring != null) {
            return getObservedMillis(retiring) < RETIRING_MILLIS ? topology : topology.withLayouts(serving, null, null);
        }
        if (pending == null) {
            return topology.withLayouts(serving, planLayout(topology, serving), null);
        }
        if (needsNewerCheckpoint(serving, topology.checkpoint())
                || pending.getWorkers().stream().anyMatch(worker -> hasFailed(topology, pending, worker))
                || getObservedMillis(pending) > PENDING_TIMEOUT_MILLIS) {
            LOGGER.warn("Abandoning the change to groupCount={} until the next checkpoint", pending.getGroupCount());
            abortedCheckpointTimestamp = topology.checkpoint().timestamp();
            return topology.withLayouts(serving, null, null);
        }
        return canTakeOver(serving, pending) ? topology.withLayouts(pending, null, serving) : topology;
    }

    /** Grows if enough workers are idle, and shrinks if a draining worker has no successor. */
    private @Nullable Layout planLayout(Topology topology, Layout serving) {
        List<WorkerStatus> eligible = health.getEligibleWorkers(topology);
        if (eligible.isEmpty()
                || !health.isSettled()
                || topology.checkpoint().timestamp() == abortedCheckpointTimestamp
                || needsNewerCheckpoint(serving, topology.checkpoint())
                || !isHealthy(serving)) {
            return null;
        }
        int groupCount =
                (int) eligible.stream().filter(worker -> !worker.isSpare()).count() / replicaCount;
        if (groupCount <= serving.getGroupCount()) {
            boolean isDraining = serving.getWorkers().stream().anyMatch(topology.drainingWorkers()::contains);
            if (!isDraining || eligible.size() >= serving.getGroupCount() * replicaCount) {
                return null;
            }
            groupCount = Math.max(1, eligible.size() / replicaCount);
        }
        return ReplicaPlacement.createLayout(topology.version() + 1, eligible, groupCount, replicaCount);
    }

    private boolean hasFailed(Topology topology, Layout pending, Address worker) {
        return health.needsReplacement(topology, worker)
                || health.needsNewerCheckpoint(pending, worker, topology.checkpoint());
    }

    /** A stale replica has priority over a rescaling, which would keep it waiting for a checkpoint. */
    private boolean needsNewerCheckpoint(Layout serving, Checkpoint checkpoint) {
        return health.getReplicas(serving)
                        .anyMatch(replica -> replica.catalogChangeTimestamp() > checkpoint.timestamp())
                || serving.getWorkers().stream()
                        .anyMatch(worker -> health.needsNewerCheckpoint(serving, worker, checkpoint));
    }

    /** Every group must be running, and one must be whole for {@link #canTakeOver}. */
    private boolean isHealthy(Layout serving) {
        Predicate<Address> isKeepingUp = worker -> health.isKeepingUp(serving, worker);
        return serving.groups().stream().allMatch(group -> group.stream().anyMatch(isKeepingUp))
                && serving.groups().stream().anyMatch(group -> group.stream().allMatch(isKeepingUp));
    }

    /** One group whose replicas all wait at a catalog change is enough to stop the serving layout there. */
    private boolean canTakeOver(Layout serving, Layout pending) {
        Predicate<Address> isFenced = worker -> {
            WorkerStatus status = health.findWorker(worker);
            return status != null
                    && status.topologyVersion() >= pending.generation()
                    && health.isKeepingUp(serving, worker);
        };
        return serving.groups().stream().anyMatch(group -> group.stream().allMatch(isFenced))
                && pending.getWorkers().stream().allMatch(worker -> health.isCaughtUp(pending, worker))
                && health.getReplicas(pending).allMatch(ReplicaStatus::hasFullReadableWindow);
    }

    private long getObservedMillis(Layout layout) {
        if (layout.generation() != observedGeneration) {
            observedGeneration = layout.generation();
            observedSinceMillis = clock.getMonotonicMillis();
        }
        return clock.getMonotonicMillis() - observedSinceMillis;
    }
}
