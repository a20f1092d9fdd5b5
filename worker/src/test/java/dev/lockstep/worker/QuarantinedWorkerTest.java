package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only idle worker has been replaced as a straggler. */
class QuarantinedWorkerTest {
    @AutoClose
    private final TestCluster cluster = new TestCluster(4, 2);

    private final SimulatedNode straggler = cluster.getWorkers().getFirst();
    private final SimulatedNode peer = cluster.getWorkers().getLast();
    private final SimulatedNode spare = cluster.addWorker(TestCluster.WORKER.withSpare(true));

    @BeforeEach
    void replaceStraggler() {
        straggler.setComputeDelay(Duration.ofMillis(100));
        cluster.waitUntil(status -> status.findWorker(straggler.getAddress()).replicaGroup() == null);
        straggler.setComputeDelay(Duration.ZERO);
        cluster.runForSeconds(10);
        assertThat(cluster.getReplicas(0)).containsExactlyInAnyOrder(peer, spare);
    }

    @Test
    void replacesADeadReplica() {
        spare.kill();

        verifyStragglerServes();
    }

    @Test
    void restoresTheSecondReplicaAfterADrain() {
        cluster.waitFor(cluster.getClient().getWorkers().getCoordinator().setDraining(spare.getAddress(), true));
        cluster.waitForState(spare, State.DRAINED);

        verifyStragglerServes();
    }

    private void verifyStragglerServes() {
        cluster.runForSeconds(20);
        assertThat(cluster.getReplicas(0)).containsExactlyInAnyOrder(peer, straggler);
        cluster.waitForState(straggler, State.SERVING);
        cluster.verifyResults();
    }
}
