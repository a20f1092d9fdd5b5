package dev.lockstep.simulation.engine;

import dev.lockstep.simulation.Workload;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.transport.simulation.Simulation;
import java.util.function.BooleanSupplier;

/** The {@link EngineWorkload} with its views spread over three pools. */
public final class PoolWorkload implements Workload {
    /** What happens to the pools besides the faults and their pauses. */
    public enum Operations {
        NONE,
        MOVING_VIEWS,
        REPLACING_VIEWS,
        REBUILDING_A_POOL
    }

    private final EngineWorkload workload;
    private final PoolOperator pools;
    private final Operations operations;

    public PoolWorkload(Simulation simulation, EngineShape shape, Operations operations) {
        this.workload = new EngineWorkload(simulation, EnvironmentDecorator.NONE, shape);
        this.pools = workload.addPools();
        this.operations = operations;
        if (operations == Operations.REPLACING_VIEWS) {
            workload.startMigrations();
        }
    }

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
        if (operations == Operations.REBUILDING_A_POOL) {
            pools.rebuildPool();
        }
        pools.startOperations(operations == Operations.MOVING_VIEWS);
        workload.prepareFaults();
    }

    @Override
    public void checkHistory() {
        pools.stopOperations();
        workload.checkHistory();
        pools.waitUntilSettled();
    }
}
