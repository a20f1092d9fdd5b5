package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.client.ScanPosition;
import dev.lockstep.worker.client.WorkerClient;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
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
    void continuesNoScanInOtherGroupsWithTheSameShardCount() {
        CoordinatorConfiguration coordinator =
                TestCluster.COORDINATOR.withReplicaCount(1).withCheckpointInterval(Duration.ofMinutes(5));
        try (TestCluster cluster = new TestCluster(12, 2, TestCluster.WORKER, coordinator)) {
            cluster.getClient().stopTraffic();
            WorkerClient workers = cluster.getClient().getWorkers();
            cluster.changeCatalog("CREATE TABLE entries (id bigint)");
            int[] tableId = new int[1];
            cluster.waitFor(cluster.getClient().submitChanges((catalog, builder) -> {
                tableId[0] = catalog.getTable("entries").id();
                ChangeShape insert =
                        ChangeShape.forInsert(catalog.getTable("entries").definition());
                LongStream.range(0, 40_000).forEach(id -> builder.addChange(insert, id));
            }));
            cluster.runForSeconds(1);
            ReadRequest request = new ReadRequest(
                    tableId[0],
                    cluster.getClient().getPublishedTimestamp(),
                    Expressions.TRUE,
                    List.of(0),
                    ReadRequest.START);
            ScanPosition position = cluster.waitFor(workers.startScan(request, OptionalLong.empty()))
                    .next();

            cluster.getWorkers()
                    .forEach(
                            worker -> cluster.waitFor(workers.getCoordinator().setDraining(worker.getAddress(), true)));
            cluster.addWorker(WorkerConfiguration.createDefault(2, MemoryBudget.createUnlimited()));
            cluster.waitUntil(status -> status.groupCount() == 1);
            cluster.getWorkers().subList(0, 2).forEach(worker -> cluster.waitForState(worker, State.DRAINED));
            cluster.runForSeconds(1);

            assertThat(cluster.waitFor(workers.getStatistics()))
                    .hasSize(position.layout().getShardCount());
            String outcome =
                    cluster.waitFor(workers.continueScan(position).handle((_, failure) -> String.valueOf(failure)));
            assertThat(outcome).contains("changed from shardCount=2");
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
