package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stalls are measured in simulated time. */
class RescalingTest {
    private static final long MAX_STALL_MILLIS = 1_000;

    @Test
    void growsAndShrinksUnderLoad() {
        try (TestCluster cluster = new TestCluster(1, 4)) {
            List<SimulatedNode> added = Stream.generate(() -> cluster.addWorker(TestCluster.WORKER))
                    .limit(6)
                    .toList();
            cluster.waitUntil(status -> status.groupCount() == 5);
            cluster.runForSeconds(15);
            for (SimulatedNode node : added.subList(0, 4)) {
                cluster.waitFor(
                        cluster.getClient().getWorkers().getCoordinator().setDraining(node.getAddress(), true));
            }
            for (SimulatedNode node : added.subList(0, 4)) {
                cluster.waitForState(node, State.DRAINED);
                node.kill();
            }
            cluster.runForSeconds(15);
            assertThat(cluster.getStatus().groupCount()).isEqualTo(3);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(MAX_STALL_MILLIS);
            cluster.verifyResults();
        }
    }

    @Test
    void issuesTimestampsAfterSwitchToLayoutThatOvertookTheServingOne() {
        try (TestCluster cluster =
                new TestCluster(4, 2, TestCluster.WORKER, TestCluster.COORDINATOR.withReplicaCount(1))) {
            cluster.getClient().stopTraffic();
            SimulatedNode drained = cluster.getWorkers().getFirst();
            SimulatedNode remaining = cluster.getWorkers().getLast();
            cluster.waitFor(cluster.getClient().getWorkers().getCoordinator().setDraining(drained.getAddress(), true));
            cluster.simulation.runUntil(() -> cluster.getGenerations(remaining).size() == 2, TestCluster.TIMEOUT);
            drained.setComputeDelay(Duration.ofSeconds(30));
            cluster.waitUntil(status -> status.groupCount() == 1);
            cluster.runForSeconds(1);
            long switchTimestamp = cluster.getClient().getPublishedTimestamp();

            cluster.runForSeconds(2);

            assertThat(cluster.getClient().getPublishedTimestamp()).isGreaterThan(switchTimestamp + 1_000);
            cluster.verifyResults();
        }
    }

    @Test
    void drainsOntoSpare() {
        try (TestCluster cluster = new TestCluster(2, 4)) {
            SimulatedNode spare = cluster.addWorker(TestCluster.WORKER.withSpare(true));
            SimulatedNode drained = cluster.getReplicas(0).getFirst();
            cluster.waitForState(spare, State.SPARE);
            cluster.waitFor(cluster.getClient().getWorkers().getCoordinator().setDraining(drained.getAddress(), true));
            cluster.waitForState(drained, State.DRAINED);
            assertThat(cluster.getReplicas(0)).hasSize(2).contains(spare);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(MAX_STALL_MILLIS);
            cluster.verifyResults();
        }
    }

    @Test
    void finishesWhileViewsAreCreatedAndDropped() {
        try (TestCluster cluster = new TestCluster(3, 2)) {
            cluster.addWorker(TestCluster.WORKER);
            SimulatedNode slow = cluster.addWorker(TestCluster.WORKER);
            slow.setComputeDelay(Duration.ofSeconds(1));
            cluster.waitUntil(status -> status.pendingGroupCount() != null);
            cluster.changeCatalog("CREATE MATERIALIZED VIEW poorest AS SELECT min(balance) FROM accounts");
            assertThat(cluster.getStatus().pendingGroupCount()).isEqualTo(2);
            assertThat(cluster.getStatus().groupCount()).isEqualTo(1);
            slow.setComputeDelay(Duration.ofMillis(1));
            for (int cycle = 0; cluster.getStatus().groupCount() == 1; cycle++) {
                assertThat(cycle).isLessThan(100);
                cluster.changeCatalog("CREATE MATERIALIZED VIEW richest AS SELECT max(balance) FROM accounts");
                cluster.changeCatalog("DROP MATERIALIZED VIEW richest");
            }
            cluster.runForSeconds(10);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(MAX_STALL_MILLIS);
            cluster.verifyResults();
        }
    }
}
