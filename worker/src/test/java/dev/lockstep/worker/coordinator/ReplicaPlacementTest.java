package dev.lockstep.worker.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Pools;
import dev.lockstep.transport.Address;
import dev.lockstep.worker.status.MemoryStatus;
import dev.lockstep.worker.status.WorkerStatus;
import dev.lockstep.worker.topology.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaPlacementTest {
    @Test
    void separatesReplicasByZoneAndLeavesSpares() {
        List<WorkerStatus> workers = new ArrayList<>(List.of(createWorker("a", "spare", 1, true)));
        for (String zone : List.of("a", "b", "c")) {
            IntStream.range(0, 4).forEach(port -> workers.add(createWorker(zone, zone + port / 2, port, false)));
        }
        Layout layout = ReplicaPlacement.createLayout(1, workers, 6, 2);
        assertThat(layout.getWorkers())
                .doesNotHaveDuplicates()
                .noneMatch(worker -> worker.host().equals("spare"));
        assertThat(layout.groups())
                .allMatch(group -> group.size() == 2
                        && group.getFirst().host().charAt(0)
                                != group.getLast().host().charAt(0));
    }

    @Test
    void choosesSuccessorOnAnotherMachineAndZone() {
        WorkerStatus expected = createWorker("b", "b1", 1, true);
        List<WorkerStatus> candidates =
                List.of(createWorker("a", "a1", 2, false), createWorker("a", "a2", 1, false), expected);
        assertThat(ReplicaPlacement.chooseReplica(candidates, List.of(createWorker("a", "a1", 1, false))))
                .isEqualTo(expected);
    }

    private static WorkerStatus createWorker(String zone, String machine, int port, boolean isSpare) {
        return new WorkerStatus(
                new Address(machine, port),
                Pools.DEFAULT,
                zone,
                machine,
                1,
                isSpare,
                false,
                MemoryStatus.UNKNOWN,
                List.of());
    }
}
