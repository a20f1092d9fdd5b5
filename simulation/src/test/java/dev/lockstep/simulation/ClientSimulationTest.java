package dev.lockstep.simulation;

import dev.lockstep.simulation.client.ClientWorkload;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import org.junit.jupiter.api.Test;

class ClientSimulationTest {
    @Test
    void appliesPrefixesAndRepliesTruthfullyUnderRandomFaults() {
        Seeds.assertSeedsPass(4, simulation -> new ClientWorkload(simulation, EnvironmentDecorator.NONE));
    }

    @Test
    void repliesTruthfullyAfterTheOriginalRepliesHaveExpired() {
        Seeds.assertSeedsPass(2, simulation -> new ClientWorkload(simulation, EnvironmentDecorator.NONE, true));
    }
}
