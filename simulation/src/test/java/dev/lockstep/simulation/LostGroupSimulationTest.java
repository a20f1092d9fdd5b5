package dev.lockstep.simulation;

import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.engine.EngineWorkload;
import org.junit.jupiter.api.Test;

class LostGroupSimulationTest {
    @Test
    void keepsInvariantsAndRecoversWhenWholeGroupsAreLost() {
        Seeds.assertSeedsPass(4, simulation -> {
            EngineWorkload workload = new EngineWorkload(simulation, EnvironmentDecorator.NONE);
            workload.enableGroupLosses();
            return workload;
        });
    }
}
