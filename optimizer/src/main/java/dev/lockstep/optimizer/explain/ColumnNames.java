package dev.lockstep.optimizer.explain;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionFormatter;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.physical.Measure;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Names each column of a plan after the table column or the expression that it comes from. */
final class ColumnNames {
    private static final int MAX_NAME_LENGTH = 60;

    private final Map<Integer, List<String>> values = new HashMap<>();
    private final Map<Integer, List<String>> measures = new HashMap<>();

    ColumnNames(PhysicalPlan plan, Catalog catalog) {
        for (PhysicalNode node : plan.nodes()) {
            values.put(
                    node.id(),
                    Scalars.mapAll(
                            deriveValueNames(node, catalog), name -> Ascii.truncate(name, MAX_NAME_LENGTH, "...")));
            measures.put(node.id(), deriveMeasureNames(node));
        }
    }

    List<String> getValueNames(int nodeId) {
        return requireNonNull(values.get(nodeId));
    }

    List<String> getMeasureNames(int nodeId) {
        return requireNonNull(measures.get(nodeId));
    }

    /** Returns the names to which the node's expressions refer: for a join, the left and then the right ones. */
    List<String> getInputNames(PhysicalNode node) {
        return node.inputs().stream()
                .flatMap(input -> getValueNames(input).stream())
                .toList();
    }

    String formatExpression(Expression expression, PhysicalNode node) {
        return ExpressionFormatter.format(expression, getInputNames(node)::get);
    }

    String formatCall(Enum<?> function, List<Expression> arguments, PhysicalNode node) {
        return function.name().toLowerCase(Locale.ROOT) + "(" + String.join(", ", formatExpressions(arguments, node))
                + ")";
    }

    List<String> formatExpressions(List<Expression> expressions, PhysicalNode node) {
        return Scalars.mapAll(expressions, expression -> formatExpression(expression, node));
    }

    private List<String> deriveValueNames(PhysicalNode node, Catalog catalog) {
        List<String> input = getInputNames(node);
        return switch (node.operator()) {
            case Operator.Scan scan -> listStoredNames(catalog.getRelation(scan.tableId()), scan.columns());
            case Operator.Constant _, Operator.Input _ ->
                Scalars.mapAll(Scalars.listIndexes(node.valueTypes().size()), index -> "column" + (index + 1));
            case Operator.WorkingTable _ ->
                Scalars.mapAll(
                        Scalars.listIndexes(node.valueTypes().size()),
                        index -> index == 0 ? "iteration" : "column" + index);
            case Operator.Project project -> formatExpressions(project.expressions(), node);
            case Operator.Combine combine -> formatExpressions(combine.keys(), node);
            case Operator.Sink sink -> formatExpressions(sink.expressions(), node);
            case Operator.Join join ->
                Scalars.mapAll(
                        join.outputColumns(),
                        Scalars.concatenate(input, formatExpressions(join.comparisons(), node))::get);
            case Operator.Aggregate _ ->
                Stream.of(
                                input,
                                List.of("count(*)"),
                                getMeasureNames(node.inputs().getFirst()))
                        .flatMap(List::stream)
                        .toList();
            case Operator.OrderedAggregate aggregate ->
                Scalars.concatenate(
                        input.subList(0, aggregate.keyCount()),
                        Scalars.mapAll(aggregate.calls(), call -> formatCall(call.function(), call.arguments(), node)));
            case Operator.Window window ->
                Scalars.concatenate(
                        input,
                        Scalars.mapAll(window.calls(), call -> formatCall(call.function(), call.arguments(), node)));
            default -> input.subList(0, node.valueTypes().size());
        };
    }

    private static List<String> listStoredNames(CatalogRelation relation, List<Integer> columns) {
        return Scalars.mapAll(columns, column -> relation.columns().get(column).name());
    }

    private List<String> deriveMeasureNames(PhysicalNode node) {
        if (node.operator() instanceof Operator.Combine combine) {
            return Scalars.mapAll(combine.measures(), measure -> formatMeasure(measure, node));
        }
        return node.measureTypes().isEmpty()
                ? List.of()
                : getMeasureNames(node.inputs().getFirst());
    }

    private String formatMeasure(Measure measure, PhysicalNode node) {
        String term = switch (measure.term()) {
            case Measure.Weight _ -> "count(*)";
            case Measure.Value value -> "sum(" + formatExpression(value.expression(), node) + ")";
            case Measure.InputMeasure input ->
                getMeasureNames(node.inputs().getFirst()).get(input.index());
            case Measure.Product product ->
                "sum(%s * %s)"
                        .formatted(
                                getMeasureNames(node.inputs().getFirst()).get(product.index()),
                                formatExpression(product.factor(), node));
        };
        return measure.condition().equals(Expressions.TRUE)
                ? term
                : term + " FILTER " + formatExpression(measure.condition(), node);
    }
}
