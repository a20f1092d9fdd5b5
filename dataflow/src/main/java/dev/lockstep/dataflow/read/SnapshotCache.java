package dev.lockstep.dataflow.read;

import dev.lockstep.state.RowSnapshot;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What scans in progress hold on a shard: a pin on their timestamp, and for each table an index of the undo entries
 * since. Scans of one timestamp share both. Scans never say that they are over, so everything is leased and bounded. A
 * scan that loses its lease goes on for as long as its timestamp is within the store's history.
 */
final class SnapshotCache {
    private static final long LEASE_MILLIS = 30_000;
    private static final long MAX_PIN_AGE_MILLIS = 600_000;
    private static final int MAX_PIN_COUNT = 256;
    private static final long MAX_ENTRY_COUNT = 32 << 20;

    private final StateStore store;

    /** Least recently used first. */
    private final LinkedHashMap<Long, Lease> leaseByTimestamp = new LinkedHashMap<>(16, 0.75f, true);

    private static final class Lease {
        final StateStore.Pin pin;
        final Map<RowTable, RowSnapshot> snapshots = new HashMap<>();
        long expiryTimestamp;

        Lease(StateStore.Pin pin) {
            this.pin = pin;
        }
    }

    SnapshotCache(StateStore store) {
        this.store = store;
    }

    /** Returns the cached snapshot, or a new one that {@link #renewLease} can cache. */
    RowSnapshot openSnapshot(RowTable table, long timestamp) {
        Lease lease = leaseByTimestamp.get(timestamp);
        RowSnapshot snapshot = lease == null ? null : lease.snapshots.get(table);
        return snapshot == null ? new RowSnapshot(store, table, timestamp) : snapshot;
    }

    /** Keeps a timestamp readable for a scan's next page. */
    void renewLease(long timestamp, Map<RowTable, RowSnapshot> snapshots) {
        Lease lease = leaseByTimestamp.computeIfAbsent(timestamp, _ -> new Lease(store.pin(timestamp)));
        lease.expiryTimestamp = Math.min(store.getTimestamp() + LEASE_MILLIS, timestamp + MAX_PIN_AGE_MILLIS);
        lease.snapshots.putAll(snapshots);
        while (leaseByTimestamp.size() > MAX_PIN_COUNT
                || (leaseByTimestamp.size() > 1 && countEntries() > MAX_ENTRY_COUNT)) {
            leaseByTimestamp.pollFirstEntry().getValue().pin.close();
        }
    }

    void expireLeases() {
        leaseByTimestamp.values().removeIf(lease -> {
            boolean isExpired = lease.expiryTimestamp < store.getTimestamp();
            if (isExpired) {
                lease.pin.close();
            }
            return isExpired;
        });
    }

    private long countEntries() {
        return leaseByTimestamp.values().stream()
                .flatMap(lease -> lease.snapshots.values().stream())
                .mapToLong(RowSnapshot::getEntryCount)
                .sum();
    }
}
