package dev.lockstep.worker.coordinator;

import dev.lockstep.state.StateStore;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.topology.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The oldest timestamp that each gateway keeps readable, as for a read-only block. Every request for the topology repeats it. */
final class HeldTimestamps {
    /** The duration of a shard's lease, so that a rescaling tolerates the same pause of a gateway. */
    private static final long REPORT_VALIDITY_MILLIS = 30_000;
    /** A gateway leases a held timestamp within this time, so a younger one needs no lease yet. */
    private static final long MAX_UNLEASED_AGE_MILLIS = StateStore.HISTORY_MILLIS - 20_000;

    /** A timestamp is held for no longer than this. */
    static final long MAX_WAIT_MILLIS = 600_000;

    private record Report(long timestamp, long expiryMillis) {}

    private final Clock clock;
    private final Map<Address, Report> reports = new HashMap<>();

    /** Since when each replaced worker has stayed in its group. */
    private final Map<Address, Long> waitStartMillis = new HashMap<>();

    HeldTimestamps(Clock clock) {
        this.clock = clock;
    }

    /** @param timestamp 0 if the gateway holds none */
    void addReport(Address gateway, long timestamp) {
        if (timestamp == 0) {
            reports.remove(gateway);
        } else {
            reports.put(gateway, new Report(timestamp, clock.getMonotonicMillis() + REPORT_VALIDITY_MILLIS));
        }
    }

    /** Returns {@code repaired} with a replaced replica of {@code serving} in each group that could otherwise not read the held timestamps. */
    Layout keepRetainingReplicas(Layout serving, Layout repaired, WorkerHealth health) {
        Predicate<Address> isRetaining = worker -> {
            ReplicaStatus replica = health.findReplica(serving, worker);
            return replica != null
                    && replica.phase() == ReplicaStatus.Phase.RUNNING
                    && !health.isStraggler(worker)
                    && areRetainedBy(replica);
        };
        List<List<Address>> groups = new ArrayList<>(repaired.groups());
        Set<Address> keptWorkers = new HashSet<>();
        long nowMillis = clock.getMonotonicMillis();
        for (int index = 0; index < groups.size(); index++) {
            List<Address> group = groups.get(index);
            Address leaving = serving.getReplicas(index).stream()
                    .filter(worker -> !group.contains(worker) && repaired.findGroup(worker) < 0)
                    .filter(isRetaining.or(worker -> health.findWorker(worker) == null && !health.isDead(worker)))
                    .findFirst()
                    .orElse(null);
            // Until the failure timeout has passed, the gateways may have reported only to an earlier leader.
            if (leaving == null
                    || (health.hasObservedFailureTimeout() && group.stream().anyMatch(isRetaining))) {
                continue;
            }
            keptWorkers.add(leaving);
            if (nowMillis - waitStartMillis.computeIfAbsent(leaving, _ -> nowMillis) < MAX_WAIT_MILLIS) {
                groups.set(
                        index, Stream.concat(group.stream(), Stream.of(leaving)).toList());
            }
        }
        waitStartMillis.keySet().retainAll(keptWorkers);
        return repaired.withGroups(groups);
    }

    /** Returns whether the last {@link #keepRetainingReplicas} has kept a replica. */
    boolean isKeepingReplica() {
        return !waitStartMillis.isEmpty();
    }

    /** Returns whether {@code replica} has all held timestamps in its undo logs, and will keep them. */
    boolean areRetainedBy(ReplicaStatus replica) {
        long oldestTimestamp = Math.min(
                replica.pinnedTimestamp(),
                replica.completedTimestamp() - Math.min(replica.readableWindowMillis(), MAX_UNLEASED_AGE_MILLIS));
        reports.values().removeIf(report -> report.expiryMillis < clock.getMonotonicMillis());
        return reports.values().stream().allMatch(report -> report.timestamp >= oldestTimestamp);
    }
}
