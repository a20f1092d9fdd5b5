package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.engine.EngineWorkload;
import dev.lockstep.transport.simulation.Simulation;
import org.junit.jupiter.api.Test;

class EngineSimulationTest {
    @Test
    void keepsInvariantsAndRecoversUnderRandomFaults() {
        Seeds.assertSeedsPass(24, EngineSimulationTest::createWorkload);
    }

    @Test
    void repeatsExactlyForOneSeed() {
        assertThat(Scenario.runSeed(7, EngineSimulationTest::createWorkload))
                .isEqualTo(Scenario.runSeed(7, EngineSimulationTest::createWorkload));
    }

    private static Workload createWorkload(Simulation simulation) {
        return new EngineWorkload(simulation, EnvironmentDecorator.NONE);
    }
}
