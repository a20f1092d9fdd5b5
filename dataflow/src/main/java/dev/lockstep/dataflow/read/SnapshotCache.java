package dev.lockstep.dataflow.read;

import dev.lockstep.state.RowSnapshot;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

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
    private static final long MAX_EXHAUSTED_ENTRY_COUNT = 1 << 20;

    private final StateStore store;

    /** Least recently used first. */
    private final LinkedHashMap<Long, Lease> leaseByTimestamp = new LinkedHashMap<>(16, 0.75f, true);

    private static final class Lease {
        final StateStore.Pin pin;
        final Map<RowTable, RowSnapshot> snapshots = new HashMap<>();

        /** These are readings of {@link StateStore#getClockMillis}. */
        final long maxExpiryMillis;

        long expiryMillis;

        Lease(StateStore store, long timestamp) {
            pin = store.pin(timestamp);
            maxExpiryMillis = store.getClockMillis(timestamp) + MAX_PIN_AGE_MILLIS;
        }

        void close() {
            pin.close();
            snapshots.values().forEach(RowSnapshot::close);
        }
    }

    SnapshotCache(StateStore store) {
        this.store = store;
    }

    /** Returns the cached snapshot or a new one, which the caller must pass to {@link #renewLease} or {@link #releaseSnapshot}. */
    RowSnapshot openSnapshot(RowTable table, long timestamp) {
        RowSnapshot snapshot = findSnapshot(table, timestamp);
        return snapshot == null ? new RowSnapshot(store, table, timestamp) : snapshot;
    }

    /** Closes a snapshot, unless a lease holds it. */
    void releaseSnapshot(RowTable table, long timestamp, RowSnapshot snapshot) {
        if (findSnapshot(table, timestamp) != snapshot) {
            snapshot.close();
        }
    }

    /** Keeps a timestamp readable for a scan's next page. */
    void renewLease(long timestamp, Map<RowTable, RowSnapshot> snapshots) {
        Lease lease = leaseByTimestamp.computeIfAbsent(timestamp, _ -> new Lease(store, timestamp));
        lease.expiryMillis = Math.min(getNowMillis() + LEASE_MILLIS, lease.maxExpiryMillis);
        lease.snapshots.putAll(snapshots);
        while (leaseByTimestamp.size() > MAX_PIN_COUNT
                || (leaseByTimestamp.size() > 1 && countEntries() > getEntryLimit())) {
            leaseByTimestamp.pollFirstEntry().getValue().close();
        }
    }

    void expireLeases() {
        leaseByTimestamp.values().removeIf(lease -> {
            boolean isExpired = lease.expiryMillis < getNowMillis();
            if (isExpired) {
                lease.close();
            }
            return isExpired;
        });
    }

    private long getNowMillis() {
        return store.getClockMillis(store.getTimestamp());
    }

    private @Nullable RowSnapshot findSnapshot(RowTable table, long timestamp) {
        Lease lease = leaseByTimestamp.get(timestamp);
        return lease == null ? null : lease.snapshots.get(table);
    }

    /** The indexes count as state, so they must not take the room of writes. */
    private long getEntryLimit() {
        return store.getAllocator().getBudget().isExhausted() ? MAX_EXHAUSTED_ENTRY_COUNT : MAX_ENTRY_COUNT;
    }

    private long countEntries() {
        return leaseByTimestamp.values().stream()
                .flatMap(lease -> lease.snapshots.values().stream())
                .mapToLong(RowSnapshot::getEntryCount)
                .sum();
    }
}
