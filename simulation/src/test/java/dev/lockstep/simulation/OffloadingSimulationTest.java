package dev.lockstep.simulation;

import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.EngineWorkload;
import dev.lockstep.worker.StorageOptions;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class OffloadingSimulationTest {
    @Test
    void keepsInvariantsAndRecoversWhenAllHistoryIsReadFromCheckpoints() {
        Seeds.assertSeedsPass(3, simulation -> {
            RandomGenerator random = simulation.getRandom();
            StorageOptions storage = new StorageOptions(
                    1L << random.nextInt(12), random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(20_000));
            simulation.allowBlockingTasks();
            return new EngineWorkload(
                    simulation,
                    EnvironmentDecorator.NONE,
                    EngineShape.createRandom(random).withStorage(storage));
        });
    }
}
