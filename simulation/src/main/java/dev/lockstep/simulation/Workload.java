package dev.lockstep.simulation;

import dev.lockstep.simulation.cluster.SimulatedCluster;
import java.util.function.BooleanSupplier;

/** The clients of a simulated cluster, together with the checks on what they observe. */
public interface Workload {
    SimulatedCluster getCluster();

    /** Returns a condition that holds once every client has made progress after this call. */
    BooleanSupplier expectProgress();

    /** Brings a healthy cluster into the state in which the first faults strike. */
    default void prepareFaults() {}

    /** Stops the clients on a healthy cluster, and runs the checks that need the complete history. */
    void checkHistory();
}
