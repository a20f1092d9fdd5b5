package dev.lockstep.simulation;

import dev.lockstep.simulation.engine.ArchiveWorkload;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.worker.StorageOptions;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ArchiveSimulationTest {
    @Test
    void restoresRandomTimestampAfterFaults() {
        Seeds.assertSeedsPass(6, simulation -> new ArchiveWorkload(simulation, createShape(simulation.getRandom())));
    }

    private static EngineShape createShape(RandomGenerator random) {
        EngineShape shape = EngineShape.createRandom(random);
        return random.nextBoolean()
                ? shape
                : shape.withStorage(new StorageOptions(1L << random.nextInt(12), Long.MAX_VALUE));
    }
}
