package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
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

    /** One of the new groups inherits no history, and its first chunk is sealed some time before it is stored. */
    @Test
    void servesAllHistoryDuringTheFirstCheckpointAfterGrowing() {
        try (TestCluster cluster = new TestCluster(4, 2)) {
            cluster.waitUntil(status -> status.checkpointTimestamp() > 0);
            cluster.addWorker(TestCluster.WORKER);
            cluster.addWorker(TestCluster.WORKER);
            cluster.waitUntil(status -> status.groupCount() == 2);
            long checkpointTimestamp = cluster.getStatus().checkpointTimestamp();
            cluster.runForSeconds(1);
            long cursor = checkpointTimestamp - 200;
            List<OutputChecksum> expected = readChecksums(cluster, cursor);

            while (cluster.getStatus().checkpointTimestamp() == checkpointTimestamp) {
                assertThat(readChecksums(cluster, cursor)).startsWith(expected.toArray(OutputChecksum[]::new));
                cluster.simulation.runFor(Duration.ofMillis(50));
            }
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

    private static List<OutputChecksum> readChecksums(TestCluster cluster, long cursor) {
        return cluster
                .waitFor(cluster.getClient().getWorkers().readHistory(ViewSelection.EMPTY, cursor, 16 << 20))
                .stream()
                .map(CompletedTimestamp::checksum)
                .toList();
    }
}
