package dev.lockstep.sequencer;

/** A committed entry, whose first transaction that is not skipped has {@code firstIndex} within {@code timestamp}. */
public record SequencedEntry(long timestamp, int firstIndex, InputEntry entry) {}
