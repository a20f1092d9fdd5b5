package dev.lockstep.sequencer;

import java.util.List;

/** Dropped tables, oldest first. Those dropped at or before {@code truncatedTimestamp} are no longer kept. */
public record RemovedTables(long truncatedTimestamp, List<RemovedCatalogEntry> entries) {}
