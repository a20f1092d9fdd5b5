package dev.lockstep.simulation;

import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.EngineWorkload;
import org.junit.jupiter.api.Test;

class MultiHopSimulationTest {
    @Test
    void keepsInvariantsAndRecoversUnderRandomFaults() {
        Seeds.assertSeedsPass(
                2,
                simulation -> new EngineWorkload(
                        simulation, EnvironmentDecorator.NONE, EngineShape.createMultiHop(simulation.getRandom())));
    }

    @Test
    void keepsInvariantsAndRecoversJustBelowTheSizeOfASecondHop() {
        Seeds.assertSeedsPass(
                2,
                simulation -> new EngineWorkload(
                        simulation,
                        EnvironmentDecorator.NONE,
                        EngineShape.createLargeSingleHop(simulation.getRandom())));
    }
}
