package dev.lockstep.simulation.engine;

import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.simulation.Invariant;
import dev.lockstep.simulation.Scenario;
import dev.lockstep.simulation.Workload;
import dev.lockstep.simulation.cluster.EnvironmentDecorator;
import dev.lockstep.simulation.cluster.SimulatedCluster;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The {@link EngineWorkload} with named snapshots and bases, which are read after the undo logs and the checkpoints of their timestamps are gone. */
public final class HistoryWorkload implements Workload {
    private static final Duration AGING_DURATION = Duration.ofSeconds(110);

    private final Simulation simulation;
    private final EngineWorkload workload;
    private final Optional<PoolOperator> pools;
    private final HistoryClient client;

    public HistoryWorkload(Simulation simulation, EngineShape shape, boolean hasPools) {
        this.simulation = simulation;
        this.workload = new EngineWorkload(simulation, EnvironmentDecorator.NONE, shape);
        this.pools = hasPools ? Optional.of(workload.addPools()) : Optional.empty();
        this.client = new HistoryClient(simulation, workload.getOracle(), workload.getEngine()::pickGateway, true);
        if (!hasPools) {
            workload.startMigrations();
        }
    }

    @Override
    public SimulatedCluster getCluster() {
        return workload.getCluster();
    }

    @Override
    public BooleanSupplier expectProgress() {
        return workload.expectProgress();
    }

    @Override
    public void prepareFaults() {
        client.start();
        Scenario.waitUntil(simulation, Invariant.RECOVERY, "the longer retentions", this::tryExtendRetentions);
        Scenario.waitUntil(
                simulation,
                Invariant.RECOVERY,
                "a snapshot and a base",
                () -> client.hasSnapshots()
                        && getCluster().getSequencers().stream()
                                .anyMatch(sequencer -> !sequencer
                                        .getLeases()
                                        .findLeases("bases/")
                                        .isEmpty()));
        pools.ifPresent(operator -> operator.startOperations(true));
        workload.prepareFaults();
    }

    @Override
    public void checkHistory() {
        pools.ifPresent(PoolOperator::stopOperations);
        workload.checkHistory();
        client.stopChangingSnapshots();
        simulation.runFor(AGING_DURATION);
        Scenario.waitUntil(
                simulation, Invariant.AS_OF_WINDOW, "reads of snapshots and old timestamps", client.expectReads());
    }

    /** Returns whether half of the views have a retention that gives them bases. */
    private boolean tryExtendRetentions() {
        Gateway gateway = workload.getEngine().pickGateway();
        Catalog catalog = gateway.getCachedCatalog();
        List<String> statements = Stream.of(BankRelation.RANKED, BankRelation.QUOTIENTS, BankRelation.TOTAL)
                .map(BankRelation::getSqlName)
                .filter(name ->
                        catalog.getMaterializedView(name).historyRetention().toDays() == 0)
                .map("ALTER MATERIALIZED VIEW %s SET (history_retention = '1 day')"::formatted)
                .toList();
        if (!statements.isEmpty()) {
            SchemaChanger.runStatements(simulation, gateway, catalog, statements);
        }
        return statements.isEmpty();
    }
}
