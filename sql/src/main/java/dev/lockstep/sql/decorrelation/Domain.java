package dev.lockstep.sql.decorrelation;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Join;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The bindings for which a correlated subplan is evaluated.
 *
 * @param rows has at least the distinct bindings of the outer rows
 * @param bindings the value of each variable, over the columns of an outer row
 */
record Domain(Aggregate rows, List<Expression> bindings) {
    static Domain of(LogicalPlan source, List<Expression> bindings) {
        return new Domain(new Aggregate(source, bindings, List.of()), bindings);
    }

    /**
     * Takes the bindings from one side if {@code source} is an inner join whose equalities allow that. The subplan's result can then
     * be a key of that join, as in {@code trades JOIN rates ON rates.at = (SELECT max(at) ... WHERE at <= trades.at)}.
     */
    static Domain ofJoinSide(LogicalPlan source, List<Expression> bindings) {
        LogicalPlan input = source instanceof Filter filter ? filter.input() : source;
        if (!(input instanceof Join join) || join.kind() != JoinKind.INNER) {
            return of(source, bindings);
        }
        Expression condition =
                Expressions.and(Plans.concatenate(List.of(join.condition()), LogicalPlans.getExpressions(source)));
        for (int index = 0; index < 2; index++) {
            LogicalPlan side = join.getInputs().get(index);
            int start = index * join.left().getColumnCount();
            List<Expression> columns = Plans.getColumns(join, start, start + side.getColumnCount());
            Predicate<Expression> isOwn = expression -> !Expressions.isFallible(expression)
                    && !Expressions.containsNode(
                            expression,
                            node -> node instanceof Expression.Now
                                    || (node instanceof Expression.ColumnReference && !columns.contains(node)));
            List<Expression> ownBindings = bindings.stream()
                    .flatMap(binding -> Stream.concat(Stream.of(binding), Plans.findEquatedValues(condition, binding))
                            .filter(value -> value.type().equals(binding.type()) && isOwn.test(value))
                            .limit(1))
                    .toList();
            if (ownBindings.size() == bindings.size()) {
                UnaryOperator<Expression> toSide =
                        expression -> Expressions.remapColumns(expression, column -> column - start);
                LogicalPlan rows = Plans.filter(
                        side,
                        Expressions.splitConjuncts(condition).stream()
                                .filter(isOwn)
                                .map(toSide)
                                .toList());
                return new Domain(
                        of(rows, ownBindings.stream().map(toSide).toList()).rows(), ownBindings);
            }
        }
        return of(source, bindings);
    }
}
