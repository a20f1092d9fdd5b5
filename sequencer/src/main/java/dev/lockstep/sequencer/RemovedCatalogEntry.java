package dev.lockstep.sequencer;

/** The last value of a relation's catalog entry, which the change at {@code timestamp} removed. */
public record RemovedCatalogEntry(long timestamp, byte[] value) {}
