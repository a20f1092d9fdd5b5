package dev.lockstep.connectors;

import java.util.HashMap;
import java.util.Map;

/**
 * Decides which leases this gateway may claim: those that have not been renewed for {@link #LEASE_MILLIS}, both in timestamps and on
 * the local monotonic clock. Timestamps run far faster than that clock while they catch up after an outage, and stand still in one.
 */
final class LeaseExpiry {
    static final long LEASE_MILLIS = 4000;

    /** A heartbeat, and the local time at which it was first read. */
    private record Observation(long heartbeatTimestamp, long firstReadMillis) {}

    private final Map<Integer, Observation> observationsById = new HashMap<>();
    private long timestamp;
    private long readMillis;

    /** Notes {@code leases}, which were read at {@code nowMillis} of the monotonic clock. */
    void observeLeases(StatusTable.Leases leases, long nowMillis) {
        timestamp = leases.timestamp();
        readMillis = nowMillis;
        observationsById.keySet().retainAll(leases.byConnectorId().keySet());
        leases.byConnectorId()
                .forEach((id, lease) -> observationsById.merge(
                        id,
                        new Observation(lease.heartbeatTimestamp(), nowMillis),
                        (known, read) -> known.heartbeatTimestamp == read.heartbeatTimestamp ? known : read));
    }

    /** Returns whether the connector's lease was absent or expired at the last observation. */
    boolean isExpired(int connectorId) {
        Observation observation = observationsById.get(connectorId);
        return observation == null
                || (timestamp - observation.heartbeatTimestamp > LEASE_MILLIS
                        && readMillis - observation.firstReadMillis > LEASE_MILLIS);
    }
}
