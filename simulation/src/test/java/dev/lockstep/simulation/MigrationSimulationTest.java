package dev.lockstep.simulation;

import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.engine.EngineWorkload;
import org.junit.jupiter.api.Test;

class MigrationSimulationTest {
    @Test
    void keepsInvariantsWhileColumnsAndViewsChange() {
        Seeds.assertSeedsPass(3, simulation -> {
            EngineWorkload workload = new EngineWorkload(simulation, EnvironmentDecorator.NONE);
            workload.startMigrations();
            return workload;
        });
    }

    @Test
    void keepsInvariantsWhileDdlOvertakesBackfills() {
        Seeds.assertSeedsPass(3, simulation -> {
            EngineWorkload workload = new EngineWorkload(simulation, EnvironmentDecorator.NONE);
            workload.startUnrelatedChanges();
            return workload;
        });
    }
}
