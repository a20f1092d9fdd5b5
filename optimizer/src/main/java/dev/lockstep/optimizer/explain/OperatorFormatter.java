package dev.lockstep.optimizer.explain;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.List;
import java.util.stream.Collectors;

/** Describes one node of a plan on one line. */
final class OperatorFormatter {
    private final Catalog catalog;

    private final ColumnNames names;

    OperatorFormatter(PhysicalPlan plan, Catalog catalog) {
        this.catalog = catalog;

        this.names = new ColumnNames(plan, catalog);
    }

    String formatNode(PhysicalNode node) {
        String inputs = node.inputs().stream().map(input -> " #" + input).collect(Collectors.joining());
        return "#%d stage %d: %s%s %s"
                .formatted(
                        node.id(),
                        node.stage(),
                        node.operator().getClass().getSimpleName(),
                        inputs,
                        formatDetails(node))
                .strip();
    }

    private String formatDetails(PhysicalNode node) {
        String outputs = formatList(names.getValueNames(node.id()));
        return switch (node.operator()) {
            case Operator.Scan scan -> catalog.getRelation(scan.tableId()).name() + " " + outputs;

            case Operator.Constant constant -> constant.rows().size() + " rows";
            case Operator.Filter filter ->
                names.formatExpression(filter.predicate(), node) + (filter.keepErrors() ? ", keeping errors" : "");
            case Operator.Project _, Operator.WorkingTable _ -> outputs;
            case Operator.Recursion recursion -> outputs + (recursion.isDistinct() ? ", distinct" : "");
            case Operator.Combine combine ->
                (combine.hashed() ? "hashed " : "")
                        + outputs
                        + (combine.measures().isEmpty()
                                ? ""
                                : " measures " + formatList(names.getMeasureNames(node.id())));
            case Operator.Exchange exchange ->
                exchange.columns().isEmpty() ? "to one shard" : "by " + formatColumns(exchange.columns(), node);
            case Operator.Index index -> outputs + " by " + formatColumns(index.keyColumns(), node);
            case Operator.Union _, Operator.Input _ -> "";
            case Operator.Aggregate _ -> "by " + formatList(names.getInputNames(node));
            case Operator.OrderedAggregate _ -> outputs;
            case Operator.Join join -> formatJoin(join, node);
            case Operator.TopK topK ->
                formatOrdering(topK.partitionColumns(), topK.ordering(), node)
                        + (topK.limit() == LogicalPlan.TopK.UNLIMITED ? "" : " limit " + topK.limit())
                        + (topK.offset() == 0 ? "" : " offset " + topK.offset())
                        + (node.distribution().isHashedWithin(topK.partitionColumns()) ? "" : ", on each shard");
            case Operator.Window window ->
                outputs + " " + formatOrdering(window.partitionColumns(), window.ordering(), node);
            case Operator.TemporalFilter filter ->
                "now() " + ScalarFunction.valueOf(filter.comparison().name()).getDisplayName() + " "
                        + names.formatExpression(filter.bound(), node);
            case Operator.Sink sink -> formatSink(sink, node);
        };
    }

    private String formatJoin(Operator.Join join, PhysicalNode node) {
        String access = switch (join.rightAccess()) {
            case TABLE -> "probing the table";
            case UNIQUE -> "probing the index";
            case EXTENSION -> "probing the index and the table";
            case MULTIMAP -> "with many right rows per key";
        };
        return join.kind() + " on " + formatColumns(join.leftKeys(), node)
                + formatCondition(names.formatExpression(join.residual(), node), join.residual()) + ", " + access
                + (join.comparisons().isEmpty()
                        ? ""
                        : ", sorted for " + formatList(names.formatExpressions(join.comparisons(), node)));
    }

    private String formatSink(Operator.Sink sink, PhysicalNode node) {
        return catalog.getRelation(sink.routes().getFirst().viewId()).name()
                + (sink.routeColumns().isEmpty()
                        ? ""
                        : " and " + (sink.routes().size() - 1) + " more, routed by "
                                + formatColumns(sink.routeColumns(), node))
                + formatCondition(names.formatExpression(sink.predicate(), node), sink.predicate())
                + (sink.readsInputState() ? ", read from the aggregate" : "");
    }

    private String formatOrdering(List<Integer> partitionColumns, List<SortKey> ordering, PhysicalNode node) {
        return "partition by " + formatColumns(partitionColumns, node) + " order by "
                + formatList(Scalars.mapAll(
                        ordering,
                        key -> names.formatExpression(key.expression(), node) + (key.descending() ? " DESC" : "")));
    }

    private static String formatCondition(String text, Expression condition) {
        return condition.equals(Expressions.TRUE) ? "" : " where " + text;
    }

    private String formatColumns(List<Integer> columns, PhysicalNode node) {
        return formatList(Scalars.mapAll(columns, names.getInputNames(node)::get));
    }

    private static String formatList(List<String> elements) {
        return "(" + String.join(", ", elements) + ")";
    }
}
