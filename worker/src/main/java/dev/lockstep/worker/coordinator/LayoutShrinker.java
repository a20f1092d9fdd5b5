package dev.lockstep.worker.coordinator;

import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a layout for a rollback when a group has only dead workers and no other can take their position.
 *
 * <p>The shard count stays, because the replay must end each backfill at the timestamp that clients have already seen.
 * The group count is therefore a divisor of it, and a worker may run more shards than it has threads until the
 * {@link Rescaler} forms a regular layout.
 */
final class LayoutShrinker {
    private LayoutShrinker() {}

    /** Returns the layout, or null if none is needed or more workers may be about to start. */
    static @Nullable Layout planLayout(Topology topology, Layout serving, WorkerHealth health, int replicaCount) {
        if (serving.groups().stream().noneMatch(group -> group.stream().allMatch(health::isDead))) {
            return null;
        }
        List<WorkerStatus> workers = health.getResponsiveWorkers().stream()
                .filter(worker -> serving.findGroup(worker.address()) >= 0
                        || !topology.drainingWorkers().contains(worker.address()))
                .toList();
        int shardCount = serving.getShardCount();
        int groupCount = IntStream.rangeClosed(1, Math.min(workers.size(), serving.getGroupCount()))
                .filter(count -> shardCount % count == 0)
                .max()
                .orElse(0);
        // The more state each worker would take over, the longer the missing ones are awaited.
        if (groupCount == 0 || !health.isSettled(serving.getGroupCount() / groupCount)) {
            return null;
        }
        Layout placed = ReplicaPlacement.createLayout(topology.version() + 1, workers, groupCount, replicaCount);
        return new Layout(placed.generation(), shardCount / groupCount, placed.groups());
    }
}
