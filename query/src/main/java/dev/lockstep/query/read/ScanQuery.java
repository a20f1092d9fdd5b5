package dev.lockstep.query.read;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A query that only filters, projects and limits one relation. It streams with no planning and no state, which is the
 * path of key lookups and of exports. The expressions refer to the relation's columns.
 */
record ScanQuery(int relationId, Expression filter, List<Expression> projections, long limit) {
    private static final long UNLIMITED = LogicalPlan.TopK.UNLIMITED;

    /** Returns the plan in this form, or null if it has another. */
    static @Nullable ScanQuery match(LogicalPlan plan) {
        if (plan instanceof LogicalPlan.UnaryPlan unary) {
            ScanQuery input = match(unary.input());
            return input == null ? null : input.applyOperator(unary);
        }
        return switch (plan) {
            case LogicalPlan.TableScan scan -> createFullScan(scan.tableId(), scan.columnTypes());
            case LogicalPlan.ViewScan scan -> createFullScan(scan.viewId(), scan.columnTypes());
            default -> null;
        };
    }

    /** Returns the columns that the projections need, in ascending order. */
    List<Integer> getReferencedColumns() {
        BitSet columns = new BitSet();
        projections.forEach(projection -> columns.or(Expressions.getReferencedColumns(projection)));
        return columns.stream().boxed().toList();
    }

    private static ScanQuery createFullScan(int relationId, List<DataType> types) {
        List<Expression> columns = IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new ColumnReference(index, types.get(index)))
                .toList();
        return new ScanQuery(relationId, Expressions.TRUE, columns, UNLIMITED);
    }

    /** Returns whether the expressions of {@code consumer} stay within the depth limit if they get the projections in place of their columns. */
    boolean canBeInlinedInto(LogicalPlan consumer) {
        List<Integer> depths = projections.stream()
                .map(projection -> Expressions.computeDepth(projection, List.of()))
                .toList();
        return LogicalPlans.getExpressions(consumer).stream()
                .allMatch(expression -> Expressions.computeDepth(expression, depths) <= Expressions.MAX_DEPTH);
    }

    private @Nullable ScanQuery applyOperator(LogicalPlan.UnaryPlan operator) {
        // Substituting computed columns repeatedly would grow the expressions exponentially.
        boolean isPlain = projections.stream().allMatch(ColumnReference.class::isInstance);
        return switch (operator) {
            case LogicalPlan.Project project
            when isPlain
                    || project.expressions().stream().allMatch(ColumnReference.class::isInstance)
                    || (usesComputedColumnsOnce(project) && canBeInlinedInto(project)) ->
                new ScanQuery(
                        relationId,
                        filter,
                        project.expressions().stream()
                                .map(this::substituteColumns)
                                .toList(),
                        limit);
            case LogicalPlan.Filter where
            when isPlain && limit == UNLIMITED ->
                new ScanQuery(
                        relationId, Expressions.and(filter, substituteColumns(where.predicate())), projections, limit);
            case LogicalPlan.TopK top
            when top.ordering().isEmpty() && top.partitionKeys().isEmpty() && top.offset() == 0 ->
                new ScanQuery(relationId, filter, projections, Math.min(limit, top.limit()));
            default -> null;
        };
    }

    private boolean usesComputedColumnsOnce(LogicalPlan.Project project) {
        int[] useCounts = new int[projections.size()];
        for (Expression expression : project.expressions()) {
            Expressions.forEachNode(expression, node -> {
                if (node instanceof ColumnReference column) {
                    useCounts[column.index()]++;
                }
            });
        }
        return IntStream.range(0, useCounts.length)
                .allMatch(index -> useCounts[index] <= 1 || projections.get(index) instanceof ColumnReference);
    }

    private Expression substituteColumns(Expression expression) {
        return Expressions.substituteColumns(expression, projections);
    }
}
