package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command arrives in every tick of the coordinator, as with many sinks or drains. */
class FrequentCommandsTest {
    /** With {@code timestampIncrement} 0, only the first command changes the topology. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void takesCheckpointsAndReplacesWorkers(long timestampIncrement) {
        try (TestCluster cluster = new TestCluster(1, 4)) {
            CoordinatorClient coordinator = cluster.getClient().getWorkers().getCoordinator();
            SimulatedNode spare = cluster.addWorker(TestCluster.WORKER.withSpare(true));
            long checkpointTimestamp = cluster.getStatus().checkpointTimestamp();
            cluster.getReplicas(1).getFirst().kill();

            List<CompletableFuture<?>> results = new ArrayList<>();
            for (int index = 0; index < 2_000; index++) {
                results.add(coordinator.holdHistory("sink", Set.of(), index * timestampIncrement));
                cluster.runFor(Duration.ofMillis(20));
            }

            assertThat(cluster.getStatus()).satisfies(status -> {
                assertThat(status.checkpointTimestamp()).isGreaterThan(checkpointTimestamp);
                assertThat(status.findWorker(spare.getAddress()).state()).isEqualTo(State.SERVING);
            });
            results.forEach(cluster::waitFor);
            cluster.verifyResults();
        }
    }
}
