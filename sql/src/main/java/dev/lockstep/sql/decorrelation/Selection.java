package dev.lockstep.sql.decorrelation;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Cardinality;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.SqlLimits;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows of {@code input} that satisfy {@code conjuncts}, projected to {@code outputs}. */
record Selection(LogicalPlan input, List<Expression> conjuncts, List<Expression> outputs) {
    /** Merges the correlated filters and projections at the top of {@code node}. */
    static Selection extract(LogicalPlan node, Correlation correlation) {
        if (!correlation.isCorrelated(node) || !(node instanceof Project || node instanceof Filter)) {
            return new Selection(node, List.of(), Plans.getColumns(node));
        }
        Selection below = extract(node.getInputs().getFirst(), correlation);
        List<Expression> expressions = LogicalPlans.getExpressions(node).stream()
                .map(expression -> substituteInputColumns(expression, below.outputs))
                .toList();
        return node instanceof Project
                ? new Selection(below.input, below.conjuncts, expressions)
                : new Selection(
                        below.input,
                        Plans.concatenate(below.conjuncts, Expressions.splitConjuncts(expressions.getFirst())),
                        below.outputs);
    }

    /** Returns whether the input is a global aggregate, and the conjuncts reject its result for no rows. */
    boolean rejectsEmptyAggregate() {
        if (!(input instanceof Aggregate aggregate) || !aggregate.groupKeys().isEmpty()) {
            return false;
        }
        List<Literal> emptyResults = aggregate.calls().stream()
                .map(call -> call.function() == AggregateFunction.COUNT
                        ? Plans.createBigint(0)
                        : new Literal(null, call.type()))
                .toList();
        return conjuncts.stream()
                .map(conjunct -> Expressions.transform(
                        substituteInputColumns(conjunct, emptyResults), SessionZones::foldWithoutZone))
                .anyMatch(result -> result instanceof Literal && !result.equals(Expressions.TRUE));
    }

    /**
     * Returns a selection that has a row whenever this one has. If the correlation consists of equalities and one
     * inequality, only the extreme values of each group matter, so the input shrinks to one row per group.
     */
    Selection reduceToExtremum(Correlation correlation) {
        List<Expression> filters = new ArrayList<>();
        List<Call> equalities = new ArrayList<>();
        List<Call> inequalities = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            Call comparison = orientComparison(conjunct, correlation);
            if (!correlation.isCorrelated(conjunct) && !Expressions.isFallible(conjunct)) {
                filters.add(conjunct);
            } else if (comparison == null) {
                return this;
            } else {
                (comparison.function() == ScalarFunction.EQUAL ? equalities : inequalities).add(comparison);
            }
        }
        boolean hasOneRow =
                input instanceof Aggregate aggregate && aggregate.groupKeys().isEmpty();
        // Two extrema cost more than the pairs of a small group.
        boolean isJoinCheaper = inequalities.stream().anyMatch(call -> call.function() == ScalarFunction.NOT_EQUAL)
                && equalities.stream()
                        .map(call -> call.arguments().getFirst())
                        .anyMatch(
                                key -> Cardinality.isHigh(key instanceof Expression.Cast cast ? cast.operand() : key));
        return inequalities.size() != 1 || hasOneRow || isJoinCheaper
                ? this
                : compareWithExtremum(Plans.filter(input, filters), equalities, inequalities.getFirst());
    }

    private static Selection compareWithExtremum(LogicalPlan rows, List<Call> equalities, Call inequality) {
        Expression value = inequality.arguments().getFirst();
        List<AggregateFunction> extrema = switch (inequality.function()) {
            case LESS, LESS_OR_EQUAL -> List.of(AggregateFunction.MIN);
            case GREATER, GREATER_OR_EQUAL -> List.of(AggregateFunction.MAX);
            default -> List.of(AggregateFunction.MIN, AggregateFunction.MAX);
        };
        LogicalPlan groups = new Aggregate(
                rows,
                equalities.stream()
                        .map(equality -> equality.arguments().getFirst())
                        .toList(),
                extrema.stream()
                        .map(function -> AggregateCall.of(function, value, value.type()))
                        .toList());
        Iterator<Expression> columns = Plans.getColumns(groups).iterator();
        Function<Call, Expression> compareNextColumn = comparison -> comparison.withChildren(
                List.of(columns.next(), comparison.arguments().getLast()));
        List<Expression> comparisons =
                new ArrayList<>(equalities.stream().map(compareNextColumn).toList());
        comparisons.add(Expressions.or(
                extrema.stream().map(_ -> compareNextColumn.apply(inequality)).toList()));
        return new Selection(groups, comparisons, List.of());
    }

    /** Returns an equality or inequality as {@code infallible value of the input, function, value of the outer row}. */
    private static @Nullable Call orientComparison(Expression conjunct, Correlation correlation) {
        if (!(conjunct instanceof Call call) || !call.function().isComparison()) {
            return null;
        }
        boolean isOriented = correlation.isCorrelated(call.arguments().getLast());
        List<Expression> operands =
                isOriented ? call.arguments() : call.arguments().reversed();
        if (correlation.isCorrelated(operands.getFirst())
                || Expressions.isFallible(operands.getFirst())
                || Expressions.containsNow(conjunct)
                || Expressions.containsNode(operands.getLast(), Variables::isInputColumn)) {
            return null;
        }
        return new Call(isOriented ? call.function() : call.function().swapOperands(), operands, DataType.BOOLEAN);
    }

    static Expression substituteInputColumns(Expression expression, List<? extends Expression> columns) {
        return SqlLimits.checkExpressionSize(Variables.replaceReferences(
                expression, reference -> Variables.isVariable(reference) ? reference : columns.get(reference.index())));
    }
}
