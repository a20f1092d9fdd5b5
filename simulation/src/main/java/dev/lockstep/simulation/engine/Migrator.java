package dev.lockstep.simulation.engine;

import dev.lockstep.core.Pools;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.PreparedPlan;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.query.PlanPreparation;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Adds and drops columns under the bank's writers, which keep the original definitions, and replaces views by variants that omit some
 * accounts. It adopts or discards a prepared plan at a random time, whether or not the workers are ready.
 */
record Migrator(Simulation simulation, Supplier<Gateway> gateways) {
    private static final String SOME_ACCOUNTS =
            "(SELECT id, branch, owner, balance FROM accounts WHERE id % 3 <> 0 AND tier = 'the default tier') accounts";
    private static final List<BankRelation> REPLACED_VIEWS = List.of(
            BankRelation.TOTAL,
            BankRelation.REGIONS,
            BankRelation.RICHEST,
            BankRelation.RANKED,
            BankRelation.QUOTIENTS);

    /** Returns the part of {@code state} that a relation's definition in {@code catalog} reads. */
    static BankState selectInput(BankState state, Catalog catalog, BankRelation relation) {
        if (!omitsAccounts(catalog, relation)) {
            return state;
        }
        BankState selected = state.copyState();
        selected.accounts.keySet().removeIf(id -> id % 3 == 0);
        return selected;
    }

    private static boolean omitsAccounts(Catalog catalog, BankRelation relation) {
        return catalog.findRelation(relation.getSqlName()) instanceof CatalogView view
                && view.queryText().contains(SOME_ACCOUNTS);
    }

    void start() {
        Gateway gateway = gateways.get();
        Catalog catalog = gateway.getCachedCatalog();
        if (catalog.findRelation(BankRelation.TOTAL.getSqlName()) != null) {
            SchemaChanger.commitCatalog(simulation, gateway, chooseNextVersion(catalog));
        }
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextInt(2_500)), this::start);
    }

    private Catalog chooseNextVersion(Catalog catalog) {
        PreparedPlan prepared = catalog.findPreparedPlan();
        if (prepared != null) {
            if (simulation.getRandom().nextInt(5) == 0) {
                return catalog.buildNextVersion().build().withPreparedPlan(null);
            }
            Catalog next = replaceViews(catalog, prepared.replacedViewIds());
            // The plans are outdated after DDL in another pool. The commit must then fail, if it is attempted.
            return PlanPreparation.selectPlans(catalog, next).equals(prepared.plans())
                            || simulation.getRandom().nextBoolean()
                    ? next.withPreparedPlan(null)
                    : preparePlans(catalog, prepared.replacedViewIds());
        }
        if (catalog.getTable("accounts").evolution().initialValues().isEmpty()
                || simulation.getRandom().nextInt(3) == 0) {
            return SchemaChanger.applyStatements(
                    catalog,
                    Stream.of("accounts", "postings")
                            .map(
                                    "ALTER TABLE %s ADD IF NOT EXISTS tier text NOT NULL DEFAULT 'the default tier', DROP IF EXISTS note, ADD note bigint"
                                            ::formatted)
                            .toList());
        }
        List<Integer> viewIds = REPLACED_VIEWS.stream()
                .filter(view ->
                        view == BankRelation.TOTAL || simulation.getRandom().nextBoolean())
                .map(view -> catalog.getRelation(view.getSqlName()).id())
                .toList();
        return preparePlans(catalog, viewIds);
    }

    private Catalog preparePlans(Catalog catalog, List<Integer> viewIds) {
        Map<String, PhysicalPlan> plans = PlanPreparation.selectPlans(catalog, replaceViews(catalog, viewIds));
        return catalog.buildNextVersion()
                .build()
                .withPreparedPlan(new PreparedPlan(
                        catalog.getVersion() + 1, plans, List.of(), viewIds, simulation.getWallMillis() + 15_000));
    }

    private static Catalog replaceViews(Catalog catalog, List<Integer> viewIds) {
        return SchemaChanger.applyStatements(
                catalog,
                REPLACED_VIEWS.stream()
                        .filter(view -> viewIds.contains(
                                catalog.getRelation(view.getSqlName()).id()))
                        .map(view -> view.getDefinition(Pools.DEFAULT)
                                .replace("CREATE", "CREATE OR REPLACE")
                                .replace(
                                        "FROM accounts",
                                        "FROM " + (omitsAccounts(catalog, view) ? "accounts" : SOME_ACCOUNTS)))
                        .toList());
    }
}
