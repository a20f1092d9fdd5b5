package dev.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.simulation.engine.EngineWorkload;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster of the size that the property {@code lockstep.nodeCount} gives, with every answer checked. */
class LargeClusterTest {
    private static final int CLUSTER_SIZE = Integer.getInteger("lockstep.nodeCount", 100);
    private static final Duration TIMESTAMP_INTERVAL = Duration.ofMillis(200);
    private static final Duration MEASUREMENT = Duration.ofSeconds(4);

    private final Simulation simulation = new Simulation(1);

    @Test
    void boundsEachNodesMessagesAndMasksFailedMachines() {
        EngineWorkload workload = new EngineWorkload(simulation, EnvironmentDecorator.NONE, createShape());
        try (SimulatedCluster cluster = workload.getCluster()) {
            Scenario.waitUntil(simulation, Invariant.RECOVERY, "the first progress", workload.expectProgress());
            simulation.runFor(MEASUREMENT);
            simulation.getNetwork().resetTraffic();
            long healthyStallMillis = measureLongestStallMillis(workload);
            for (NodeRole role : NodeRole.values()) {
                long messageCount = getMaxMessagesPerTimestamp(cluster.getNodes(role));
                System.out.printf(
                        "nodeCount=%d role=%s maxMessagesPerTimestamp=%d%n", CLUSTER_SIZE, role, messageCount);
                assertThat(messageCount).as("role=%s", role).isLessThan(1_000);
            }

            cluster.getNodes(NodeRole.WORKER).getFirst().pause();
            cluster.getNodes(NodeRole.LOG).getFirst().losePower();
            long faultyStallMillis = measureLongestStallMillis(workload);

            System.out.printf("healthyStallMillis=%d faultyStallMillis=%d%n", healthyStallMillis, faultyStallMillis);
            assertThat(List.of(healthyStallMillis, faultyStallMillis))
                    .allMatch(millis -> millis <= TIMESTAMP_INTERVAL.toMillis() + 250);
            Scenario.waitUntil(simulation, Invariant.RECOVERY, "progress during the faults", workload.expectProgress());
        }
    }

    private static EngineShape createShape() {
        int logNodeCount = Math.max(3, CLUSTER_SIZE / 25);
        int gatewayCount = Math.max(2, CLUSTER_SIZE / 100);
        int workerCount = CLUSTER_SIZE - 5 - logNodeCount - gatewayCount;
        return new EngineShape(
                new SimulatedCluster.Settings(5, logNodeCount, TIMESTAMP_INTERVAL, Duration.ofMinutes(10), 10_000),
                CoordinatorConfiguration.DEFAULT.withInitialWorkerCount(workerCount),
                workerCount,
                1,
                gatewayCount,
                1 << 20,
                EngineShape.Resizing.NONE);
    }

    private long measureLongestStallMillis(EngineWorkload workload) {
        long longestMillis = 0;
        for (long endMillis = simulation.getWallMillis() + MEASUREMENT.toMillis();
                simulation.getWallMillis() < endMillis; ) {
            simulation.runFor(Duration.ofMillis(10));
            longestMillis = Math.max(
                    longestMillis,
                    simulation.getWallMillis()
                            - workload.getPublishedTimestamps().min().orElseThrow());
        }
        return longestMillis;
    }

    /** Counts the messages that a node sends and those that it receives. */
    private long getMaxMessagesPerTimestamp(List<SimulatedNode> nodes) {
        long messageCount = nodes.stream()
                .mapToLong(node ->
                        simulation.getNetwork().getTraffic(node.getAddress()).messageCount())
                .max()
                .orElseThrow();
        return messageCount / MEASUREMENT.dividedBy(TIMESTAMP_INTERVAL);
    }
}
