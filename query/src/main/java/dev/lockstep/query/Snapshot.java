package dev.lockstep.query;

import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.plan.catalog.Catalog;
import org.jspecify.annotations.Nullable;

/**
 * The timestamp of a read, and a catalog with every change that was committed at or before it.
 *
 * @param isAsOf whether the client chose the timestamp, so that a retry would read the same one
 * @param minSourceTimestamp the timestamp as of which the sources of the read must be current, or 0 without a freshness
 *     bound
 * @param stored set if the timestamp is that of a named snapshot, whose catalog this then has
 */
public record Snapshot(
        long timestamp,
        Catalog catalog,
        boolean isAsOf,
        long minSourceTimestamp,
        @Nullable StoredRelations stored) {
    /** The rows of a named snapshot. Thread-safe. */
    public interface StoredRelations {
        RowScan openScan(ReadRequest request);

        /** Returns the heap of the snapshot's catalog that a transaction must account for while it reads them. */
        long getCatalogHeapBytes();
    }

    public Snapshot(long timestamp, Catalog catalog, boolean isAsOf, long minSourceTimestamp) {
        this(timestamp, catalog, isAsOf, minSourceTimestamp, null);
    }

    public Snapshot(long timestamp, Catalog catalog, boolean isAsOf) {
        this(timestamp, catalog, isAsOf, 0);
    }

    public Snapshot(long timestamp, Catalog catalog) {
        this(timestamp, catalog, false);
    }

    /** See {@link StoredRelations#getCatalogHeapBytes}. Other snapshots share the gateway's catalogs. */
    long getStoredCatalogBytes() {
        return stored == null ? 0 : stored.getCatalogHeapBytes();
    }

    /** Returns whether the catalog may have relations that were dropped after the timestamp. */
    boolean hasRestoredRelations() {
        return stored != null || catalog.withoutRestoredTables() != catalog;
    }
}
