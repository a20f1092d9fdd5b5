package dev.lockstep.simulation;

import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.EngineWorkload;
import dev.lockstep.transport.simulation.Simulation;
import org.junit.jupiter.api.Test;

class RescalingSimulationTest {
    @Test
    void keepsInvariantsAndRecoversWhenFaultsStrikeTheLayoutSwitch() {
        Seeds.assertSeedsPass(2, RescalingSimulationTest::createWorkload);
    }

    /** This seed drains a large cluster under low limits, while a view that exceeds them is refreshed. */
    @Test
    void finishesADrainUnderLowLimits() {
        Seeds.assertSeedsPass(293, 1, RescalingSimulationTest::createWorkload);
    }

    private static Workload createWorkload(Simulation simulation) {
        EngineShape shape = EngineShape.createRandom(simulation.getRandom())
                .withResizing(EngineShape.Resizing.SWITCHING_LAYOUTS_AT_FIRST_FAULTS);
        return new EngineWorkload(simulation, EnvironmentDecorator.NONE, shape);
    }
}
