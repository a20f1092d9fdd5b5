package dev.lockstep.simulation.engine;

import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.Scenario;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.state.StateStore;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Watches the workers' status, and adds and drains workers and log nodes. */
final class ClusterOperator {
    private static final int OPERATION_COUNT = 3;
    private static final int MAX_DELAY_MILLIS = 18_000;
    /** Extends the recovery timeout just beyond {@link StateStore#HISTORY_MILLIS}. */
    private static final Duration DRAIN_ALLOWANCE = Duration.ofSeconds(15);

    private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final SequencerClient sequencers;
    private final CoordinatorClient coordinator;
    private WorkerClusterStatus workerStatus = new WorkerClusterStatus(0, null, 0, null, List.of());

    ClusterOperator(SimulatedCluster cluster, Messenger messenger, SequencerClient sequencers) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.sequencers = sequencers;
        this.coordinator = new CoordinatorClient(messenger, sequencers);
        Environment environment = messenger.getEnvironment();
        environment
                .getScheduler()
                .scheduleRepeating(
                        STATUS_INTERVAL,
                        () -> environment.whenComplete(
                                coordinator.getClusterStatus(), status -> workerStatus = status, _ -> {}));
    }

    WorkerClusterStatus getWorkerStatus() {
        return workerStatus;
    }

    /** Adds and drains nodes at random moments, whatever faults are under way. */
    void scheduleOperations() {
        for (int count = 0; count < OPERATION_COUNT; count++) {
            NodeRole role = random.nextInt(3) == 0 ? NodeRole.LOG : NodeRole.WORKER;
            simulation.schedule(Duration.ofMillis(random.nextInt(MAX_DELAY_MILLIS)), () -> resizeRole(role));
        }
    }

    /** Starts to grow or shrink by one group, and runs until a few seconds before or just after the layouts switch. */
    void approachLayoutSwitch(int replicaCount) {
        List<SimulatedNode> workers = cluster.getNodes(NodeRole.WORKER);
        // With one replica, a drain whose switch the faults abort would leave fewer workers than groups.
        boolean isShrinking = replicaCount > 1 && workers.size() >= 2 * replicaCount && random.nextBoolean();
        for (int index = 0; index < replicaCount; index++) {
            if (isShrinking) {
                coordinator.setDraining(workers.get(index).getAddress(), true);
            } else {
                cluster.addNode(NodeRole.WORKER);
            }
        }
        Scenario.waitUntil(
                simulation, Invariant.RECOVERY, "a pending layout", () -> workerStatus.pendingGroupCount() != null);
        long switchMillis = workerStatus.checkpointTimestamp() + StateStore.HISTORY_MILLIS;
        simulation.runFor(Duration.ofMillis(
                Math.max(0, switchMillis - simulation.getWallMillis() + random.nextInt(-1_500, 2_000))));
    }

    /** Waits until a change of the group count that is under way has switched layouts. There must be no more DDL. */
    void waitUntilRescaled() {
        if (workerStatus.pendingGroupCount() != null) {
            simulation.runFor(Duration.ofMillis(StateStore.HISTORY_MILLIS));
        }
        Scenario.waitUntil(
                simulation,
                Invariant.RECOVERY,
                "the layouts to switch",
                () -> workerStatus.pendingGroupCount() == null);
    }

    /** A draining worker stays until its successor can answer reads as far back, unless a rescaling replaces it. */
    void waitUntilDrained() {
        BooleanSupplier isDrained = () -> workerStatus.pendingGroupCount() != null
                || workerStatus.workers().stream()
                        .noneMatch(worker -> worker.state() == WorkerClusterStatus.State.DRAINING);
        if (!isDrained.getAsBoolean()) {
            simulation.runFor(DRAIN_ALLOWANCE);
        }
        Scenario.waitUntil(simulation, Invariant.RECOVERY, "the drains to finish", isDrained);
    }

    private void resizeRole(NodeRole role) {
        List<SimulatedNode> nodes = cluster.getNodes(role);
        Address leaving = nodes.get(random.nextInt(nodes.size())).getAddress();
        cluster.addNode(role);
        if (random.nextBoolean()) {
            cluster.addNode(role);
        } else if (role == NodeRole.LOG) {
            simulation.schedule(Duration.ofSeconds(1), () -> sequencers.drainLogNode(leaving));
        } else {
            coordinator.setDraining(leaving, true);
        }
    }
}
