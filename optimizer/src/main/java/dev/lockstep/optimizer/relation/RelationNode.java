package dev.lockstep.optimizer.relation;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.physical.Operator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The definition of a {@link Relation}: the normal form between the logical and the physical plan. */
public sealed interface RelationNode {
    /** Returns the relations that this one reads, apart from the definitions of views. */
    default List<Relation> getInputs() {
        return switch (this) {
            case Table _, View _, Input _, Constant _, WorkingTable _ -> List.of();
            case Recursion recursion -> List.of(recursion.seed(), recursion.step());
            case Chained chained -> chained.chain().getSources();
            case Partitioned partitioned -> List.of(partitioned.input());
            case Union union -> union.inputs();
        };
    }

    record Table(TableDefinition definition) implements RelationNode {}

    /** A materialized view; {@code definition} supplies only its properties. */
    record View(int viewId, Relation definition) implements RelationNode {}

    /** The rows that the caller of an ad hoc query supplies for its scan number {@code index}. */
    record Input(int index, List<Column> columns, List<List<Integer>> uniqueKeys) implements RelationNode {}

    record Constant(List<List<Expression>> rows, List<DataType> types) implements RelationNode {}

    /** A relation that is computed from the rows of a chain. */
    sealed interface Chained extends RelationNode {
        JoinChain chain();

        /** Returns the node's own expressions over the chain's columns. */
        List<Expression> listOutputExpressions();

        /** Returns this node over {@code otherChain}, to whose columns {@code mapper} translates expressions. */
        Chained rebuild(JoinChain otherChain, UnaryOperator<Expression> mapper);
    }

    /** One row per row of the chain. */
    record Selection(JoinChain chain, List<Expression> outputs) implements Chained {
        @Override
        public List<Expression> listOutputExpressions() {
            return outputs;
        }

        @Override
        public Selection rebuild(JoinChain otherChain, UnaryOperator<Expression> mapper) {
            return new Selection(otherChain, Scalars.mapAll(outputs, mapper));
        }
    }

    /**
     * COUNT and SUM by {@code keys} and {@code routeKeys}. The columns are the keys, the calls, if the chain defers errors
     * a check column that is true or the error of a predicate, and the route keys.
     */
    record Aggregation(JoinChain chain, List<Expression> keys, List<AggregateCall> calls, List<Expression> routeKeys)
            implements Chained {
        public int getFirstRouteColumn() {
            return keys.size() + calls.size() + (chain.defersErrors() ? 1 : 0);
        }

        /** Returns the keys and the route keys, without duplicates. */
        public List<Expression> listGroupKeys() {
            return Stream.concat(keys.stream(), routeKeys.stream()).distinct().toList();
        }

        @Override
        public List<Expression> listOutputExpressions() {
            return Stream.concat(Stream.of(keys, routeKeys), calls.stream().map(AggregateCall::arguments))
                    .flatMap(List::stream)
                    .toList();
        }

        @Override
        public Aggregation rebuild(JoinChain otherChain, UnaryOperator<Expression> mapper) {
            return new Aggregation(
                    otherChain,
                    Scalars.mapAll(keys, mapper),
                    Scalars.mapAll(calls, call -> call.mapExpressions(mapper)),
                    Scalars.mapAll(routeKeys, mapper));
        }
    }

    /**
     * An {@link Operator.OrderedAggregate}, {@link Operator.TopK} or {@link Operator.Window}, each of which needs the rows
     * that agree on {@code partitionColumns} on one shard.
     *
     * @param hasOnePartitionPerView whether the partition columns, if any, only separate the views of a family
     */
    record Partitioned(
            Relation input, List<Integer> partitionColumns, Operator operator, boolean hasOnePartitionPerView)
            implements RelationNode {
        public Partitioned(Relation input, List<Integer> partitionColumns, Operator operator) {
            this(input, partitionColumns, operator, partitionColumns.isEmpty());
        }
    }

    record Union(List<Relation> inputs) implements RelationNode {}

    /** A {@link dev.lockstep.plan.logical.LogicalPlan.Recursion}. */
    record Recursion(Relation seed, Relation step, boolean isDistinct, List<Integer> keyColumns)
            implements RelationNode {}

    /** The input of a recursion's step. All recursions with these types share it, until their loops are built. */
    record WorkingTable(List<DataType> types) implements RelationNode {}
}
