package dev.lockstep.worker.coordinator;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Tag;
import dev.lockstep.worker.status.MemoryStatus;
import dev.lockstep.worker.status.ViewStatus;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The workers as the coordinator sees them.
 *
 * @param groupCount the groups of the serving layout; 0 until the first workers have joined
 * @param pendingGroupCount the number of groups to which the cluster is changing, if it is
 * @param frontierHolder the worker that the others wait for: one of a group that has no replica keeping up, or else the
 *     faster replica of the group that takes longest over a timestamp
 * @param isUpgrading whether a worker's semantics version is not, or not yet, known to be that of the log
 * @param views the suspended and the most expensive views, summed over the groups that report them
 * @param rescalingMissingLogBytes the additional free space on each log node for which a due rescaling waits, or 0
 * @param isRemovable whether this is a pool that has no views, so that its last worker may be drained
 * @param isRescalingHeld whether the pending layout or a worker's successor has caught up, and waits for the end of a read-only block or an export
 */
public record WorkerClusterStatus(
        int groupCount,
        @Nullable Integer pendingGroupCount,
        long checkpointTimestamp,
        @Nullable Address frontierHolder,
        List<Worker> workers,
        boolean isUpgrading,
        List<ViewStatus> views,
        @Tag(8) long rescalingMissingLogBytes,
        boolean isRemovable,
        boolean isRescalingHeld) {
    /**
     * One worker; the timestamp, the lag and the window for {@code AS OF} are 0 unless it is computing in the serving layout.
     *
     * @param isUndersized whether it has recently and repeatedly met a limit that another replica did not
     */
    public record Worker(
            Address address,
            State state,
            @Nullable Integer replicaGroup,
            long completedTimestamp,
            long lagMillis,
            long readableWindowMillis,
            MemoryStatus memory,
            boolean isUndersized) {}

    /** What a worker is doing. */
    public enum State {
        /** In a group and caught up: its peer may be restarted. */
        SERVING,
        CATCHING_UP,
        RESTORING,
        /** Too slow, and replaced as soon as a worker is idle. */
        STRAGGLING,
        UNRESPONSIVE,
        /** In no group, and available for one. */
        SPARE,
        DRAINING,
        /** In no layout any more: it may be stopped. */
        DRAINED
    }

    /** Returns whether every group has a replica that is caught up. */
    public boolean isServing() {
        long servingGroupCount = workers.stream()
                .filter(worker -> worker.state == State.SERVING || worker.state == State.DRAINING)
                .map(Worker::replicaGroup)
                .filter(Objects::nonNull)
                .distinct()
                .count();
        return groupCount > 0 && servingGroupCount == groupCount;
    }

    /** Returns the newest timestamp that every group has computed, or 0. */
    public long getCompletedTimestamp() {
        Map<Integer, Long> timestampsByGroup = new HashMap<>();
        workers.stream()
                .filter(worker -> worker.replicaGroup != null)
                .forEach(worker -> timestampsByGroup.merge(worker.replicaGroup, worker.completedTimestamp, Math::max));
        return timestampsByGroup.isEmpty() ? 0 : Collections.min(timestampsByGroup.values());
    }

    /** Returns by how much the pool trails {@code latestTimestamp}, or null while a group is down. */
    public @Nullable Long findLagMillis(long latestTimestamp) {
        long timestamp = getCompletedTimestamp();
        return timestamp == 0 ? null : Math.max(0, latestTimestamp - timestamp);
    }

    /** Returns whether the drain of the worker at {@code address} waits because all others in its group are undersized. */
    public boolean isDrainBlocked(Address address) {
        Worker worker = findWorker(address);
        if (worker == null || worker.state != State.DRAINING || worker.isUndersized || worker.replicaGroup == null) {
            return false;
        }
        List<Worker> peers = workers.stream()
                .filter(peer -> worker.replicaGroup.equals(peer.replicaGroup) && peer.state != State.DRAINING)
                .toList();
        return !peers.isEmpty() && peers.stream().allMatch(Worker::isUndersized);
    }

    public @Nullable Worker findWorker(Address address) {
        return workers.stream()
                .filter(worker -> worker.address.equals(address))
                .findFirst()
                .orElse(null);
    }
}
