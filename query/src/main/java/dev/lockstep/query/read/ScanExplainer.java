package dev.lockstep.query.read;

import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.index.ChunkKeys;
import dev.lockstep.dataflow.index.IndexConditions;
import dev.lockstep.dataflow.index.IndexStatistics;
import dev.lockstep.dataflow.index.RowIndexes;
import dev.lockstep.dataflow.read.Reduction;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.optimizer.QueryPlan;
import dev.lockstep.optimizer.ScanRequest;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogIndex;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Describes how the shards read each relation of an ad hoc query. {@code shards} supply the sizes of the indexes. */
record ScanExplainer(Catalog catalog, List<ShardStatistics> shards) {
    /** Returns a line for each scan that can use an index, the keys of a join, or a {@link Reduction}. */
    List<String> describeScans(LogicalPlan query) {
        long timestamp =
                shards.stream().mapToLong(ShardStatistics::timestamp).max().orElse(0);
        LogicalPlan plan = Optimizer.bindNow(query, timestamp);
        QueryPlan queryPlan = Optimizer.planQuery(catalog, plan, timestamp);
        ScanReductions reductions = new ScanReductions(plan);
        List<JoinLinks.Link> links = JoinLinks.findLinks(queryPlan.plan());
        List<String> lines = new ArrayList<>();
        for (ScanRequest scan : queryPlan.scans()) {
            List<Integer> joinedColumns = links.stream()
                    .map(JoinLinks.Link::target)
                    .filter(target -> queryPlan.scans().get(target.scanIndex()).equals(scan))
                    .map(target -> scan.columns().get(target.column()))
                    .toList();
            List<String> methods = listMethods(scan, reductions, joinedColumns);
            if (!methods.isEmpty()) {
                lines.add("Ad hoc: Read %s %s"
                        .formatted(catalog.getRelation(scan.relationId()).name(), String.join(", ", methods)));
            }
        }
        return lines;
    }

    private List<String> listMethods(ScanRequest scan, ScanReductions reductions, List<Integer> joinedColumns) {
        Reduction reduction = reductions.findReduction(scan);
        CatalogRelation relation = catalog.getRelation(scan.relationId());
        boolean isKeyless =
                relation instanceof CatalogTable table && !table.definition().hasPrimaryKey();
        List<CatalogIndex> indexes = catalog.getIndexes(relation.id());
        IndexConditions conditions = IndexConditions.forRead(scan.filter(), new ValuePool());
        Map<CatalogIndex, String> purposes = new LinkedHashMap<>();
        (isKeyless
                        ? ChunkKeys.selectIndexes(indexes, relation.columns(), conditions)
                        : RowIndexes.selectIndexes(indexes, conditions))
                .forEach(index -> purposes.put(index, "filtered by"));
        Reduction.FirstRows ordered = Reduction.findColumnOrder(reduction, reductions.getCheckedFilter(scan));
        if (ordered != null && ordered.ordering().getFirst().expression() instanceof ColumnReference column) {
            (isKeyless
                            ? ChunkKeys.selectOrderedIndex(indexes, conditions, column)
                            : RowIndexes.selectOrderedIndex(indexes, conditions, column.index()))
                    .ifPresent(index -> purposes.put(index, "ordered by"));
        }
        indexes.stream()
                .filter(index -> joinedColumns.contains(index.getColumns().getFirst()))
                .forEach(index -> purposes.putIfAbsent(index, "joined by"));
        List<String> methods = new ArrayList<>();
        purposes.forEach(
                (index, purpose) -> methods.add("%s index %s%s".formatted(purpose, index.name(), formatState(index))));
        if (reduction != null) {
            methods.add(
                    reduction instanceof Reduction.FirstRows first
                            ? "top %d on the shards".formatted(first.limit())
                            : "aggregated on the shards");
        }
        return methods;
    }

    private String formatState(CatalogIndex index) {
        List<IndexStatistics> states = shards.stream()
                .map(shard -> shard.indexes().get(index.id()))
                .filter(Objects::nonNull)
                .toList();
        long sizeBytes = states.stream().mapToLong(IndexStatistics::sizeBytes).sum();
        return (sizeBytes == 0 ? "" : String.format(Locale.ROOT, " [state %.1f MiB]", sizeBytes / (double) (1 << 20)))
                + (states.stream().allMatch(IndexStatistics::isComplete) ? "" : " [incomplete]");
    }
}
