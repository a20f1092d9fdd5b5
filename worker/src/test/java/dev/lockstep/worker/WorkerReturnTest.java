package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import org.junit.jupiter.api.Test;

/** Workers that return after they have been counted as dead. */
class WorkerReturnTest {
    @Test
    void keepsADrainedProcessDrainedButUsesItsSuccessor() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            SimulatedNode drained = cluster.getReplicas(0).getFirst();
            cluster.waitFor(cluster.getClient().getWorkers().getCoordinator().setDraining(drained.getAddress(), true));
            cluster.waitForState(drained, State.DRAINED);

            drained.pause();
            cluster.runForSeconds(15);
            drained.resume();
            cluster.runForSeconds(10);
            assertThat(cluster.getReplicas(0)).doesNotContain(drained);

            drained.kill();
            cluster.runForSeconds(15);
            drained.start();
            cluster.waitForState(drained, State.SERVING);
        }
    }

    @Test
    void spreadsAGroupOverZonesAgain() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            SimulatedNode remote = cluster.addWorker(TestCluster.WORKER, "other");
            cluster.waitForState(remote, State.SERVING);
            cluster.waitUntil(_ -> cluster.getReplicas(0).size() == 2);

            remote.pause();
            cluster.waitUntil(_ -> !cluster.getReplicas(0).contains(remote));
            remote.resume();
            cluster.runForSeconds(20);

            assertThat(cluster.getReplicas(0)).hasSize(2).contains(remote);
            cluster.verifyResults();
        }
    }
}
