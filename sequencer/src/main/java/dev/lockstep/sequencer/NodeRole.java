package dev.lockstep.sequencer;

/** The job of one process in a cluster. */
public enum NodeRole {
    SEQUENCER,
    LOG,
    WORKER,
    GATEWAY
}
