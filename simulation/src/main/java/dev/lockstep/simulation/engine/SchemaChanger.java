package dev.lockstep.simulation.engine;

import dev.lockstep.core.Pools;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Creates the bank's schema, and then keeps dropping and recreating one view, which has to backfill each time. */
public final class SchemaChanger {
    private final Simulation simulation;
    private final Supplier<Gateway> gateways;
    private final BankOracle oracle;
    private boolean hasLimitedView;
    private Supplier<String> poolChooser = () -> Pools.DEFAULT;

    SchemaChanger(Simulation simulation, BankOracle oracle, Supplier<Gateway> gateways) {
        this.oracle = oracle;
        this.simulation = simulation;
        this.gateways = gateways;
    }

    /** Sets whether {@link BankRelation#PAIRS} should exist. It is rebuilt whenever it has been suspended. */
    void setHasLimitedView(boolean hasView) {
        hasLimitedView = hasView;
    }

    /** Sets the source of each new view's pool. */
    void setPoolChooser(Supplier<String> chooser) {
        poolChooser = chooser;
    }

    void start() {
        Gateway gateway = gateways.get();
        Catalog catalog = gateway.getCachedCatalog();
        boolean hasSchema = catalog.findRelation(BankRelation.TOTAL.getSqlName()) != null;
        if (catalog.getVersion() > 0) {
            List<String> statements = hasSchema
                    ? Stream.concat(Stream.of(toggleView(catalog)), maintainLimitedView(gateway, catalog))
                            .toList()
                    : Stream.of(BankRelation.values())
                            .filter(relation -> relation != BankRelation.PAIRS || hasLimitedView)
                            .map(relation -> relation.getDefinition(poolChooser.get()))
                            .toList();
            commitCatalog(simulation, gateway, applyStatements(catalog, statements), oracle.hasStandby());
        }
        simulation.schedule(Duration.ofMillis(hasSchema ? simulation.getRandom().nextInt(8_000) : 300), this::start);
    }

    /** Keeps creating and dropping a small view, which overtakes the backfills of the others. */
    void startUnrelatedChanges() {
        Gateway gateway = gateways.get();
        Catalog catalog = gateway.getCachedCatalog();
        if (catalog.findRelation("branches") != null) {
            runStatements(
                    simulation,
                    gateway,
                    catalog,
                    List.of(
                            catalog.findRelation("branch_ids") == null
                                    ? "CREATE MATERIALIZED VIEW branch_ids AS SELECT id FROM branches"
                                    : "DROP MATERIALIZED VIEW branch_ids"));
        }
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextInt(400)), this::startUnrelatedChanges);
    }

    /** Commits statements on top of catalog. Only a retryable failure is allowed. */
    public static void runStatements(Simulation simulation, Gateway gateway, Catalog catalog, List<String> statements) {
        commitCatalog(simulation, gateway, applyStatements(catalog, statements));
    }

    static void commitCatalog(Simulation simulation, Gateway gateway, Catalog next) {
        commitCatalog(simulation, gateway, next, false);
    }

    private static void commitCatalog(Simulation simulation, Gateway gateway, Catalog next, boolean hasStandby) {
        gateway.changeCatalog(next).whenComplete((_, failure) -> {
            if (failure != null) {
                simulation.schedule(Duration.ZERO, () -> BankClient.checkFailure(failure, List.of(), hasStandby));
            }
        });
    }

    private Stream<String> maintainLimitedView(Gateway gateway, Catalog catalog) {
        String name = BankRelation.PAIRS.getSqlName();
        CatalogRelation view = catalog.findRelation(name);
        if (view == null) {
            return Stream.empty();
        }
        if (!hasLimitedView) {
            return Stream.of("DROP MATERIALIZED VIEW " + name);
        }
        return gateway.getFailedViews().containsKey(view.id())
                ? Stream.of("REFRESH MATERIALIZED VIEW " + name)
                : Stream.empty();
    }

    private String toggleView(Catalog catalog) {
        String name = BankRelation.POSTED.getSqlName();
        return catalog.findRelation(name) == null
                ? BankRelation.POSTED.getDefinition(poolChooser.get())
                : "DROP MATERIALIZED VIEW " + name;
    }

    static Catalog applyStatements(Catalog base, List<String> statements) {
        Catalog catalog = base;
        for (String sql : statements) {
            Statement statement = Binder.bind(catalog, SqlParser.parse(sql).getFirst(), List.of())
                    .statement();
            catalog = Objects.requireNonNullElse(((Statement.ChangeCatalog) statement).catalog(), catalog);
        }
        return Optimizer.attachPlan(catalog.withVersion(base.getVersion() + 1));
    }
}
