package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A worker straggles while the cluster grows from two workers to four, and one of the new workers replaces it. */
class QuarantineDuringGrowthTest {
    @AutoClose
    private final TestCluster cluster = new TestCluster(4, 2);

    @Test
    void growsOntoAWorkerThatHasRecovered() {
        SimulatedNode straggler = cluster.getWorkers().getFirst();
        straggler.setComputeDelay(Duration.ofMillis(100));
        cluster.waitForState(straggler, State.STRAGGLING);
        cluster.addWorker(TestCluster.WORKER);
        cluster.addWorker(TestCluster.WORKER);
        cluster.waitUntil(status -> status.findWorker(straggler.getAddress()).replicaGroup() == null);

        straggler.setComputeDelay(Duration.ZERO);
        cluster.getClient().stopTraffic();
        cluster.runForSeconds(60);

        assertThat(cluster.getStatus().groupCount())
                .as(
                        "the group count a minute after the worker has recovered, with state=%s",
                        cluster.getStatus().findWorker(straggler.getAddress()).state())
                .isEqualTo(2);
    }
}
