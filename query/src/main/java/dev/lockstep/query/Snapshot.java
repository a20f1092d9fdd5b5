package dev.lockstep.query;

import dev.lockstep.plan.catalog.Catalog;

/**
 * The timestamp of a read, and a catalog with every change that was committed at or before it.
 *
 * @param isAsOf whether the client chose the timestamp, so that a retry would read the same one
 * @param minSourceTimestamp the timestamp as of which the sources of the read must be current, or 0 without a freshness
 *     bound
 */
public record Snapshot(long timestamp, Catalog catalog, boolean isAsOf, long minSourceTimestamp) {
    public Snapshot(long timestamp, Catalog catalog, boolean isAsOf) {
        this(timestamp, catalog, isAsOf, 0);
    }

    public Snapshot(long timestamp, Catalog catalog) {
        this(timestamp, catalog, false);
    }

    /** Returns whether the catalog has relations that were dropped after the timestamp. */
    boolean hasRestoredRelations() {
        return catalog.withoutRestoredTables() != catalog;
    }
}
