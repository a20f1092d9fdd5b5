package dev.lockstep.optimizer.relation;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.optimizer.relation.Relation.Attribute;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Interns relations and derives their column types, nullability and unique keys. */
public final class Relations {
    private final Map<RelationNode, Relation> relations = new HashMap<>();

    public Relation intern(RelationNode node) {
        return relations.computeIfAbsent(node, _ -> new Relation(node, deriveAttributes(node), deriveUniqueKeys(node)));
    }

    /** Returns {@code outputs} over the rows of {@code chain}, without a selection that would change nothing. */
    public Relation select(JoinChain chain, List<Expression> outputs) {
        if (chain.isTrivial() && outputs.equals(chain.root().getColumns())) {
            return chain.root();
        }
        return intern(new RelationNode.Selection(chain, outputs));
    }

    private static List<Attribute> deriveAttributes(RelationNode node) {
        return switch (node) {
            case RelationNode.Table table -> describeColumns(table.definition().columns());
            case RelationNode.Input input -> describeColumns(input.columns());
            case RelationNode.View view -> view.definition().getAttributes();
            case RelationNode.Constant constant -> describeNullable(constant.types());
            case RelationNode.Selection selection -> describeExpressions(selection.chain(), selection.outputs());
            case RelationNode.Aggregation aggregation -> describeAggregation(aggregation);
            case RelationNode.Partitioned partitioned -> describePartitioned(partitioned);
            case RelationNode.Union union -> describeUnion(union.inputs());
            case RelationNode.Recursion recursion ->
                describeNullable(recursion.seed().getTypes());
            case RelationNode.WorkingTable table -> describeNullable(table.types());
        };
    }

    private static List<Attribute> describeColumns(List<Column> columns) {
        return Scalars.mapAll(columns, column -> new Attribute(column.type(), !column.nullable()));
    }

    private static List<Attribute> describeNullable(List<DataType> types) {
        return Scalars.mapAll(types, type -> new Attribute(type, false));
    }

    private static List<Attribute> describeExpressions(JoinChain chain, List<Expression> expressions) {
        return Scalars.mapAll(expressions, expression -> new Attribute(expression.type(), chain.isNonNull(expression)));
    }

    private static List<Attribute> describeAggregation(RelationNode.Aggregation aggregation) {
        JoinChain chain = aggregation.chain();
        List<Attribute> attributes = new ArrayList<>(describeExpressions(chain, aggregation.keys()));
        for (AggregateCall call : aggregation.calls()) {
            boolean nonNull = call.function() == AggregateFunction.COUNT
                    || (!aggregation.keys().isEmpty()
                            && chain.isNonNull(call.arguments().getFirst()));
            attributes.add(new Attribute(call.type(), nonNull));
        }
        if (chain.defersErrors()) {
            attributes.add(new Attribute(DataType.BOOLEAN, true));
        }
        attributes.addAll(describeExpressions(chain, aggregation.routeKeys()));
        return attributes;
    }

    private static List<Attribute> describePartitioned(RelationNode.Partitioned partitioned) {
        List<Attribute> input = partitioned.input().getAttributes();
        return switch (partitioned.operator()) {
            case Operator.OrderedAggregate aggregate ->
                Scalars.concatenate(
                        input.subList(0, aggregate.keyCount()),
                        describeNullable(Scalars.mapAll(aggregate.calls(), AggregateCall::type)));
            case Operator.Window window ->
                Scalars.concatenate(input, describeNullable(Scalars.mapAll(window.calls(), WindowCall::type)));
            default -> input;
        };
    }

    private static List<Attribute> describeUnion(List<Relation> inputs) {
        List<DataType> types = inputs.getFirst().getTypes();
        return Scalars.mapAll(
                Scalars.listIndexes(types.size()),
                column -> new Attribute(types.get(column), inputs.stream().allMatch(input -> input.isNonNull(column))));
    }

    private static List<List<Integer>> deriveUniqueKeys(RelationNode node) {
        return switch (node) {
            case RelationNode.Table table ->
                table.definition().hasPrimaryKey() ? List.of(table.definition().primaryKey()) : List.of();
            case RelationNode.Input input -> input.uniqueKeys();
            case RelationNode.View view -> view.definition().getUniqueKeys();
            case RelationNode.Constant constant -> constant.rows().size() <= 1 ? List.of(List.of()) : List.of();
            case RelationNode.Selection selection -> selection.chain().findUniqueKeys(selection.outputs());
            case RelationNode.Aggregation aggregation -> List.of(getGroupKeyColumns(aggregation));
            case RelationNode.Partitioned partitioned -> derivePartitionedKeys(partitioned);
            case RelationNode.Recursion recursion ->
                recursion.isDistinct() ? List.of(recursion.keyColumns()) : List.of();
            case RelationNode.Union _, RelationNode.WorkingTable _ -> List.of();
        };
    }

    private static List<Integer> getGroupKeyColumns(RelationNode.Aggregation aggregation) {
        int firstRouteColumn = aggregation.getFirstRouteColumn();
        return Scalars.concatenate(
                Scalars.listIndexes(aggregation.keys().size()),
                IntStream.range(
                                firstRouteColumn,
                                firstRouteColumn + aggregation.routeKeys().size())
                        .boxed()
                        .toList());
    }

    private static List<List<Integer>> derivePartitionedKeys(RelationNode.Partitioned partitioned) {
        List<List<Integer>> partitionKey = List.of(partitioned.partitionColumns());
        List<List<Integer>> inputKeys = partitioned.input().getUniqueKeys();
        return switch (partitioned.operator()) {
            case Operator.OrderedAggregate _ -> partitionKey;
            case Operator.TopK topK
            when topK.limit() <= 1 && !topK.keepErrors() -> Scalars.concatenate(partitionKey, inputKeys);
            default -> inputKeys;
        };
    }
}
