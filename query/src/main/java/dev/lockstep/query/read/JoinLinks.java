package dev.lockstep.query.read;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.graph.Traverser;
import dev.lockstep.dataflow.index.IndexConditions;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the scans of an ad hoc query that its joins restrict to the values of other scans. */
final class JoinLinks {
    private static final int MAX_LINK_COUNT = 256;

    private final PhysicalPlan plan;
    private final Multiset<Integer> consumerCounts = HashMultiset.create();

    /** One of the columns that a scan returns. */
    record ScanColumn(int scanIndex, int column) {}

    /** The result does not depend on the rows whose word in {@code target} is not in {@code source}. */
    record Link(ScanColumn source, ScanColumn target) {}

    private record NodeColumn(int nodeId, int column) {}

    private JoinLinks(PhysicalPlan plan) {
        this.plan = plan;
        plan.nodes().forEach(node -> consumerCounts.addAll(node.inputs()));
    }

    static List<Link> findLinks(PhysicalPlan plan) {
        JoinLinks finder = new JoinLinks(plan);
        Set<Link> links = new LinkedHashSet<>();
        for (PhysicalNode node : plan.nodes()) {
            if (node.operator() instanceof Operator.Join join) {
                for (int key = 0; key < join.leftKeys().size() && links.size() < MAX_LINK_COUNT; key++) {
                    NodeColumn left = new NodeColumn(
                            node.inputs().getFirst(), join.leftKeys().get(key));
                    NodeColumn right = new NodeColumn(
                            node.inputs().getLast(), join.rightKeys().get(key));
                    finder.addLinks(left, right, links);
                    if (!join.kind().keepsUnmatchedRows()) {
                        finder.addLinks(right, left, links);
                    }
                }
            }
        }
        return List.copyOf(links);
    }

    /** A target's rows must reach no other operator on their way to the join. */
    private void addLinks(NodeColumn source, NodeColumn target, Set<Link> links) {
        for (ScanColumn restricted : findOrigins(target, column -> consumerCounts.count(column.nodeId) == 1)) {
            findOrigins(source, _ -> true).forEach(origin -> links.add(new Link(origin, restricted)));
        }
    }

    private List<ScanColumn> findOrigins(NodeColumn start, Predicate<NodeColumn> isTraversable) {
        Traverser<NodeColumn> traverser =
                Traverser.forGraph(column -> isTraversable.test(column) ? listInputColumns(column) : List.of());
        List<ScanColumn> origins = new ArrayList<>();
        for (NodeColumn column : traverser.breadthFirst(start)) {
            if (isTraversable.test(column)
                    && plan.getNode(column.nodeId).operator() instanceof Operator.Input(int index)) {
                origins.add(new ScanColumn(index, column.column));
            }
        }
        return origins;
    }

    /** Returns the input columns such that each output row needs, and depends only on, the rows that have its word in them. */
    private List<NodeColumn> listInputColumns(NodeColumn output) {
        PhysicalNode node = plan.getNode(output.nodeId);
        if (node.operator() instanceof Operator.Join join) {
            return listJoinedColumns(node, join, join.outputColumns().get(output.column));
        }
        int column = switch (node.operator()) {
            case Operator.Filter _, Operator.Exchange _, Operator.Index _ -> output.column;
            case Operator.Project project ->
                findCopiedColumn(project.expressions().get(output.column));
            case Operator.Combine combine -> findCopiedColumn(combine.keys().get(output.column));
            case Operator.Aggregate _
            when output.column < plan.getInput(node, 0).valueTypes().size() -> output.column;
            case Operator.OrderedAggregate aggregate when output.column < aggregate.keyCount() -> output.column;
            case Operator.TopK top when top.partitionColumns().contains(output.column) -> output.column;
            case Operator.Window window when window.partitionColumns().contains(output.column) -> output.column;
            default -> -1;
        };
        return column < 0 ? List.of() : List.of(new NodeColumn(node.inputs().getFirst(), column));
    }

    private List<NodeColumn> listJoinedColumns(PhysicalNode node, Operator.Join join, int column) {
        int leftWidth = plan.getInput(node, 0).valueTypes().size();
        int leftColumn =
                column < leftWidth ? column : findPartner(column - leftWidth, join.rightKeys(), join.leftKeys());
        int rightColumn =
                column < leftWidth ? findPartner(column, join.leftKeys(), join.rightKeys()) : column - leftWidth;
        boolean needsMatch = !join.kind().keepsUnmatchedRows();
        List<NodeColumn> columns = new ArrayList<>();
        if (leftColumn >= 0 && (needsMatch || column < leftWidth)) {
            columns.add(new NodeColumn(node.inputs().getFirst(), leftColumn));
        }
        if (needsMatch
                && rightColumn >= 0
                && rightColumn < plan.getInput(node, 1).valueTypes().size()) {
            columns.add(new NodeColumn(node.inputs().getLast(), rightColumn));
        }
        return columns;
    }

    private static int findPartner(int column, List<Integer> keys, List<Integer> otherKeys) {
        return keys.contains(column) ? otherKeys.get(keys.indexOf(column)) : -1;
    }

    private static int findCopiedColumn(Expression expression) {
        ColumnReference column = IndexConditions.findColumn(expression);
        return column != null && WordComparator.forType(column.type()).isEqualityIdentity() ? column.index() : -1;
    }
}
