package dev.lockstep.simulation;

import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.HistoryWorkload;
import dev.lockstep.transport.simulation.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistorySimulationTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsSnapshotsAndOldTimestampsAfterFaults(boolean hasPools) {
        Seeds.assertSeedsPass(3, simulation -> createWorkload(simulation, hasPools));
    }

    /** With this seed, another view backfills at the timestamp, and the move's catalog version is no longer retained. */
    @Test
    void readsMovedViewAtTimestampOfBackfill() {
        Seeds.assertSeedsPass(20, 1, simulation -> createWorkload(simulation, true));
    }

    private static HistoryWorkload createWorkload(Simulation simulation, boolean hasPools) {
        return new HistoryWorkload(
                simulation,
                OffloadingSimulationTest.enableOffloading(simulation, EngineShape.createRandom(simulation.getRandom())),
                hasPools);
    }
}
