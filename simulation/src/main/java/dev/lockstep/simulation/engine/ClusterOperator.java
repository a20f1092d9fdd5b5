package dev.lockstep.simulation.engine;

import static java.util.Objects.requireNonNull;

import dev.lockstep.sequencer.ClusterStatus;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.NodeStatus;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.Scenario;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import dev.lockstep.worker.status.TopologyUpdate;
import dev.lockstep.worker.topology.OutputSeal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Watches the status of one pool's workers, and adds and drains workers and log nodes. */
final class ClusterOperator {
    private static final int OPERATION_COUNT = 3;
    private static final int MAX_DELAY_MILLIS = 18_000;
    private static final int MAX_GROUP_OUTAGE_MILLIS = 4_000;
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final String pool;
    private final Messenger messenger;
    private final Environment environment;
    private final SequencerClient sequencers;
    private final CoordinatorClient coordinator;
    private WorkerClusterStatus workerStatus =
            new WorkerClusterStatus(0, null, 0, null, List.of(), false, List.of(), 0, false, false);

    ClusterOperator(SimulatedCluster cluster, Messenger messenger, SequencerClient sequencers, String pool) {
        this.pool = pool;
        this.messenger = messenger;
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.random = simulation.getRandom();
        this.sequencers = sequencers;
        this.coordinator = new CoordinatorClient(messenger, sequencers).selectPool(pool);
        this.environment = messenger.getEnvironment();
        environment.getScheduler().scheduleRepeating(STATUS_INTERVAL, this::refreshStatus);
    }

    ClusterOperator selectPool(String otherPool) {
        return new ClusterOperator(cluster, messenger, sequencers, otherPool);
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

    /** Restarts all replicas of a group of a healthy cluster, and checks that {@code progress} resumes in the same generation. */
    void checkGroupRecoversAlone(CoordinatorConfiguration configuration, Supplier<BooleanSupplier> progress) {
        waitUntilSettled(configuration);
        long settledTimestamp = simulation.getWallMillis();
        waitForWorkers("a checkpoint", () -> workerStatus.checkpointTimestamp() > settledTimestamp);
        simulation.runFor(Duration.ofMillis(
                random.nextLong(configuration.checkpointInterval().toMillis())));
        long generation = getServingGeneration();
        restartRandomGroup(Duration.ZERO);
        Scenario.waitUntil(simulation, Invariant.RECOVERY, "the replay of a lost group", progress.get());
        Invariant.RECOVERY.check(
                getServingGeneration() == generation, "the loss of one group rolled back generation=%s", generation);
    }

    /** Restarts whole groups at random moments, whatever faults are under way. */
    void scheduleGroupLosses() {
        for (int count = 0; count < OPERATION_COUNT; count++) {
            simulation.schedule(
                    Duration.ofMillis(random.nextInt(MAX_DELAY_MILLIS - MAX_GROUP_OUTAGE_MILLIS)),
                    () -> restartRandomGroup(Duration.ofMillis(random.nextInt(MAX_GROUP_OUTAGE_MILLIS))));
        }
    }

    private void restartRandomGroup(Duration outage) {
        List<Address> replicas = listRemainingWorkers(random.nextInt(Math.max(1, workerStatus.groupCount())));
        for (SimulatedNode node : cluster.getWorkers(pool)) {
            if (replicas.contains(node.getAddress())) {
                node.losePower();
                simulation.schedule(outage, () -> {
                    if (!node.isRunning() && cluster.getNodes().contains(node)) {
                        node.start();
                    }
                });
            }
        }
    }

    private long getServingGeneration() {
        TopologyUpdate update =
                simulation.runUntilComplete(coordinator.getTopology(0, OutputSeal.NONE), STATUS_TIMEOUT);
        return requireNonNull(requireNonNull(update.topology()).serving()).generation();
    }

    /** Starts to grow or shrink by one group, and runs until the new layout is pending or up to 2 s after the switch. */
    void approachLayoutSwitch(int replicaCount) {
        Scenario.waitUntil(simulation, Invariant.RECOVERY, "the first layout", () -> workerStatus.isServing());
        List<SimulatedNode> workers = cluster.getWorkers(pool);
        boolean isShrinking = workers.size() >= 2 * replicaCount && random.nextBoolean();
        int groupCount = workerStatus.groupCount();
        for (int index = 0; index < replicaCount; index++) {
            if (isShrinking) {
                coordinator.setDraining(workers.get(index).getAddress(), true);
            } else {
                cluster.addNode(NodeRole.WORKER, pool);
            }
        }
        waitForFreshStatus(
                "a pending layout",
                () -> workerStatus.pendingGroupCount() != null || workerStatus.groupCount() != groupCount);
        int offsetMillis = random.nextInt(-1_500, 2_000);
        if (offsetMillis >= 0) {
            waitForFreshStatus("the layouts to switch", () -> workerStatus.groupCount() != groupCount);
            simulation.runFor(Duration.ofMillis(offsetMillis));
        }
    }

    /**
     * Waits until no rescaling, drain or quarantine is left, and every group is as large as the workers allow. There
     * must be no more faults.
     */
    void waitUntilSettled(CoordinatorConfiguration configuration) {
        waitForWorkers(
                "every rescaling and drain to finish",
                () -> areAllWorkers(worker -> isSettled(worker) || isQuarantined(worker)));
        if (workerStatus.workers().stream().anyMatch(ClusterOperator::isQuarantined)) {
            simulation.runFor(configuration.getQuarantineTime());
        }
        waitForWorkers(
                "every worker to be used",
                () -> areAllWorkers(ClusterOperator::isSettled) && isFullyUsed(configuration.replicaCount()));
    }

    /** Waits until no rescaling is left, and only workers with lower limits than a peer in their group may not serve. */
    void waitUntilAdequateWorkersSettled(WorkerLimits limits) {
        Predicate<WorkerClusterStatus.Worker> isUndersized = worker -> worker.replicaGroup() != null
                && countWorkers(peer -> Objects.equals(worker.replicaGroup(), peer.replicaGroup())
                                && limits.hasLowerLimits(worker.address(), peer.address()))
                        > 0;
        waitForWorkers(
                "every worker with the limits of its peers to settle",
                () -> areAllWorkers(worker -> isSettled(worker)
                        || isQuarantined(worker)
                        || isUndersized.test(worker)
                        || isLastAdequate(worker, limits)));
    }

    void waitUntilLogNodesDrained() {
        Scenario.waitUntil(simulation, Invariant.REPAIR, "the log nodes to be drained", () -> {
            ClusterStatus status = simulation.runUntilComplete(sequencers.getClusterStatus(), STATUS_TIMEOUT);
            return status.nodes().stream().noneMatch(node -> node.state() == NodeStatus.State.DRAINING);
        });
    }

    /** Waits until the only drains left are those that would suspend a view. */
    void waitUntilWorkersDrained(WorkerLimits limits) {
        waitForWorkers(
                "every drain to finish",
                () -> countWorkers(worker -> worker.state() == State.DRAINING && !isLastAdequate(worker, limits)) == 0);
    }

    /**
     * Returns whether the drain of {@code worker} is reported as blocked, and has to be: all who would remain in its group have lower
     * limits, which the view has exceeded, and no idle worker is adequate.
     */
    private boolean isLastAdequate(WorkerClusterStatus.Worker worker, WorkerLimits limits) {
        List<Address> peers = listRemainingWorkers(worker.replicaGroup());
        return workerStatus.isDrainBlocked(worker.address())
                && !peers.isEmpty()
                && peers.stream()
                        .allMatch(
                                peer -> limits.hasLowerLimits(peer, worker.address()) && limits.hasExceededLimits(peer))
                && listRemainingWorkers(null).stream()
                        .allMatch(idle -> limits.hasExceededLimits(idle)
                                || peers.stream().anyMatch(peer -> !limits.hasLowerLimits(peer, idle)));
    }

    /** Returns the workers of {@code replicaGroup}, or the idle ones if it is null, that are not draining or drained. */
    private List<Address> listRemainingWorkers(@Nullable Integer replicaGroup) {
        return workerStatus.workers().stream()
                .filter(worker -> Objects.equals(replicaGroup, worker.replicaGroup())
                        && worker.state() != State.DRAINING
                        && worker.state() != State.DRAINED)
                .map(WorkerClusterStatus.Worker::address)
                .toList();
    }

    /** Polls more often than {@link #STATUS_INTERVAL}, because a pending layout may exist for less time than that. */
    private void waitForFreshStatus(String description, BooleanSupplier condition) {
        waitForWorkers(description, () -> {
            refreshStatus();
            return condition.getAsBoolean();
        });
    }

    private void waitForWorkers(String description, BooleanSupplier condition) {
        try {
            Scenario.waitUntil(simulation, Invariant.RECOVERY, description, condition);
        } catch (AssertionError failure) {
            throw new AssertionError("%s, in %s".formatted(failure.getMessage(), workerStatus), failure);
        }
    }

    private boolean areAllWorkers(Predicate<WorkerClusterStatus.Worker> condition) {
        return workerStatus.isServing()
                && workerStatus.pendingGroupCount() == null
                && cluster.getWorkers(pool).stream()
                        .map(node -> workerStatus.findWorker(node.getAddress()))
                        .allMatch(worker -> worker != null && condition.test(worker));
    }

    /** A worker may be idle only if every group has all its replicas and the idle ones cannot form another. */
    private boolean isFullyUsed(int replicaCount) {
        long spareCount = countWorkers(worker -> worker.state() == State.SPARE);
        return spareCount < replicaCount
                && IntStream.range(0, workerStatus.groupCount())
                        .mapToLong(group -> countWorkers(worker ->
                                worker.state() == State.SERVING && Objects.equals(worker.replicaGroup(), group)))
                        .allMatch(count -> count == replicaCount || (count < replicaCount && spareCount == 0));
    }

    private long countWorkers(Predicate<WorkerClusterStatus.Worker> condition) {
        return workerStatus.workers().stream().filter(condition).count();
    }

    private static boolean isSettled(WorkerClusterStatus.Worker worker) {
        return Set.of(State.SERVING, State.SPARE, State.DRAINED).contains(worker.state());
    }

    private static boolean isQuarantined(WorkerClusterStatus.Worker worker) {
        return worker.state() == State.STRAGGLING && worker.replicaGroup() == null;
    }

    private void refreshStatus() {
        environment.whenComplete(coordinator.getClusterStatus(), status -> workerStatus = status, _ -> {});
    }

    private void resizeRole(NodeRole role) {
        List<SimulatedNode> nodes = role == NodeRole.WORKER ? cluster.getWorkers(pool) : cluster.getNodes(role);
        Address leaving = nodes.get(random.nextInt(nodes.size())).getAddress();
        cluster.addNode(role, pool);
        if (random.nextBoolean()) {
            cluster.addNode(role, pool);
        } else if (role == NodeRole.LOG) {
            simulation.schedule(Duration.ofSeconds(1), () -> sequencers.drainLogNode(leaving));
        } else {
            coordinator.setDraining(leaving, true);
        }
    }
}
