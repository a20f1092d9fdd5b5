package dev.lockstep.worker.coordinator;

import dev.lockstep.transport.Address;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Tells which timestamps a serving group may be computing again, after replicas other than its current ones have output them. */
final class ReplayTracker {
    /**
     * @param completedTimestamps that of each replica, or none unless all were running
     * @param replayEndTimestamp the newest timestamp when the group was last seen to change
     */
    private record Observation(long generation, Map<Address, Long> completedTimestamps, long replayEndTimestamp) {
        boolean isContinuedBy(long nextGeneration, Map<Address, Long> next) {
            return generation == nextGeneration
                    && !next.isEmpty()
                    && next.keySet().equals(completedTimestamps.keySet())
                    && next.entrySet().stream()
                            .allMatch(
                                    entry -> entry.getValue() >= completedTimestamps.getOrDefault(entry.getKey(), 0L));
        }
    }

    private final WorkerHealth health;
    private final LongSupplier latestTimestamp;
    private final Map<Integer, Observation> observationsByGroup = new HashMap<>();

    ReplayTracker(WorkerHealth health, LongSupplier latestTimestamp) {
        this.health = health;
        this.latestTimestamp = latestTimestamp;
    }

    /** Call it regularly while this node leads. */
    void observeGroups(Topology topology) {
        Layout serving = topology.serving();
        for (int group = 0; serving != null && group < serving.getGroupCount(); group++) {
            Map<Address, Long> completed =
                    topology.retiring() == null ? listCompletedTimestamps(serving, group) : Map.of();
            Observation last = observationsByGroup.get(group);
            long replayEndTimestamp = last != null && last.isContinuedBy(serving.generation(), completed)
                    ? last.replayEndTimestamp
                    : latestTimestamp.getAsLong();
            observationsByGroup.put(group, new Observation(serving.generation(), completed, replayEndTimestamp));
        }
    }

    void clearObservations() {
        observationsByGroup.clear();
    }

    boolean mayBeReplaying(int group, long timestamp) {
        Observation last = observationsByGroup.get(group);
        return last == null || timestamp <= last.replayEndTimestamp;
    }

    private Map<Address, Long> listCompletedTimestamps(Layout serving, int group) {
        Map<Address, Long> completed = new HashMap<>();
        for (Address worker : serving.getReplicas(group)) {
            ReplicaStatus replica = health.findRecentReplica(serving, worker);
            if (replica == null || replica.phase() != ReplicaStatus.Phase.RUNNING) {
                return Map.of();
            }
            completed.put(worker, replica.completedTimestamp());
        }
        return completed;
    }
}
