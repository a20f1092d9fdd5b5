package dev.lockstep.plan.logical;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A relational expression over multisets of rows. Columns are positional: a node's expressions refer to the columns of
 * its input by zero-based index.
 *
 * <p>Plans contain no subqueries, parameters or correlation. They are directed acyclic graphs: a subplan that is used
 * twice is the same object, so traversals memoize by identity instead of calling the recursive {@code hashCode}.
 *
 * <p>Group keys and partition keys compare by value identity, and NULL equals NULL. The binder normalizes keys for which
 * SQL equality is coarser than identity.
 */
public sealed interface LogicalPlan {
    /** Returns the types of the output columns. */
    List<DataType> getColumnTypes();

    /** Returns the direct inputs. */
    default List<LogicalPlan> getInputs() {
        return List.of();
    }

    /** Returns the number of output columns. */
    default int getColumnCount() {
        return getColumnTypes().size();
    }

    /** A node with exactly one input. */
    sealed interface UnaryPlan extends LogicalPlan {
        LogicalPlan input();

        @Override
        default List<LogicalPlan> getInputs() {
            return List.of(input());
        }

        @Override
        default List<DataType> getColumnTypes() {
            return input().getColumnTypes();
        }
    }

    /** All rows and columns of a base table. */
    record TableScan(int tableId, List<DataType> columnTypes) implements LogicalPlan {
        @Override
        public List<DataType> getColumnTypes() {
            return columnTypes;
        }
    }

    /** All rows and columns of a materialized view. */
    record ViewScan(int viewId, List<DataType> columnTypes) implements LogicalPlan {
        @Override
        public List<DataType> getColumnTypes() {
            return columnTypes;
        }
    }

    /** Fixed rows, possibly none and possibly without columns. Each cell is a {@code Literal} or a {@code Failure}. */
    record ConstantRows(List<List<Expression>> rows, List<DataType> columnTypes) implements LogicalPlan {
        @Override
        public List<DataType> getColumnTypes() {
            return columnTypes;
        }
    }

    /** One output row per input row, with one column per expression. */
    record Project(LogicalPlan input, List<Expression> expressions) implements UnaryPlan {
        @Override
        public List<DataType> getColumnTypes() {
            return expressions.stream().map(Expression::type).toList();
        }
    }

    /** The input rows for which {@code predicate} is true. */
    record Filter(LogicalPlan input, Expression predicate) implements UnaryPlan {}

    /** A join. {@code condition} refers to the left columns followed by the right columns. */
    record Join(JoinKind kind, LogicalPlan left, LogicalPlan right, Expression condition) implements LogicalPlan {
        @Override
        public List<LogicalPlan> getInputs() {
            return List.of(left, right);
        }

        @Override
        public List<DataType> getColumnTypes() {
            List<DataType> types = new ArrayList<>(left.getColumnTypes());
            if (kind.hasRightColumns()) {
                types.addAll(right.getColumnTypes());
            }
            return types;
        }
    }

    /**
     * One row per nonempty group: the keys followed by the calls' results. Without keys there is always exactly one
     * row, even for an empty input. With keys and without calls this is DISTINCT.
     */
    record Aggregate(LogicalPlan input, List<Expression> groupKeys, List<AggregateCall> calls) implements UnaryPlan {
        @Override
        public List<DataType> getColumnTypes() {
            return Stream.concat(
                            groupKeys.stream().map(Expression::type),
                            calls.stream().map(AggregateCall::type))
                    .toList();
        }
    }

    /** The multiset sum of inputs whose columns have the same representation. */
    record UnionAll(List<LogicalPlan> inputs) implements LogicalPlan {
        @Override
        public List<LogicalPlan> getInputs() {
            return inputs;
        }

        @Override
        public List<DataType> getColumnTypes() {
            return inputs.getFirst().getColumnTypes();
        }
    }

    /**
     * The rows of all iterations. Iteration 0 has the rows of {@code seed}, and iteration i + 1 those of {@code step} whose first
     * column is i, without that column. They may depend only on the rows of iteration i.
     *
     * @param step reads a {@link WorkingTable}, which belongs to the nearest recursion above it. No recursion reads that of another.
     * @param isDistinct whether an iteration omits the rows whose {@code keyColumns} an earlier row has. The rows of one iteration
     *     that agree on those columns must then be identical.
     */
    record Recursion(LogicalPlan seed, LogicalPlan step, boolean isDistinct, List<Integer> keyColumns)
            implements LogicalPlan {
        @Override
        public List<LogicalPlan> getInputs() {
            return List.of(seed, step);
        }

        @Override
        public List<DataType> getColumnTypes() {
            return seed.getColumnTypes();
        }
    }

    /** The rows of a {@link Recursion}, each preceded by the number of its iteration as an integer. */
    record WorkingTable(List<DataType> columnTypes) implements LogicalPlan {
        @Override
        public List<DataType> getColumnTypes() {
            return columnTypes;
        }
    }

    /**
     * In each partition, the {@code limit} rows after the first {@code offset}. Ties in {@code ordering}, which may be
     * empty, are broken on the whole row.
     */
    record TopK(LogicalPlan input, List<Expression> partitionKeys, List<SortKey> ordering, long offset, long limit)
            implements UnaryPlan {
        /** The {@code limit} of a query with OFFSET and without LIMIT. */
        public static final long UNLIMITED = Long.MAX_VALUE;
    }

    /** The input columns followed by one column per call. Ties in {@code ordering} are broken on the whole row. */
    record Window(LogicalPlan input, List<Expression> partitionKeys, List<SortKey> ordering, List<WindowCall> calls)
            implements UnaryPlan {
        @Override
        public List<DataType> getColumnTypes() {
            return Stream.concat(input.getColumnTypes().stream(), calls.stream().map(WindowCall::type))
                    .toList();
        }
    }
}
