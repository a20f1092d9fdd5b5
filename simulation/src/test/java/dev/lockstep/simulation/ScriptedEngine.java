package dev.lockstep.simulation;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.expression.Expressions;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.PreparedPlan;
import dev.lockstep.query.PlanPreparation;
import dev.lockstep.query.RowScan;
import dev.lockstep.query.Snapshot;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.simulation.engine.EngineCluster;
import dev.lockstep.simulation.engine.EngineShape;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.StorageOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A simulated cluster without faults, which a test drives one step at a time. Its tables have only integer columns. */
final class ScriptedEngine implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    final Simulation simulation;
    final EngineCluster engine;
    Gateway gateway;

    ScriptedEngine(long seed, String... pools) {
        this(seed, Duration.ofMinutes(10), pools);
    }

    ScriptedEngine(long seed, Duration inputRetention, String... pools) {
        this(new Simulation(seed), inputRetention, StorageOptions.DEFAULT, pools);
    }

    ScriptedEngine(Simulation simulation, Duration inputRetention, StorageOptions storage, String... pools) {
        this(simulation, inputRetention, storage, 1, pools);
    }

    ScriptedEngine(
            Simulation simulation, Duration inputRetention, StorageOptions storage, int replicaCount, String... pools) {
        this.simulation = simulation;
        EngineShape shape = EngineShape.createSingleGroup(simulation.getRandom(), replicaCount);
        engine = new EngineCluster(
                simulation,
                EnvironmentDecorator.NONE,
                new EngineShape(
                        new SimulatedCluster.Settings(3, 3, Duration.ofMillis(100), inputRetention, 300),
                        shape.coordinator(),
                        replicaCount,
                        1,
                        shape.gatewayCount(),
                        64 << 20,
                        shape.resizing(),
                        storage));
        waitForGateway();
        for (String pool : pools) {
            engine.getCluster().addNode(NodeRole.WORKER, pool);
        }
        runSeconds(2);
    }

    void waitForGateway() {
        runSeconds(1);
        gateway = engine.pickGateway();
        simulation.runUntil(gateway::isServing, TIMEOUT);
    }

    void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    <T> T waitFor(CompletableFuture<T> future) {
        simulation.runUntil(future::isDone, TIMEOUT);
        return future.join();
    }

    void runStatement(String sql) {
        Catalog base = gateway.getCachedCatalog();
        Catalog next = bindStatement(sql);
        waitFor(gateway.changeCatalog(next));
        next.listChangedViews(base).forEach(view -> waitFor(gateway.awaitView(next, view.id(), null)));
        runSeconds(1);
    }

    void replaceView(String name, String query) {
        String sql = "CREATE OR REPLACE MATERIALIZED VIEW %s AS %s".formatted(name, query);
        Catalog base = gateway.getCachedCatalog();
        waitFor(gateway.changeCatalog(base.buildNextVersion()
                .build()
                .withPreparedPlan(new PreparedPlan(
                        base.getVersion() + 1,
                        PlanPreparation.selectPlans(base, bindStatement(sql)),
                        List.of(),
                        List.of(base.getRelation(name).id()),
                        simulation.getWallMillis() + 15_000))));
        runSeconds(2);
        waitFor(gateway.changeCatalog(bindStatement(sql).withPreparedPlan(null)));
        runSeconds(1);
    }

    Catalog bindStatement(String sql) {
        Statement statement = Binder.bind(
                        gateway.getCachedCatalog(), SqlParser.parse(sql).getFirst(), List.of())
                .statement();
        return Optimizer.attachPlan(((Statement.ChangeCatalog) statement).catalog());
    }

    /** Inserts a row, or replaces the one with its key. */
    void writeRow(String table, long... words) {
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        builder.addChange(
                ChangeShape.forInsert(gateway.getCachedCatalog().getTable(table).definition()), words);
        waitFor(gateway.beginTransaction().commit(builder.buildChunk()));
    }

    /** Runs {@code action} at timestamps that {@code pool} skips. */
    void runWhilePaused(String pool, Runnable action) {
        engine.getCluster().getWorkers(pool).forEach(SimulatedNode::pause);
        runSeconds(1);
        action.run();
        engine.getCluster().getWorkers(pool).forEach(SimulatedNode::resume);
        runSeconds(2);
    }

    /** Returns the weight of each row's words. */
    Map<List<Long>, Long> readRows(Snapshot snapshot, String name) {
        var relation = snapshot.catalog().getRelation(name);
        List<Integer> columns =
                IntStream.range(0, relation.columns().size()).boxed().toList();
        RowScan scan = gateway.openScan(
                snapshot,
                new ReadRequest(relation.id(), snapshot.timestamp(), Expressions.TRUE, columns, ReadRequest.START));
        Batch rows = new Batch(columns.size());
        for (boolean isLast = false; !isLast; ) {
            RowScan.Result result = waitFor(scan.fetchPages());
            result.pages().forEach(page -> page.appendTo(rows, new ValuePool()));
            isLast = result.isLast();
        }
        return IntegratingSink.addRows(rows, Map.of());
    }

    @Override
    public void close() {
        engine.getCluster().close();
    }
}
