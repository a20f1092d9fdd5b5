package dev.lockstep.query;

import dev.lockstep.sql.system.LiveTables;
import dev.lockstep.sql.system.PoolStatus;
import dev.lockstep.sql.system.SnapshotStatus;
import java.util.List;

/** Fetches the rows of the live system tables on behalf of a session's statement. */
record LiveTableSource(Backend backend, Waiter waiter) implements LiveTables.Source {
    @Override
    public List<PoolStatus> fetchPools() {
        return waiter.await(backend.fetchPools());
    }

    @Override
    public List<SnapshotStatus> fetchSnapshots() {
        return backend.findSnapshotService()
                .map(SnapshotService::listSnapshots)
                .map(waiter::await)
                .orElse(List.of());
    }
}
