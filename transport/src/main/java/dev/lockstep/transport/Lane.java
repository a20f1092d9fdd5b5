package dev.lockstep.transport;

/** A traffic class. Each lane to a peer has its own queue and connection, so bulk data never delays live data. */
public enum Lane {
    /** Latency-critical traffic: input, consensus, exchanges and outputs. */
    LIVE,
    /** Throughput traffic: checkpoints, repair, history and snapshots. */
    BULK
}
