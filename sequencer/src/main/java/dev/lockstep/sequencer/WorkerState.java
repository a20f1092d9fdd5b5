package dev.lockstep.sequencer;

/**
 * The replicated register in which the workers' coordinator keeps placement and checkpoints.
 *
 * @param version starts at 0, with an empty value, and grows by one with each update
 * @param replayFloorTimestamp the records after this timestamp and their input are retained; it never decreases
 */
public record WorkerState(long version, byte[] value, long replayFloorTimestamp) {}
