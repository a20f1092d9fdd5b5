package dev.lockstep.sequencer;

/** The sequencers' decision on one {@link InputEntry}. */
public sealed interface EntryOutcome {
    /** Committed: the first transaction that is not skipped has {@code firstIndex} within {@code timestamp}. */
    record Accepted(long timestamp, int firstIndex) implements EntryOutcome {}

    /** Nothing was applied, because the first transaction that is not skipped is not {@code lastSequence + 1}. */
    record Mismatch(long lastSequence) implements EntryOutcome {}

    /** Nothing was applied, because a chunk is behind the garbage fence. The transactions may be written again. */
    record Expired() implements EntryOutcome {}

    /** Nothing was applied, because the entry must be validated against at least catalog {@code requiredVersion}. */
    record StaleCatalog(long requiredVersion) implements EntryOutcome {}
}
