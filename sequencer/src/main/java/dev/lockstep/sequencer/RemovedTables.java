package dev.lockstep.sequencer;

import java.util.List;

/**
 * The earlier definitions of dropped or altered tables and views, oldest first. Those dropped at or before {@code truncatedTimestamp} are no longer kept, and neither are
 * the views dropped before {@code firstViewTimestamp}.
 */
public record RemovedTables(
        long truncatedTimestamp,
        List<RemovedCatalogEntry> entries,
        long firstViewTimestamp,
        List<RemovedCatalogEntry> views) {}
