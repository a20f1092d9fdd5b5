package dev.lockstep.sequencer;

/** A timestamp at or after everything committed before it was requested, and the catalog version at that timestamp. */
public record StrictTimestamp(long timestamp, long catalogVersion) {}
