package dev.lockstep.worker.coordinator;

import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges groups in a rollback when one has only dead workers and no other can take their position, and splits them
 * again if workers return before the merged layout has restored, which it may never manage.
 *
 * <p>Other shards would need a full checkpoint. If the log nodes have no room for that, the merged groups keep those of the last one.
 */
final class GroupMerger {
    /** Each shard has a thread and buffers of its own. */
    private static final int MAX_SHARDS_PER_THREAD = 4;

    private GroupMerger() {}

    /** Returns the layout to roll back to, or null if none is needed, more workers may be about to start, or the checkpoint is being measured. */
    static @Nullable Layout planLayout(
            Topology topology, Layout serving, WorkerHealth health, LogSpaceCheck logSpace, int replicaCount) {
        List<WorkerStatus> workers = health.getResponsiveWorkers().stream()
                .filter(worker -> serving.findGroup(worker.address()) >= 0
                        || !topology.drainingWorkers().contains(worker.address()))
                .toList();
        if (workers.isEmpty()) {
            return null;
        }
        int maxGroupCount = Math.min(workers.size(), Math.max(serving.getGroupCount(), topology.formerGroupCount()));
        if (!isNeeded(serving, maxGroupCount, health)) {
            return null;
        }
        IntFunction<Layout> factory =
                groupCount -> ReplicaPlacement.createLayout(topology.version() + 1, workers, groupCount, replicaCount);
        Layout next = factory.apply(maxGroupCount);
        Checkpoint checkpoint = topology.checkpoint();
        if (!checkpoint.isExtensibleBy(next) && !logSpace.canRewriteCheckpoint(checkpoint, 0)) {
            if (logSpace.isMeasuring()) {
                return null;
            }
            next = keepShards(checkpoint.shardCount(), maxGroupCount, factory).orElse(next);
        }
        // The more state each worker would take over, the longer the missing ones are awaited.
        return isNeeded(serving, next.getGroupCount(), health)
                        && health.isSettled(Math.ceilDiv(serving.getGroupCount(), next.getGroupCount()))
                ? next
                : null;
    }

    private static boolean isNeeded(Layout serving, int groupCount, WorkerHealth health) {
        return serving.groups().stream()
                .anyMatch(group -> group.stream().allMatch(health::isDead)
                        || (groupCount > serving.getGroupCount()
                                && group.stream().noneMatch(worker -> health.isRunning(serving, worker))));
    }

    /** Returns the layout with the most groups that divide {@code shardCount}, unless its workers have too few threads. */
    private static Optional<Layout> keepShards(int shardCount, int maxGroupCount, IntFunction<Layout> factory) {
        return IntStream.rangeClosed(1, Math.min(shardCount, maxGroupCount))
                .filter(groupCount -> shardCount % groupCount == 0)
                .boxed()
                .max(Comparator.naturalOrder())
                .map(factory::apply)
                .filter(layout -> shardCount <= MAX_SHARDS_PER_THREAD * layout.getShardCount())
                .map(layout -> new Layout(layout.generation(), shardCount / layout.getGroupCount(), layout.groups()));
    }
}
