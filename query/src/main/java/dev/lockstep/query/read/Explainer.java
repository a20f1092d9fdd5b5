package dev.lockstep.query.read;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.ShardStatistics.OperatorStatistics;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.optimizer.explain.PlanPrinter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.query.Backend;
import dev.lockstep.query.RowCursor;
import dev.lockstep.query.StatementResult.Rows;
import dev.lockstep.query.Waiter;
import dev.lockstep.sql.statement.Statement.ExplainQuery;
import dev.lockstep.sql.statement.Statement.ExplainView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers EXPLAIN with the operators of the dataflow and their current state sizes. */
public record Explainer(Backend backend, Waiter waiter) {
    /** Shows the operators that the query would use, or share, if it became a materialized view now, and then how it reads its relations ad hoc. */
    public Rows explainQuery(ExplainQuery statement) {
        return createRows(describeQuery(statement));
    }

    private List<String> describeQuery(ExplainQuery statement) {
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
        return lines;
    }

    public Rows explainView(ExplainView statement) {
        Catalog catalog = waiter.await(backend.fetchCatalog());
        PhysicalPlan plan = catalog.getPhysicalPlan();
        CatalogView view = statement.view();
        Set<String> pools = view == null
                ? Sets.union(catalog.listPools(), Set.of(Pools.DEFAULT))
                : Set.of(catalog.getPlacement(view.id()).pool());
        Collection<LoadSample> samples = statement.analyzes()
                ? LoadSample.samplePools(backend, waiter, pools).values()
                : List.of();
        Map<String, Long> stateBytes = statement.analyzes()
                ? sumStateBytes(samples.stream()
                        .flatMap(sample -> sample.later().stream())
                        .toList())
                : fetchStateBytes();
        return createRows(
                view == null
                        ? PlanPrinter.printDataflow(plan, catalog, stateBytes, describeLoads(samples))
                        : PlanPrinter.printView(plan, catalog, view.id(), stateBytes, describeLoads(samples)));
    }

    /** Runs the query, and appends its row count and duration to its plan. */
    public Rows analyzeQuery(ExplainQuery explanation, Supplier<Rows> query) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        long rowCount = 0;
        try (RowCursor cursor = query.get().cursor()) {
            for (Batch batch; (batch = cursor.fetchBatch()) != null; ) {
                rowCount += batch.getRowCount();
            }
        }
        String duration = String.format(
                Locale.ROOT, "Execution Time: %.3f ms", stopwatch.elapsed().toNanos() / 1e6);
        return createRows(Stream.concat(describeQuery(explanation).stream(), Stream.of("Rows: " + rowCount, duration))
                .toList());
    }

    private static Map<String, String> describeLoads(Collection<LoadSample> samples) {
        Map<String, Double> fractions = new HashMap<>();
        Map<String, Long> rowCounts = new HashMap<>();
        Map<String, Long> nanos = new HashMap<>();
        for (LoadSample sample : samples) {
            sample.<String>computeBusyFractions(shard -> shard.operators().stream()
                            .collect(Collectors.toMap(OperatorStatistics::stateName, OperatorStatistics::selfNanos)))
                    .forEach((name, fraction) -> fractions.merge(name, fraction, Math::max));
            sample.later().stream().flatMap(shard -> shard.operators().stream()).forEach(operator -> {
                rowCounts.merge(operator.stateName(), operator.inputRowCount(), Long::sum);
                nanos.merge(operator.stateName(), operator.selfNanos(), Long::sum);
            });
        }
        return Maps.toMap(
                fractions.keySet(),
                name -> String.format(
                        Locale.ROOT,
                        " [%d rows in %.1f ms; now %.1f%% busy]",
                        rowCounts.get(name),
                        nanos.getOrDefault(name, 0L) / 1e6,
                        100 * fractions.getOrDefault(name, 0.0)));
    }

    private Map<String, Long> fetchStateBytes() {
        return sumStateBytes(waiter.await(backend.fetchStatistics()));
    }

    private static Map<String, Long> sumStateBytes(List<ShardStatistics> shards) {
        return shards.stream()
                .flatMap(shard -> shard.operators().stream())
                .collect(Collectors.toMap(OperatorStatistics::stateName, OperatorStatistics::sizeBytes, Long::sum));
    }

    private static Rows createRows(List<String> lines) {
        return TextRows.create("EXPLAIN", "QUERY PLAN", lines);
    }
}
