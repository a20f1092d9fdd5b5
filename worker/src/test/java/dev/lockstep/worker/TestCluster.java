package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.sequencer.LogService;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.sequencer.SequencerConfiguration;
import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import dev.lockstep.worker.coordinator.WorkerCoordinator;
import dev.lockstep.worker.status.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A simulated cluster of one sequencer, three log nodes, workers, and a {@link BankClient} in the role of a gateway. */
final class TestCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final WorkerConfiguration WORKER = WorkerConfiguration.createDefault(1, MemoryBudget.createUnlimited());
    static final CoordinatorConfiguration COORDINATOR =
            CoordinatorConfiguration.DEFAULT.withCheckpointInterval(Duration.ofSeconds(5));

    private static final List<Address> SEEDS = List.of(new Address("sequencer", 1));

    static final SequencerConfiguration SEQUENCER =
            SequencerConfiguration.createDefault(SEEDS).withTimestampInterval(Duration.ofMillis(50));

    final Simulation simulation;
    private final Map<Address, SimulatedNode> workers = new LinkedHashMap<>();
    private final List<SimulatedNode> logNodes = new ArrayList<>();
    private final Map<Address, WorkerNode> processes = new HashMap<>();
    private final Map<Address, WorkerConfiguration> configurations = new HashMap<>();
    private UnaryOperator<Environment> workerDecorator = UnaryOperator.identity();
    private final SimulatedNode gateway;
    private BankClient client;
    private SequencerNode sequencer;

    TestCluster(long seed, int workerCount) {
        this(seed, workerCount, WORKER, COORDINATOR);
    }

    TestCluster(long seed, int workerCount, WorkerConfiguration worker, CoordinatorConfiguration coordinator) {
        this(seed, workerCount, worker, coordinator, SEQUENCER);
    }

    /** Starts the nodes, creates the schema and starts the traffic. */
    TestCluster(
            long seed,
            int workerCount,
            WorkerConfiguration worker,
            CoordinatorConfiguration coordinator,
            SequencerConfiguration configuration) {
        simulation = new Simulation(seed);
        simulation.allowBlockingTasks();
        simulation.addNode(SEEDS.getFirst(), environment -> {
            Messenger messenger = new Messenger(environment);
            sequencer = new SequencerNode(messenger, configuration, describeNode("sequencer", NodeRole.SEQUENCER));
            new WorkerCoordinator(messenger, sequencer, coordinator.withInitialWorkerCount(workerCount));
        });
        IntStream.range(0, 3).forEach(_ -> addLogNode());
        IntStream.range(0, workerCount).forEach(_ -> addWorker(worker));
        gateway = simulation.addNode(new Address("gateway", 1), environment -> {
            Messenger messenger = new Messenger(environment);
            client = new BankClient(
                    messenger, new SequencerClient(messenger, SEEDS, describeNode("gateway", NodeRole.GATEWAY)));
        });
        waitUntil(WorkerClusterStatus::isServing);
        changeCatalog(BankClient.SCHEMA);
        client.startTraffic();
        simulation.runFor(Duration.ofSeconds(2));
        client.resetMaxStall();
    }

    SequencerNode getSequencer() {
        return sequencer;
    }

    BankClient getClient() {
        return client;
    }

    /** Returns the client's node. Each start of it replaces the client. */
    SimulatedNode getGateway() {
        return gateway;
    }

    WorkerNode getProcess(SimulatedNode worker) {
        return processes.get(worker.getAddress());
    }

    void addLogNode() {
        String name = "log" + (logNodes.size() + 1);
        logNodes.add(simulation.addNode(
                new Address(name, 1),
                environment -> new LogService(new Messenger(environment), SEEDS, describeNode(name, NodeRole.LOG))));
    }

    List<SimulatedNode> getLogNodes() {
        return List.copyOf(logNodes);
    }

    SimulatedNode addWorker(WorkerConfiguration configuration) {
        return addWorker(configuration, "");
    }

    SimulatedNode addWorker(WorkerConfiguration configuration, String zone) {
        Address address = new Address("worker" + workers.size(), 1);
        SimulatedNode node = simulation.addNode(address, environment -> {
            WorkerNode process = new WorkerNode(
                    new Messenger(workerDecorator.apply(environment)),
                    SEEDS,
                    new NodeDescriptor(address.host(), NodeRole.WORKER, zone, address.host()),
                    configurations.getOrDefault(address, configuration));
            processes.put(address, process);
            environment.addTerminationListener(process::freeState);
        });
        workers.put(address, node);
        return node;
    }

    /** Sets the decorator of the environments of the workers that start from now on. */
    void setWorkerDecorator(UnaryOperator<Environment> decorator) {
        workerDecorator = decorator;
    }

    void restartWorker(SimulatedNode node, WorkerConfiguration configuration) {
        node.kill();
        configurations.put(node.getAddress(), configuration);
        node.start();
    }

    List<SimulatedNode> getWorkers() {
        return List.copyOf(workers.values());
    }

    List<SimulatedNode> getReplicas(int groupIndex) {
        return getStatus().workers().stream()
                .filter(worker -> Objects.equals(worker.replicaGroup(), groupIndex))
                .map(worker -> workers.get(worker.address()))
                .toList();
    }

    /** Returns the generations that {@code node} runs; a rollback or a rescaling changes them. */
    List<Long> getGenerations(SimulatedNode node) {
        return processes.get(node.getAddress()).getStatus().replicas().stream()
                .map(ReplicaStatus::generation)
                .toList();
    }

    long getUnsavedHistoryBytes(SimulatedNode node) {
        return processes.get(node.getAddress()).getUnsavedHistoryBytes();
    }

    /** Runs for {@code duration}, and returns the phases of the replicas of {@code node}, with one entry for each restore. */
    List<ReplicaStatus.Phase> observePhases(SimulatedNode node, Duration duration) {
        List<ReplicaStatus.Phase> phases = new ArrayList<>();
        long lastTimestamp = 0;
        for (long elapsedMillis = 0; elapsedMillis < duration.toMillis(); elapsedMillis += 10) {
            for (ReplicaStatus replica :
                    processes.get(node.getAddress()).getStatus().replicas()) {
                boolean isNewRestore = replica.phase() == ReplicaStatus.Phase.RESTORING
                        && replica.completedTimestamp() != lastTimestamp;
                if (phases.isEmpty() || phases.getLast() != replica.phase() || isNewRestore) {
                    phases.add(replica.phase());
                }
                lastTimestamp = replica.completedTimestamp();
            }
            simulation.runFor(Duration.ofMillis(10));
        }
        return phases;
    }

    WorkerClusterStatus getStatus() {
        return waitFor(client.getWorkers().getCoordinator().getClusterStatus());
    }

    void changeCatalog(String sql) {
        waitFor(client.changeCatalog(sql));
        simulation.runUntil(client::isCatalogActive, TIMEOUT);
    }

    <T> T waitFor(CompletableFuture<T> future) {
        return simulation.runUntilComplete(future, TIMEOUT);
    }

    void runForSeconds(int seconds) {
        runFor(Duration.ofSeconds(seconds));
    }

    void runFor(Duration duration) {
        simulation.runFor(duration);
    }

    void waitUntil(Predicate<WorkerClusterStatus> condition) {
        long deadlineNanos = simulation.getNanos() + TIMEOUT.toNanos();
        for (WorkerClusterStatus status = getStatus(); !condition.test(status); status = getStatus()) {
            assertThat(simulation.getNanos()).as("waiting in %s", status).isLessThan(deadlineNanos);
            simulation.runFor(Duration.ofMillis(200));
        }
    }

    /** Waits for a heartbeat that is sent after this call, and then for {@code expected}. */
    void waitForState(SimulatedNode node, State expected) {
        runForSeconds(1);
        waitUntil(status -> status.workers().stream()
                .anyMatch(worker -> worker.address().equals(node.getAddress()) && worker.state() == expected));
    }

    /** Checks every published timestamp, the whole history and a scan against the acknowledged transactions. */
    void verifyResults() {
        client.stopTraffic();
        simulation.runUntil(client::isSettled, TIMEOUT);
        client.verifyFeed();
        waitFor(client.verifyHistory());
        waitFor(client.verifyScan());
    }

    @Override
    public void close() {
        simulation.getNodes().forEach(SimulatedNode::kill);
    }

    private static NodeDescriptor describeNode(String name, NodeRole role) {
        return new NodeDescriptor(name, role, "", name);
    }
}
