package dev.lockstep.simulation.engine;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Adds and drains workers and log nodes at random moments, whatever faults are under way. */
final class ClusterOperator {
    private static final int OPERATION_COUNT = 3;
    private static final int MAX_DELAY_MILLIS = 20_000;

    private ClusterOperator() {}

    static void scheduleOperations(
            SimulatedCluster cluster, SequencerClient sequencers, CoordinatorClient coordinator) {
        RandomGenerator random = cluster.getSimulation().getRandom();
        for (int count = 0; count < OPERATION_COUNT; count++) {
            NodeRole role = random.nextInt(3) == 0 ? NodeRole.LOG : NodeRole.WORKER;
            cluster.getSimulation().schedule(Duration.ofMillis(random.nextInt(2_000, MAX_DELAY_MILLIS)), () -> {
                List<SimulatedNode> nodes = cluster.getNodes(role);
                Address leaving = nodes.get(random.nextInt(nodes.size())).getAddress();
                cluster.addNode(role);
                if (random.nextBoolean()) {
                    cluster.addNode(role);
                } else if (role == NodeRole.LOG) {
                    cluster.getSimulation().schedule(Duration.ofSeconds(1), () -> sequencers.drainLogNode(leaving));
                } else {
                    coordinator.setDraining(leaving, true);
                }
            });
        }
    }
}
