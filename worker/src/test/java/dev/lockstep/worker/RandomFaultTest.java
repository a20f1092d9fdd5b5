package dev.lockstep.worker;

import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.SimulatedNetwork;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random worker faults during joins and drains. Set {@code -Dlockstep.seedCount} for a longer run. */
class RandomFaultTest {
    static LongStream getSeeds() {
        return LongStream.range(0, Long.getLong("lockstep.seedCount", 6));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void publishesCorrectResultsAndRecovers(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        long bufferBytes = random.nextBoolean() ? 30_000 : 100_000_000;
        WorkerConfiguration worker = WorkerConfiguration.createDefault(
                        random.nextInt(1, 3), MemoryBudget.createUnlimited())
                .withBufferBytes(bufferBytes, bufferBytes);
        CoordinatorConfiguration coordinator = TestCluster.COORDINATOR.withReplicaCount(random.nextInt(4) == 0 ? 1 : 2);
        try (TestCluster cluster = new TestCluster(seed, random.nextInt(2, 8), worker, coordinator)) {
            for (int faultIndex = 0; faultIndex < 12; faultIndex++) {
                injectFault(cluster, worker, random);
                cluster.simulation.runFor(Duration.ofMillis(random.nextInt(random.nextInt(6) == 0 ? 70_000 : 4_000)));
            }
            cluster.runForSeconds(20);
            cluster.waitUntil(status -> status.workers().stream()
                    .allMatch(member -> member.replicaGroup() == null
                            || member.state() == State.SERVING
                            || member.state() == State.DRAINING));
            cluster.verifyResults();
        }
    }

    /** Starts one fault and schedules its end. */
    private static void injectFault(TestCluster cluster, WorkerConfiguration worker, RandomGenerator random) {
        Simulation simulation = cluster.simulation;
        SimulatedNetwork network = simulation.getNetwork();
        List<SimulatedNode> workers = cluster.getWorkers();
        SimulatedNode node = workers.get(random.nextInt(workers.size()));
        Duration duration = Duration.ofMillis(random.nextInt(15_000));
        switch (random.nextInt(8)) {
            case 0 -> cluster.addWorker(worker.withSpare(random.nextInt(4) == 0));
            case 1 -> cluster.getClient().getWorkers().getCoordinator().setDraining(node.getAddress(), true);
            case 2 -> {
                node.pause();
                simulation.schedule(duration, node::resume);
            }
            case 3 -> {
                List<Address> others = simulation.getNodes().stream()
                        .map(SimulatedNode::getAddress)
                        .filter(_ -> random.nextBoolean())
                        .toList();
                List<Address> self = List.of(node.getAddress());
                boolean isOutgoing = random.nextBoolean();
                network.blockOneWay(isOutgoing ? self : others, isOutgoing ? others : self);
                simulation.schedule(duration, network::heal);
            }
            case 4 -> {
                network.setFaults(new SimulatedNetwork.Faults(0.03, 0.03, 0.2, Duration.ofMillis(200)));
                simulation.schedule(duration, () -> network.setFaults(SimulatedNetwork.Faults.NONE));
            }
            default -> {
                if (node.isRunning()) {
                    node.kill();
                    simulation.schedule(duration, node::start);
                }
            }
        }
    }
}
