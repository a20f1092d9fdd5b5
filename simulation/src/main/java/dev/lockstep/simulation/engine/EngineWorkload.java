package dev.lockstep.simulation.engine;

import dev.lockstep.core.Pools;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.Scenario;
import dev.lockstep.simulation.Workload;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** The real sequencers, log nodes, workers and gateway cores, with producers, readers, subscribers and DDL. */
public final class EngineWorkload implements Workload {
    private final Simulation simulation;
    private final EngineShape shape;
    private final SimulatedCluster cluster;
    private final BankOracle oracle;
    private final EngineCluster engine;
    private final BankReader reader;
    private final List<BankClient> clients;
    private final SchemaChanger schemaChanger;
    private final ClusterOperator operator;
    private boolean hasGroupLosses;

    public EngineWorkload(Simulation simulation, EnvironmentDecorator decorator) {
        this(simulation, decorator, EngineShape.createRandom(simulation.getRandom()));
    }

    public EngineWorkload(Simulation simulation, EnvironmentDecorator decorator, EngineShape shape) {
        this(simulation, decorator, shape, SimulatedCluster.Site.PRIMARY);
    }

    public EngineWorkload(
            Simulation simulation, EnvironmentDecorator decorator, EngineShape shape, SimulatedCluster.Site site) {
        this.simulation = simulation;
        this.shape = shape;
        this.oracle = new BankOracle(simulation);
        this.engine = new EngineCluster(simulation, decorator, shape, site);
        this.cluster = engine.getCluster();
        this.operator = startObserver();
        this.reader = new BankReader(simulation, oracle, engine::pickGateway);
        this.clients = List.of(
                new BankProducer(simulation, oracle, engine::pickGateway, "first"),
                new BankProducer(simulation, oracle, engine::pickGateway, "second"),
                new BankSqlWriter(simulation, oracle, engine::pickGateway),
                new TableRecreator(simulation, oracle, engine::pickGateway),
                reader,
                createSubscriber(0),
                createSubscriber(0),
                createSubscriber(300),
                createSubscriber(300));
        clients.forEach(BankClient::start);
        this.schemaChanger = new SchemaChanger(simulation, oracle, engine::pickGateway);
        schemaChanger.setHasLimitedView(shape.resizing() != EngineShape.Resizing.NONE);
        schemaChanger.start();
    }

    @Override
    public SimulatedCluster getCluster() {
        return cluster;
    }

    /** Adds the loss of whole replica groups to the faults: first of one alone, and then of several among the other faults. */
    public void enableGroupLosses() {
        hasGroupLosses = true;
    }

    /** Places each new view in a random pool. Call it before the simulation runs. */
    PoolOperator addPools() {
        PoolOperator pools = new PoolOperator(engine, shape, oracle.pools, operator);
        schemaChanger.setPoolChooser(pools::choosePool);
        return pools;
    }

    /** Adds DDL that overlaps the backfills. */
    public void startUnrelatedChanges() {
        schemaChanger.startUnrelatedChanges();
    }

    /** Adds changes of columns and replacements of views. */
    public void startMigrations() {
        new Migrator(simulation, engine::pickGateway).start();
    }

    /** Returns the newest timestamp that each gateway has published. */
    public LongStream getPublishedTimestamps() {
        return engine.getPublishedTimestamps();
    }

    @Override
    public BooleanSupplier expectProgress() {
        long startTimestamp = simulation.getWallMillis();
        return () -> clients.stream().allMatch(client -> client.getProgressTimestamp() > startTimestamp)
                && getPublishedTimestamps().allMatch(timestamp -> timestamp > startTimestamp);
    }

    @Override
    public void prepareFaults() {
        if (hasGroupLosses) {
            // With resizing, a restarted worker may draw limits under which it cannot replay.
            if (shape.resizing() == EngineShape.Resizing.NONE) {
                operator.checkGroupRecoversAlone(shape.coordinator(), this::expectProgress);
            }
            operator.scheduleGroupLosses();
        }
        switch (shape.resizing()) {
            case NONE -> {}
            case AT_RANDOM_MOMENTS -> operator.scheduleOperations();
            case SWITCHING_LAYOUTS_AT_FIRST_FAULTS ->
                operator.approachLayoutSwitch(shape.coordinator().replicaCount());
        }
    }

    @Override
    public void checkHistory() {
        Scenario.waitUntil(simulation, Invariant.AS_OF_WINDOW, "reads of the past", reader.expectPastReads());
        long lastTimestamp = oracle.getSeenTimestamp(Duration.ZERO);
        Scenario.waitUntil(
                simulation, Invariant.RECOVERY, "the last checks", () -> oracle.getCheckedTimestamp() >= lastTimestamp);
        Scenario.waitUntil(
                simulation,
                Invariant.BOUNDED_STORAGE,
                "a checkpoint",
                () -> operator.getWorkerStatus().checkpointTimestamp() >= lastTimestamp);
        operator.waitUntilWorkersDrained(engine.getWorkerLimits());
        operator.waitUntilAdequateWorkersSettled(engine.getWorkerLimits());
        // The last check needs every worker to serve, which one cannot while its limits are too low for a view that its
        // peer computes.
        schemaChanger.setHasLimitedView(false);
        operator.waitUntilSettled(shape.coordinator());
        operator.waitUntilLogNodesDrained();
    }

    /** Returns the newest timestamp that any client has seen. */
    public long getSeenTimestamp() {
        return oracle.getSeenTimestamp(Duration.ZERO);
    }

    BankOracle getOracle() {
        return oracle;
    }

    public EngineCluster getEngine() {
        return engine;
    }

    private BankSubscriber createSubscriber(long minIntervalMillis) {
        return new BankSubscriber(simulation, oracle, engine::pickGateway, minIntervalMillis);
    }

    /** Starts the oracle and the operator on a machine outside the cluster. */
    private ClusterOperator startObserver() {
        List<Environment> started = new ArrayList<>();
        simulation.addNode(new Address("observer", 0), started::add);
        Messenger messenger = new Messenger(started.getFirst());
        List<Address> seeds = cluster.getNodes(NodeRole.SEQUENCER).stream()
                .map(SimulatedNode::getAddress)
                .toList();
        SequencerClient sequencers = new SequencerClient(messenger, seeds);
        oracle.followLog(messenger.getEnvironment(), sequencers);
        return new ClusterOperator(cluster, messenger, sequencers, Pools.DEFAULT);
    }
}
