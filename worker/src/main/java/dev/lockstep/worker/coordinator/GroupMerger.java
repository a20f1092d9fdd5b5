package dev.lockstep.worker.coordinator;

import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges groups in a rollback when one has only dead workers and no other can take their position, and splits them
 * again if workers return before the merged layout has restored, which it may never manage.
 *
 * <p>The shard count stays, because the replay must end each backfill at the timestamp that clients have already seen.
 * The group count is therefore a divisor of it, and a worker may run more shards than it has threads until the
 * {@link Rescaler} forms a regular layout.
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
        int groupCount = chooseGroupCount(topology.checkpoint(), serving, workers);
        boolean isNeeded = serving.groups().stream()
                .anyMatch(group -> group.stream().allMatch(health::isDead)
                        || (groupCount > serving.getGroupCount()
                                && group.stream().noneMatch(worker -> health.isRunning(serving, worker))));
        // The more state each worker would take over, the longer the missing ones are awaited.
        if (!isNeeded || !health.isSettled(Math.ceilDiv(serving.getGroupCount(), groupCount))) {
            return null;
        }
        Layout placed = ReplicaPlacement.createLayout(topology.version() + 1, workers, groupCount, replicaCount);
        return new Layout(placed.generation(), serving.getShardCount() / groupCount, placed.groups());
    }

    /** Only a layout that has more shards than threads, and has not written the checkpoint, is split. */
    private static int chooseGroupCount(Checkpoint checkpoint, Layout serving, List<WorkerStatus> workers) {
        int shardCount = serving.getShardCount();
        int threadCount =
                workers.stream().mapToInt(WorkerStatus::threadCount).min().orElseThrow();
        int unmergedCount = Math.min(checkpoint.manifests().size(), shardCount / threadCount);
        return IntStream.rangeClosed(1, Math.min(workers.size(), Math.max(serving.getGroupCount(), unmergedCount)))
                .filter(count -> shardCount % count == 0)
                .max()
                .orElseThrow();
    }
}
