package dev.lockstep.worker.coordinator;

import dev.lockstep.transport.Address;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import dev.lockstep.worker.status.MemoryStatus;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import dev.lockstep.worker.status.ViewStatus;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Describes the workers for operators. */
final class StatusBuilder {
    private final Topology topology;
    private final Layout serving;
    private final WorkerHealth health;

    StatusBuilder(Topology topology, WorkerHealth health) {
        this.topology = topology;
        this.serving = Objects.requireNonNullElse(topology.serving(), new Layout(0, 0, List.of()));
        this.health = health;
    }

    /** @param isResponsive whether a worker reports to any pool; one that has moved stays in this pool's layout until it has a successor */
    WorkerClusterStatus buildStatus(
            Rescaler rescaler, HeldTimestamps heldTimestamps, boolean isRemovable, Predicate<Address> isResponsive) {
        Set<Address> addresses = new TreeSet<>(serving.getWorkers());
        addresses.removeIf(isResponsive);
        health.getResponsiveWorkers().forEach(worker -> addresses.add(worker.address()));
        Layout pending = topology.pending();
        return new WorkerClusterStatus(
                serving.getGroupCount(),
                pending == null ? null : pending.getGroupCount(),
                topology.checkpoint().timestamp(),
                findFrontierHolder(),
                addresses.stream().map(this::describeWorker).toList(),
                topology.getLayouts().stream().flatMap(health::getReplicas).anyMatch(ReplicaStatus::hasOtherSemantics),
                describeViews(),
                pending == null ? rescaler.getMissingLogBytes() : 0,
                isRemovable,
                heldTimestamps.isKeepingReplica() || (pending != null && rescaler.hasAwaitedHold(pending)));
    }

    WriteCapacity buildWriteCapacity() {
        var workers = serving.getWorkers().stream()
                .map(health::findWorker)
                .filter(Objects::nonNull)
                .toList();
        long minHeapBytes = workers.stream()
                .mapToLong(worker -> worker.memory().effectiveHeapBytes())
                .filter(bytes -> bytes > 0)
                .min()
                .orElse(Long.MAX_VALUE);
        return workers.stream()
                .map(worker -> new WriteCapacity(
                        worker.address(),
                        worker.memory(),
                        serving.getGroupCount(),
                        minHeapBytes / serving.shardsPerGroup(),
                        null))
                .min(Comparator.comparingLong(WriteCapacity::getHeadroomBytes))
                .orElse(WriteCapacity.UNKNOWN);
    }

    private WorkerClusterStatus.Worker describeWorker(Address address) {
        int groupIndex = serving.findGroup(address);
        WorkerStatus worker = health.findWorker(address);
        ReplicaStatus replica = health.findReplica(serving, address);
        return new WorkerClusterStatus.Worker(
                address,
                getState(address, groupIndex >= 0),
                groupIndex < 0 ? null : groupIndex,
                replica == null ? 0 : replica.completedTimestamp(),
                replica == null || replica.lagMillis() == Long.MAX_VALUE ? 0 : replica.lagMillis(),
                replica == null ? 0 : replica.readableWindowMillis(),
                worker == null ? MemoryStatus.UNKNOWN : worker.memory(),
                health.isUndersized(address));
    }

    private State getState(Address worker, boolean isMember) {
        if (health.findWorker(worker) == null) {
            return State.UNRESPONSIVE;
        }
        boolean isInLayout =
                isMember || topology.getLayouts().stream().anyMatch(layout -> layout.findGroup(worker) >= 0);
        if (topology.drainingWorkers().contains(worker)) {
            return isInLayout ? State.DRAINING : State.DRAINED;
        }
        if (health.isStraggler(worker)) {
            return State.STRAGGLING;
        }
        if (!isMember) {
            return isInLayout ? State.CATCHING_UP : State.SPARE;
        }
        ReplicaStatus replica = health.findReplica(serving, worker);
        if (replica == null || replica.phase() != Phase.RUNNING) {
            return State.RESTORING;
        }
        return health.isCaughtUp(serving, worker) ? State.SERVING : State.CATCHING_UP;
    }

    private @Nullable Address findFrontierHolder() {
        Comparator<Address> order = Comparator.comparingLong(this::getActiveMicros);
        return serving.groups().stream()
                .map(group -> Collections.min(group, order))
                .max(order)
                .orElse(null);
    }

    private long getActiveMicros(Address worker) {
        ReplicaStatus replica = health.findReplica(serving, worker);
        return replica == null || !health.isKeepingUp(serving, worker) ? Long.MAX_VALUE : replica.activeMicros();
    }

    private List<ViewStatus> describeViews() {
        Map<String, ViewStatus> viewsByName = new TreeMap<>();
        for (List<Address> group : serving.groups()) {
            group.stream()
                    .map(worker -> health.findReplica(serving, worker))
                    .filter(Objects::nonNull)
                    .max(Comparator.comparingLong(ReplicaStatus::completedTimestamp))
                    .ifPresent(replica -> replica.views()
                            .forEach(view -> viewsByName.merge(view.name(), view, ViewStatus::addStatus)));
        }
        return viewsByName.values().stream()
                .sorted(Comparator.comparingLong(view -> -view.usage().cpuNanos()))
                .toList();
    }
}
