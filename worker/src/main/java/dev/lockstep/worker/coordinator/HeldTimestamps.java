package dev.lockstep.worker.coordinator;

import dev.lockstep.state.StateStore;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.status.ReplicaStatus;
import java.util.HashMap;
import java.util.Map;

/** The oldest timestamp that each gateway keeps readable, as for a read-only block. Every request for the topology repeats it. */
final class HeldTimestamps {
    /** The duration of a shard's lease, so that a rescaling tolerates the same pause of a gateway. */
    private static final long REPORT_VALIDITY_MILLIS = 30_000;
    /** A gateway leases a held timestamp within this time, so a younger one needs no lease yet. */
    private static final long MAX_UNLEASED_AGE_MILLIS = StateStore.HISTORY_MILLIS - 20_000;

    private record Report(long timestamp, long expiryMillis) {}

    private final Clock clock;
    private final Map<Address, Report> reports = new HashMap<>();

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

    /** Returns whether {@code replica} has all held timestamps in its undo logs, and will keep them. */
    boolean areRetainedBy(ReplicaStatus replica) {
        long oldestTimestamp = Math.min(
                replica.pinnedTimestamp(),
                replica.completedTimestamp() - Math.min(replica.readableWindowMillis(), MAX_UNLEASED_AGE_MILLIS));
        reports.values().removeIf(report -> report.expiryMillis < clock.getMonotonicMillis());
        return reports.values().stream().allMatch(report -> report.timestamp >= oldestTimestamp);
    }
}
