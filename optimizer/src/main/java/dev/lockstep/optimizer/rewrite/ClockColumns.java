package dev.lockstep.optimizer.rewrite;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Turns each comparison with {@code now()} that is not a conjunct of a filter, such as one under OR or CASE, into a
 * boolean column. The column's input is the union of the rows for which the comparison is true, false and NULL, and the
 * first two are temporal filters.
 */
final class ClockColumns {
    private final List<Expression> comparisons = new ArrayList<>();
    private LogicalPlan plan;

    private ClockColumns(LogicalPlan input) {
        plan = input;
    }

    static LogicalPlan extract(LogicalPlan root) {
        return LogicalPlans.transform(
                root,
                node -> LogicalPlans.getExpressions(node).stream().anyMatch(Expressions::containsNow)
                        ? rewriteNode(node)
                        : node);
    }

    private static LogicalPlan rewriteNode(LogicalPlan node) {
        return switch (node) {
            case LogicalPlan.Filter filter -> rewriteFilter(filter.input(), filter.predicate());
            case LogicalPlan.Join join -> rewriteJoin(join);
            default -> new ClockColumns(node.getInputs().getFirst()).rewriteUnary(node);
        };
    }

    private static LogicalPlan rewriteFilter(LogicalPlan input, Expression predicate) {
        Map<Boolean, List<Expression>> byNeed = Expressions.splitConjuncts(predicate).stream()
                .collect(Collectors.partitioningBy(ClockColumns::needsColumn));
        LogicalPlan filtered = new LogicalPlan.Filter(input, Expressions.and(byNeed.getOrDefault(false, List.of())));
        List<Expression> remaining = byNeed.getOrDefault(true, List.of());
        return remaining.isEmpty()
                ? filtered
                : new ClockColumns(filtered).rewriteUnary(new LogicalPlan.Filter(filtered, Expressions.and(remaining)));
    }

    /** In an outer, semi or anti join, only a conjunct on the right side alone can leave the condition. */
    private static LogicalPlan rewriteJoin(LogicalPlan.Join join) {
        int leftCount = join.left().getColumnCount();
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(join.condition()));
        List<Expression> moved = conjuncts.stream()
                .filter(conjunct -> needsColumn(conjunct)
                        && (join.kind() == JoinKind.INNER
                                || Expressions.getReferencedColumns(conjunct).nextSetBit(0) >= leftCount))
                .toList();
        if (moved.isEmpty() || join.kind() == JoinKind.FULL) {
            return join;
        }
        conjuncts.removeAll(moved);
        if (join.kind() == JoinKind.INNER) {
            return rewriteFilter(
                    new LogicalPlan.Join(join.kind(), join.left(), join.right(), Expressions.and(conjuncts)),
                    Expressions.and(moved));
        }
        LogicalPlan right = rewriteFilter(
                join.right(), Expressions.remapColumns(Expressions.and(moved), column -> column - leftCount));
        return new LogicalPlan.Join(join.kind(), join.left(), right, Expressions.and(conjuncts));
    }

    private static boolean needsColumn(Expression conjunct) {
        boolean isTemporalFilter = conjunct instanceof Call call
                && call.function().isComparison()
                && call.function() != ScalarFunction.NOT_EQUAL
                && call.arguments().stream()
                        .noneMatch(operand -> Expressions.containsNode(operand, ClockColumns::isClockComparison));
        return Expressions.containsNow(conjunct) && !isTemporalFilter;
    }

    private static boolean isClockComparison(Expression expression) {
        return expression instanceof Call call && call.function().isComparison() && Expressions.containsNow(call);
    }

    private LogicalPlan rewriteUnary(LogicalPlan node) {
        int inputCount = plan.getColumnCount();
        LogicalPlan replaced = LogicalPlans.mapExpressions(
                node,
                expression -> Expressions.transform(
                        expression, part -> isClockComparison(part) ? replaceComparison((Call) part) : part));
        LogicalPlan rewritten = LogicalPlans.replaceInputs(replaced, List.of(plan));
        if (node instanceof LogicalPlan.Project || node instanceof LogicalPlan.Aggregate) {
            return rewritten;
        }
        List<Expression> columns = new ArrayList<>(Scalars.createColumns(0, rewritten.getColumnTypes()));
        columns.subList(inputCount, inputCount + comparisons.size()).clear();
        return new LogicalPlan.Project(rewritten, columns);
    }

    private Expression replaceComparison(Call comparison) {
        return switch (comparison.function()) {
            case EQUAL ->
                Expressions.and(
                        findColumn(comparison, ScalarFunction.LESS_OR_EQUAL),
                        findColumn(comparison, ScalarFunction.GREATER_OR_EQUAL));
            case NOT_EQUAL ->
                Expressions.or(
                        findColumn(comparison, ScalarFunction.LESS), findColumn(comparison, ScalarFunction.GREATER));
            default -> findColumn(comparison, comparison.function());
        };
    }

    private Expression findColumn(Call operands, ScalarFunction function) {
        Call comparison = new Call(function, operands.arguments(), DataType.BOOLEAN);
        if (!comparisons.contains(comparison)) {
            comparisons.add(comparison);
            plan = appendResult(comparison);
        }
        return new ColumnReference(
                plan.getColumnCount() - comparisons.size() + comparisons.indexOf(comparison), DataType.BOOLEAN);
    }

    /** A row whose comparison fails gets that error as its result, so that a CASE, AND or OR can still hide it. */
    private LogicalPlan appendResult(Call comparison) {
        Expression opposite =
                new Call(comparison.function().negateComparison(), comparison.arguments(), DataType.BOOLEAN);
        Expression isNull = ConstantFolder.fold(Expressions.isNull(Expressions.bindNow(comparison, 0)));
        Expression check = Expressions.and(Stream.concat(
                        TemporalPredicates.solve(comparison).stream().map(Operator.TemporalFilter::bound),
                        Stream.of(isNull))
                .filter(Expressions::isFallible)
                .map(ErrorChecks::createCheck)
                .toList());
        Expression fails = ConstantFolder.foldNode(Scalars.createPredicate(ScalarFunction.IS_ERROR, check));
        Expression succeeds = ConstantFolder.foldNode(Expressions.not(fails));
        List<LogicalPlan> branches = new ArrayList<>(List.of(
                selectRows(Expressions.and(succeeds, comparison), Expressions.TRUE),
                selectRows(Expressions.and(succeeds, opposite), Expressions.FALSE),
                selectRows(Expressions.and(succeeds, isNull), new Literal(null, DataType.BOOLEAN))));
        if (!fails.equals(Expressions.FALSE)) {
            branches.add(selectRows(fails, check));
        }
        return new LogicalPlan.UnionAll(branches);
    }

    private LogicalPlan selectRows(Expression predicate, Expression result) {
        return new LogicalPlan.Project(
                new LogicalPlan.Filter(plan, predicate),
                Scalars.concatenate(Scalars.createColumns(0, plan.getColumnTypes()), List.of(result)));
    }
}
