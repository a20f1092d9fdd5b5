package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.simulation.SimulatedNetwork;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import java.util.Comparator;
import org.junit.jupiter.api.Test;

/** Runs enough workers for the grid and the trees. Set {@code -Dlockstep.workerCount=1000} for the full size. */
class LargeClusterTest {
    private static final int WORKER_COUNT = Integer.getInteger("lockstep.workerCount", 60);

    @Test
    void masksFaultsWithFewPeersPerWorker() {
        try (TestCluster cluster = new TestCluster(1, WORKER_COUNT)) {
            SimulatedNetwork network = cluster.simulation.getNetwork();
            network.resetTraffic();
            cluster.runForSeconds(1);
            SimulatedNetwork.Traffic busiest = cluster.getWorkers().stream()
                    .map(node -> network.getTraffic(node.getAddress()))
                    .max(Comparator.comparingInt(SimulatedNetwork.Traffic::peerCount))
                    .orElseThrow();
            System.out.printf("workerCount=%d: the busiest worker has %s in 1 s%n", WORKER_COUNT, busiest);
            assertThat(busiest.peerCount()).isLessThan(Math.min(WORKER_COUNT, 120));

            SimulatedNode root = cluster.getReplicas(0).getFirst();
            SimulatedNode leaf = cluster.getReplicas(WORKER_COUNT / 2 - 1).getLast();
            root.pause();
            leaf.kill();
            cluster.runForSeconds(3);
            root.resume();
            leaf.start();
            cluster.waitForState(leaf, State.SERVING);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(250);
            cluster.verifyResults();
        }
    }
}
