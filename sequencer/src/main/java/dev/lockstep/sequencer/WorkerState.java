package dev.lockstep.sequencer;

/**
 * The replicated register in which the coordinator keeps one pool's placement and checkpoints.
 *
 * @param version grows by one with each update; the value is empty before the first
 * @param replayFloorTimestamp the records after this timestamp and their input are retained; it never decreases. It is 0
 *     except in the default pool, because the other pools retain input by leases that can end.
 */
public record WorkerState(long version, byte[] value, long replayFloorTimestamp) {}
