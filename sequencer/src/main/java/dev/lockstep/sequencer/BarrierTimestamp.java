package dev.lockstep.sequencer;

/** The last timestamp before a catalog version that is a barrier, which all pools compute; or, unless {@code isExact}, a later one. */
public record BarrierTimestamp(long timestamp, boolean isExact) {}
