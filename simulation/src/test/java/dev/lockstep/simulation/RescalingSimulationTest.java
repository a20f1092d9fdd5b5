package dev.lockstep.simulation;

import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.EngineWorkload;
import org.junit.jupiter.api.Test;

class RescalingSimulationTest {
    @Test
    void keepsInvariantsAndRecoversWhenFaultsStrikeTheLayoutSwitch() {
        Seeds.assertSeedsPass(2, simulation -> {
            EngineShape shape = EngineShape.createRandom(simulation.getRandom())
                    .withResizing(EngineShape.Resizing.SWITCHING_LAYOUTS_AT_FIRST_FAULTS);
            return new EngineWorkload(simulation, EnvironmentDecorator.NONE, shape);
        });
    }
}
