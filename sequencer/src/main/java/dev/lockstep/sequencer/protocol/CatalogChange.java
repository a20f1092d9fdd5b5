package dev.lockstep.sequencer.protocol;

/** A compare-and-set of the catalog. The random {@code requestId} lets a retry recognize its own earlier success. */
public record CatalogChange(long requestId, long expectedVersion, byte[] bytes, boolean invalidatesInput) {}
