package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.transport.simulation.SimulatedNetwork;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import dev.lockstep.worker.output.ViewSelection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stalls are measured in simulated time. */
class RecoveryTest {
    private static final long MAX_MASKED_STALL_MILLIS = 250;

    @Test
    void masksPausedReplicasOfDifferentGroups() {
        try (TestCluster cluster = new TestCluster(1, 6)) {
            List<SimulatedNode> paused = List.of(
                    cluster.getReplicas(0).getFirst(), cluster.getReplicas(2).getLast());
            paused.forEach(SimulatedNode::pause);
            cluster.runForSeconds(12);
            paused.forEach(SimulatedNode::resume);
            paused.forEach(node -> cluster.waitForState(node, State.SERVING));
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(MAX_MASKED_STALL_MILLIS);
            cluster.verifyResults();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {200_000, 100_000_000})
    void restartsEveryWorkerInTurnWithoutStall(long bufferBytes) {
        WorkerConfiguration worker = WorkerConfiguration.createDefault(2, MemoryBudget.createUnlimited())
                .withBufferBytes(bufferBytes, bufferBytes);
        try (TestCluster cluster = new TestCluster(2, 4, worker, TestCluster.COORDINATOR)) {
            List<Long> generations = cluster.getGenerations(cluster.getWorkers().getFirst());
            for (SimulatedNode node : cluster.getWorkers()) {
                node.kill();
                cluster.runForSeconds(3);
                node.start();
                cluster.waitForState(node, State.SERVING);
            }
            assertThat(cluster.getGenerations(cluster.getWorkers().getFirst())).isEqualTo(generations);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(MAX_MASKED_STALL_MILLIS);
            cluster.verifyResults();
        }
    }

    @Test
    void replacesDeadWorkerBySpare() {
        try (TestCluster cluster = new TestCluster(3, 4)) {
            SimulatedNode spare = cluster.addWorker(TestCluster.WORKER.withSpare(true));
            List<SimulatedNode> replicas = cluster.getReplicas(1);
            replicas.getFirst().kill();
            cluster.waitForState(spare, State.SERVING);
            replicas.getLast().kill();
            cluster.runForSeconds(8);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(MAX_MASKED_STALL_MILLIS);
            cluster.verifyResults();
        }
    }

    @Test
    void replacesStraggler() {
        try (TestCluster cluster = new TestCluster(4, 4)) {
            SimulatedNode spare = cluster.addWorker(TestCluster.WORKER.withSpare(true));
            SimulatedNode slow = cluster.getReplicas(0).getFirst();
            slow.setComputeDelay(Duration.ofMillis(30));
            cluster.waitForState(spare, State.SERVING);
            cluster.waitUntil(status -> status.findWorker(slow.getAddress()).replicaGroup() == null);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(MAX_MASKED_STALL_MILLIS);
            cluster.verifyResults();
        }
    }

    @Test
    void borrowsReplicaWhenGroupIsDestroyed() {
        try (TestCluster cluster = new TestCluster(6, 4)) {
            cluster.runForSeconds(7);
            cluster.getReplicas(0).forEach(SimulatedNode::kill);
            cluster.runForSeconds(20);
            assertThat(cluster.getStatus().isServing()).isTrue();
            cluster.verifyResults();
        }
    }

    @Test
    void mergesGroupsWhenFewerWorkersThanGroupsRemain() {
        try (TestCluster cluster = new TestCluster(10, 8)) {
            cluster.runForSeconds(7);
            List<SimulatedNode> killed = cluster.getWorkers().subList(0, 5);
            killed.forEach(SimulatedNode::kill);
            cluster.waitUntil(status -> status.groupCount() == 3 && status.isServing());
            long timestamp = cluster.getClient().getPublishedTimestamp();
            cluster.runForSeconds(5);
            assertThat(cluster.getClient().getPublishedTimestamp()).isGreaterThan(timestamp);

            killed.forEach(SimulatedNode::start);
            cluster.waitUntil(status -> status.groupCount() == 4);
            cluster.verifyResults();
        }
    }

    @Test
    void splitsMergedGroupsWhenWorkersReturnBeforeTheRestoreHasEnded() {
        try (TestCluster cluster =
                new TestCluster(13, 3, TestCluster.WORKER, TestCluster.COORDINATOR.withReplicaCount(1))) {
            cluster.runForSeconds(7);
            cluster.getWorkers().forEach(node -> node.setComputeDelay(Duration.ofHours(1)));
            cluster.getWorkers().getFirst().kill();
            cluster.waitUntil(status -> status.groupCount() == 2);

            cluster.getWorkers().getFirst().start();
            cluster.waitUntil(status -> status.groupCount() == 3);

            for (SimulatedNode node : cluster.getWorkers()) {
                node.kill();
                node.setComputeDelay(Duration.ofMillis(1));
                node.start();
            }
            cluster.verifyResults();
        }
    }

    @Test
    void rebuildsTableThroughoutReadableWindowAndReleasesOlderCheckpoints() {
        try (TestCluster cluster = new TestCluster(11, 2)) {
            BankClient client = cluster.getClient();
            NavigableMap<Long, Map<List<Long>, Long>> expectedRows = new TreeMap<>();
            for (int round = 0; round < 3; round++) {
                expectedRows.put(client.getPublishedTimestamp(), cluster.waitFor(client.scanPairs("accounts")));
                cluster.runForSeconds(55);
                cluster.getWorkers().forEach(SimulatedNode::kill);
                cluster.getWorkers().forEach(SimulatedNode::start);
                cluster.runForSeconds(4);
                assertThat(cluster.waitFor(client.replayPairs("accounts", expectedRows.lastKey())))
                        .isEqualTo(expectedRows.lastEntry().getValue());
            }
            assertThatThrownBy(() -> cluster.waitFor(client.replayPairs("accounts", expectedRows.firstKey())))
                    .hasMessageContaining("older than the oldest checkpoint");
        }
    }

    @Test
    void replaysViewUpToItsDropWhileWorkersWereDown() {
        try (TestCluster cluster = new TestCluster(12, 4)) {
            BankClient client = cluster.getClient();

            cluster.getWorkers().forEach(SimulatedNode::kill);
            cluster.runForSeconds(1);
            long stalledTimestamp = client.getPublishedTimestamp();
            cluster.waitFor(client.changeCatalog("DROP MATERIALIZED VIEW brief"));
            cluster.runForSeconds(12);
            cluster.getWorkers().forEach(SimulatedNode::start);
            cluster.simulation.runUntil(client::isCatalogActive, TestCluster.TIMEOUT);

            assertThat(cluster.waitFor(client.getWorkers().readHistory(ViewSelection.EMPTY, stalledTimestamp, 1))
                            .getFirst()
                            .errors())
                    .isEmpty();
            cluster.verifyResults();
        }
    }

    @Test
    void keepsOperatorsOfDroppedViewThatLaterViewShares() {
        try (TestCluster cluster = new TestCluster(14, 4)) {
            BankClient client = cluster.getClient();
            cluster.getWorkers().forEach(SimulatedNode::kill);
            cluster.waitFor(client.changeCatalog("""
                    CREATE MATERIALIZED VIEW twin AS SELECT sum(balance * id) + 1 AS total FROM accounts;
                    DROP MATERIALIZED VIEW brief"""));
            cluster.runForSeconds(13);
            cluster.getWorkers().forEach(SimulatedNode::start);
            cluster.simulation.runUntil(client::isCatalogActive, TestCluster.TIMEOUT);
            long activeTimestamp = client.getPublishedTimestamp();
            cluster.runForSeconds(1);

            assertThat(cluster.waitFor(client.getWorkers().readHistory(ViewSelection.EMPTY, activeTimestamp, 1 << 20)))
                    .isNotEmpty()
                    .allMatch(completed -> completed.errors().isEmpty());
            cluster.verifyResults();
        }
    }

    @Test
    void recoversFromPowerLossOfAllServers() {
        try (TestCluster cluster = new TestCluster(7, 4)) {
            cluster.runForSeconds(23);
            List<SimulatedNode> servers = cluster.simulation.getNodes().stream()
                    .filter(node -> !node.getAddress().host().equals("gateway"))
                    .toList();
            servers.forEach(SimulatedNode::losePower);
            cluster.runForSeconds(2);
            servers.forEach(SimulatedNode::start);
            cluster.runForSeconds(15);
            cluster.verifyResults();
        }
    }

    @Test
    void namesUnreplicatedWorkerThatHoldsBackFrontier() {
        try (TestCluster cluster =
                new TestCluster(8, 3, TestCluster.WORKER, TestCluster.COORDINATOR.withReplicaCount(1))) {
            SimulatedNode slow = cluster.getReplicas(1).getFirst();
            slow.setComputeDelay(Duration.ofMillis(20));
            cluster.runForSeconds(5);
            assertThat(cluster.getStatus().frontierHolder()).isEqualTo(slow.getAddress());
            SimulatedNode killed = cluster.getReplicas(2).getFirst();
            killed.kill();
            cluster.runForSeconds(3);
            assertThat(cluster.getStatus().frontierHolder()).isEqualTo(killed.getAddress());
            killed.start();
            cluster.verifyResults();
        }
    }

    @Test
    void repairsLostAndReorderedMessages() {
        try (TestCluster cluster =
                new TestCluster(9, 3, TestCluster.WORKER, TestCluster.COORDINATOR.withReplicaCount(1))) {
            cluster.simulation
                    .getNetwork()
                    .setFaults(new SimulatedNetwork.Faults(0.05, 0.05, 0.2, Duration.ofMillis(50)));
            long startTimestamp = cluster.getClient().getPublishedTimestamp();
            cluster.runForSeconds(30);
            assertThat(cluster.getClient().getPublishedTimestamp() - startTimestamp)
                    .isGreaterThan(20_000);
            cluster.verifyResults();
        }
    }
}
