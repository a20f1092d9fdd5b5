package dev.lockstep.query.read;

import dev.lockstep.dataflow.ShardStatistics.OperatorStatistics;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.optimizer.explain.PlanPrinter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.query.Backend;
import dev.lockstep.query.StatementResult.Rows;
import dev.lockstep.query.Waiter;
import dev.lockstep.sql.statement.Statement.ExplainQuery;
import dev.lockstep.sql.statement.Statement.ExplainView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Answers EXPLAIN with the operators of the dataflow and their current state sizes. */
public record Explainer(Backend backend, Waiter waiter) {
    /** Shows the operators that the query would use, or share, if it became a materialized view now, and then how it reads its relations ad hoc. */
    public Rows explainQuery(ExplainQuery statement) {
        Catalog current = waiter.await(backend.fetchCatalog());
        CatalogView view = new CatalogView(
                current.getNextId(),
                "(query)",
                statement.columns(),
                true,
                statement.plan(),
                List.of(),
                "",
                List.copyOf(LogicalPlans.getScannedRelationIds(statement.plan())),
                CatalogView.DEFAULT_HISTORY_RETENTION);
        Catalog catalog = current.buildNextVersion().putRelation(view).build();
        List<String> lines = new ArrayList<>(PlanPrinter.printView(
                Optimizer.attachPlan(catalog).getPhysicalPlan(), catalog, view.id(), fetchStateBytes()));
        lines.addAll(
                new ScanExplainer(current, waiter.await(backend.fetchStatistics())).describeScans(statement.plan()));
        return createRows(lines);
    }

    public Rows explainView(ExplainView statement) {
        Catalog catalog = waiter.await(backend.fetchCatalog());
        PhysicalPlan plan = catalog.getPhysicalPlan();
        CatalogView view = statement.view();
        return createRows(
                view == null
                        ? PlanPrinter.printDataflow(plan, catalog, fetchStateBytes())
                        : PlanPrinter.printView(plan, catalog, view.id(), fetchStateBytes()));
    }

    private Map<String, Long> fetchStateBytes() {
        return waiter.await(backend.fetchStatistics()).stream()
                .flatMap(shard -> shard.operators().stream())
                .collect(Collectors.toMap(OperatorStatistics::stateName, OperatorStatistics::sizeBytes, Long::sum));
    }

    private static Rows createRows(List<String> lines) {
        return TextRows.create("EXPLAIN", "QUERY PLAN", lines);
    }
}
