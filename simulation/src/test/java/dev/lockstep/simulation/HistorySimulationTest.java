package dev.lockstep.simulation;

import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.HistoryWorkload;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistorySimulationTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsSnapshotsAndOldTimestampsAfterFaults(boolean hasPools) {
        Seeds.assertSeedsPass(
                1,
                simulation -> new HistoryWorkload(
                        simulation,
                        OffloadingSimulationTest.enableOffloading(
                                simulation, EngineShape.createRandom(simulation.getRandom())),
                        hasPools));
    }
}
