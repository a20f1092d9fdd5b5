package dev.lockstep.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sequencer.WorkerState;
import dev.lockstep.worker.coordinator.StoredTopology;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PoolHistoryTest {
    @Test
    void skipsGenerationsOfOtherPools() {
        Map<String, WorkerState> states = Map.of("risk", createState("risk", 7), "audit", createState("audit", 8));

        assertThat(PoolHistory.findUnusedGeneration(states, 6)).isEqualTo(6);
        assertThat(PoolHistory.findUnusedGeneration(states, 7)).isEqualTo(9);
    }

    private static WorkerState createState(String pool, long generation) {
        Topology topology =
                Topology.createEmpty(pool, generation).withLayouts(new Layout(generation, 1, List.of()), null, null);
        return new WorkerState(generation, StoredTopology.encode(topology, List.of(Checkpoint.INITIAL), null), 0);
    }
}
