package dev.lockstep.sequencer;

/** The newest epoch and the newest timestamp that a node or a client has seen, each 0 if none. */
public record HistoryPosition(long epochId, long timestamp) {}
