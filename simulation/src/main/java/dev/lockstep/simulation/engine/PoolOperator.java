package dev.lockstep.simulation.engine;

import dev.lockstep.backup.archive.Archive;
import dev.lockstep.core.Pools;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.ReadOptions;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.Scenario;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.state.StateStore;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Adds two pools to a running cluster, and then pauses, resizes and rebuilds them, and moves views among them. */
final class PoolOperator {
    private static final List<String> POOLS = List.of("risk", "audit");
    private static final int MAX_PAUSE_MILLIS = 1_000;

    /** The default pool retains input for up to this long, which exceeds the lease of any other under a short retention. */
    private static final Duration OUTAGE_DURATION = Duration.ofMillis(2 * StateStore.HISTORY_MILLIS);

    private final Simulation simulation;
    private final RandomGenerator random;
    private final EngineCluster engine;
    private final EngineShape shape;
    private final PoolOracle oracle;
    private final List<ClusterOperator> operators;
    private boolean isStopped;

    PoolOperator(EngineCluster engine, EngineShape shape, PoolOracle oracle, ClusterOperator defaultOperator) {
        this.simulation = engine.getCluster().getSimulation();
        this.random = simulation.getRandom();
        this.engine = engine;
        this.shape = shape;
        this.oracle = oracle;
        this.operators = POOLS.stream().map(defaultOperator::selectPool).toList();
        oracle.setBuiltTimestamp(Long.MAX_VALUE);
        for (String pool : POOLS) {
            int workerCount = random.nextInt(1, 2 * shape.coordinator().replicaCount() + 1);
            simulation.schedule(
                    Duration.ofMillis(random.nextInt(8_000)),
                    () -> IntStream.range(0, workerCount)
                            .forEach(_ -> engine.getCluster().addNode(NodeRole.WORKER, pool)));
        }
    }

    /** Gives another cluster workers for the same pools. */
    void addWorkersTo(SimulatedCluster successor) {
        POOLS.forEach(pool ->
                IntStream.range(0, random.nextInt(1, 4)).forEach(_ -> successor.addNode(NodeRole.WORKER, pool)));
    }

    /** Starts the operations, and returns the timestamp of a base that has a checkpoint of each pool. */
    long startOperationsAndAwaitBase(Archive archive) {
        startOperations(random.nextBoolean());
        Scenario.waitUntil(
                simulation,
                Invariant.RECOVERY,
                "a base with all pools",
                () -> archive.getBases()
                        .findLastObject()
                        .filter(base -> base.poolLineages().keySet().containsAll(POOLS))
                        .isPresent());
        return archive.findBase(Long.MAX_VALUE).timestamp();
    }

    String choosePool() {
        return random.nextInt(3) == 0 ? Pools.DEFAULT : chooseOtherPool();
    }

    void startOperations(boolean movesViews) {
        waitUntilBuilt();
        POOLS.forEach(this::pauseRepeatedly);
        if (shape.resizing() != EngineShape.Resizing.NONE) {
            operators.getFirst().scheduleOperations();
        }
        if (movesViews) {
            moveViewsRepeatedly();
        }
    }

    /** Keeps a pool down until the log has dropped its input, and then starts it again. */
    void rebuildPool() {
        waitUntilBuilt();
        String pool = chooseOtherPool();
        List<SimulatedNode> workers = engine.getCluster().getWorkers(pool);
        long killTimestamp = simulation.getWallMillis();
        oracle.setBuiltTimestamp(Long.MAX_VALUE);
        workers.forEach(SimulatedNode::kill);
        simulation.runFor(OUTAGE_DURATION);
        Scenario.waitUntil(
                simulation,
                Invariant.BOUNDED_STORAGE,
                "the dead pool's lease to end",
                () -> engine.getCluster().getSequencers().stream()
                        .allMatch(sequencer -> sequencer.getLeases().getInputTimestamp() > killTimestamp));
        workers.forEach(SimulatedNode::start);
        waitUntilBuilt();
    }

    /** Ends the operations, and waits until every pool has a new checkpoint. */
    void stopOperations() {
        isStopped = true;
        long stopTimestamp = simulation.getWallMillis();
        Scenario.waitUntil(
                simulation,
                Invariant.BOUNDED_STORAGE,
                "a checkpoint of each pool",
                () -> operators.stream()
                        .allMatch(operator -> operator.getWorkerStatus().checkpointTimestamp() >= stopTimestamp));
    }

    void waitUntilSettled() {
        operators.forEach(operator -> operator.waitUntilSettled(shape.coordinator()));
    }

    private String chooseOtherPool() {
        return POOLS.get(random.nextInt(POOLS.size()));
    }

    private void waitUntilBuilt() {
        List<Long> builtTimestamps = new ArrayList<>();
        Scenario.waitUntil(simulation, Invariant.RECOVERY, "the pools to build their views", () -> {
            Gateway gateway = engine.pickGateway();
            Catalog catalog = gateway.getCachedCatalog();
            Set<Integer> viewIds = catalog.getPlacements().keySet();
            gateway.acquireSnapshot(ReadOptions.STRICT.withRelations(catalog, viewIds))
                    .thenAccept(snapshot -> gateway.areViewsActive(snapshot, viewIds)
                            .thenAccept(areActive -> {
                                if (areActive) {
                                    builtTimestamps.add(snapshot.timestamp());
                                }
                            }));
            return !builtTimestamps.isEmpty()
                    && operators.stream()
                            .allMatch(operator -> operator.getWorkerStatus().isServing());
        });
        oracle.setBuiltTimestamp(builtTimestamps.getLast());
    }

    /** A simulated step takes almost no time, so only a pause makes a whole pool skip timestamps. */
    private void pauseRepeatedly(String pool) {
        simulation.schedule(Duration.ofMillis(random.nextInt(3 * MAX_PAUSE_MILLIS)), () -> {
            if (!isStopped) {
                List<SimulatedNode> workers = engine.getCluster().getWorkers(pool).stream()
                        .filter(SimulatedNode::isRunning)
                        .toList();
                workers.forEach(SimulatedNode::pause);
                simulation.schedule(Duration.ofMillis(random.nextInt(MAX_PAUSE_MILLIS)), () -> {
                    workers.stream().filter(SimulatedNode::isRunning).forEach(SimulatedNode::resume);
                    pauseRepeatedly(pool);
                });
            }
        });
    }

    private void moveViewsRepeatedly() {
        Gateway gateway = engine.pickGateway();
        Catalog catalog = gateway.getCachedCatalog();
        String name = BankRelation.VIEWS
                .get(random.nextInt(BankRelation.VIEWS.size()))
                .getSqlName();
        if (catalog.findRelation(name) != null) {
            SchemaChanger.runStatements(
                    simulation,
                    gateway,
                    catalog,
                    List.of("ALTER MATERIALIZED VIEW %s SET (pool = '%s')".formatted(name, choosePool())));
        }
        if (!isStopped) {
            simulation.schedule(Duration.ofMillis(random.nextInt(2_000)), this::moveViewsRepeatedly);
        }
    }
}
