package dev.lockstep.simulation;

import dev.lockstep.simulation.engine.ArchiveWorkload;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.StandbyWorkload;
import dev.lockstep.worker.StorageOptions;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ArchiveSimulationTest {
    @Test
    void restoresRandomTimestampAfterFaults() {
        Seeds.assertSeedsPass(6, simulation -> new ArchiveWorkload(simulation, createShape(simulation.getRandom())));
    }

    @ParameterizedTest
    @EnumSource
    void promotesStandbyAfterFaults(StandbyWorkload.Ending ending) {
        Seeds.assertSeedsPass(
                2, simulation -> new StandbyWorkload(simulation, createShape(simulation.getRandom()), ending));
    }

    @ParameterizedTest
    @EnumSource(names = {"SWITCHOVER", "FAILOVER"})
    void keepsNamedSnapshotsThroughPromotion(StandbyWorkload.Ending ending) {
        Seeds.assertSeedsPass(1, simulation -> {
            EngineShape shape = OffloadingSimulationTest.enableOffloading(
                    simulation, EngineShape.createRandom(simulation.getRandom()));
            return new StandbyWorkload(simulation, shape, ending).addSnapshots();
        });
    }

    private static EngineShape createShape(RandomGenerator random) {
        EngineShape shape = EngineShape.createRandom(random);
        return random.nextBoolean()
                ? shape
                : shape.withStorage(new StorageOptions(1L << random.nextInt(12), Long.MAX_VALUE));
    }
}
