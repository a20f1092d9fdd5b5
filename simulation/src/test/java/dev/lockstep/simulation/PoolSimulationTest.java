package dev.lockstep.simulation;

import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.PoolWorkload;
import org.junit.jupiter.api.Test;

class PoolSimulationTest {
    @Test
    void keepsInvariantsAcrossLaggingPools() {
        Seeds.assertSeedsPass(
                4,
                simulation -> new PoolWorkload(
                        simulation, EngineShape.createRandom(simulation.getRandom()), PoolWorkload.Operations.NONE));
    }

    @Test
    void keepsCursorsWhileViewsMove() {
        Seeds.assertSeedsPass(
                4,
                simulation -> new PoolWorkload(
                        simulation,
                        EngineShape.createRandom(simulation.getRandom()),
                        PoolWorkload.Operations.MOVING_VIEWS));
    }

    @Test
    void keepsCursorsWhileViewsAreReplaced() {
        Seeds.assertSeedsPass(
                2,
                simulation -> new PoolWorkload(
                        simulation,
                        EngineShape.createRandom(simulation.getRandom()),
                        PoolWorkload.Operations.REPLACING_VIEWS));
    }

    /** The new state shares runs with the default pool's checkpoint, which is deleted later. */
    @Test
    void rebuildsPoolWhoseInputHasExpired() {
        Seeds.assertSeedsPass(
                2,
                simulation -> new PoolWorkload(
                        simulation,
                        OffloadingSimulationTest.enableOffloading(
                                simulation, EngineShape.createWithShortRetention(simulation.getRandom())),
                        PoolWorkload.Operations.REBUILDING_A_POOL));
    }
}
