package dev.lockstep.query;

import dev.lockstep.plan.catalog.Catalog;

/**
 * The timestamp of a read, and a catalog with every change that was committed at or before it.
 *
 * @param isAsOf whether the client chose the timestamp, so that a retry would read the same one
 */
public record Snapshot(long timestamp, Catalog catalog, boolean isAsOf) {
    public Snapshot(long timestamp, Catalog catalog) {
        this(timestamp, catalog, false);
    }
}
