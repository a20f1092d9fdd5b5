package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.inputlog.InputLogWorkload;
import dev.lockstep.transport.simulation.Simulation;
import org.junit.jupiter.api.Test;

class InputLogSimulationTest {
    @Test
    void keepsInvariantsAndRecoversUnderRandomFaults() {
        Seeds.assertSeedsPass(60, InputLogSimulationTest::createWorkload);
    }

    @Test
    void repeatsExactlyForOneSeed() {
        assertThat(Scenario.runSeed(7, InputLogSimulationTest::createWorkload))
                .isEqualTo(Scenario.runSeed(7, InputLogSimulationTest::createWorkload));
    }

    private static Workload createWorkload(Simulation simulation) {
        return new InputLogWorkload(simulation, EnvironmentDecorator.NONE);
    }
}
