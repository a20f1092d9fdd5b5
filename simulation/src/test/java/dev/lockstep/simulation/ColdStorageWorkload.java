package dev.lockstep.simulation;

import dev.lockstep.simulation.cluster.SimulatedArchiveStore;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.fault.ArchiveFaults;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Adds the faults of cold storage to the first episode of a workload, and checks that blobs move there. */
record ColdStorageWorkload(Workload workload, SimulatedArchiveStore store, ArchiveFaults faults) implements Workload {
    @Override
    public SimulatedCluster getCluster() {
        return workload.getCluster();
    }

    @Override
    public BooleanSupplier expectProgress() {
        return workload.expectProgress();
    }

    @Override
    public void prepareFaults() {
        Simulation simulation = getCluster().getSimulation();
        Scenario.waitUntil(
                simulation,
                Invariant.BOUNDED_STORAGE,
                "a blob in cold storage",
                () -> store.getObjects().keySet().stream().anyMatch(name -> !name.contains("/claims/")));
        workload.prepareFaults();
        faults.injectFaults();
        simulation.schedule(Duration.ofSeconds(5), faults::endFaults);
    }

    @Override
    public void checkHistory() {
        workload.checkHistory();
    }
}
