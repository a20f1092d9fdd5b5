package dev.lockstep.worker.coordinator;

import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges groups in a rollback when one has only dead workers and no other can take their position, and splits them
 * again if workers return before the merged layout has restored, which it may never manage.
 */
final class GroupMerger {
    private GroupMerger() {}

    /** Returns the layout to roll back to, or null if none is needed or more workers may be about to start. */
    static @Nullable Layout planLayout(Topology topology, Layout serving, WorkerHealth health, int replicaCount) {
        List<WorkerStatus> workers = health.getResponsiveWorkers().stream()
                .filter(worker -> serving.findGroup(worker.address()) >= 0
                        || !topology.drainingWorkers().contains(worker.address()))
                .toList();
        if (workers.isEmpty()) {
            return null;
        }
        int groupCount = Math.min(workers.size(), Math.max(serving.getGroupCount(), topology.formerGroupCount()));
        boolean isNeeded = serving.groups().stream()
                .anyMatch(group -> group.stream().allMatch(health::isDead)
                        || (groupCount > serving.getGroupCount()
                                && group.stream().noneMatch(worker -> health.isRunning(serving, worker))));
        // The more state each worker would take over, the longer the missing ones are awaited.
        if (!isNeeded || !health.isSettled(Math.ceilDiv(serving.getGroupCount(), groupCount))) {
            return null;
        }
        return ReplicaPlacement.createLayout(topology.version() + 1, workers, groupCount, replicaCount);
    }
}
