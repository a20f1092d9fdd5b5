package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.query.VariableDefinition.Alias;
import dev.lockstep.sql.query.VariableDefinition.Existence;
import dev.lockstep.sql.query.VariableDefinition.Guarded;
import dev.lockstep.sql.query.VariableDefinition.Subquery;
import dev.lockstep.sql.query.VariableDefinition.SubqueryValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a subquery from raising errors for the rows that do not reach it, although it is joined with all rows. One that can fail becomes a
 * {@link Guarded} variable, or gets {@link DeferredErrors} where it has no bindings for the guard to restrict.
 */
final class SubqueryGuard {
    /** The outer join whose condition has the subqueries. A variable over both sides makes it a lateral join, which a FULL join cannot be. */
    record OuterJoin(JoinKind kind, Predicate<ColumnReference> readsBothSides) {}

    private final BindingContext context;
    private final QueryLevel level;
    private final @Nullable OuterJoin join;

    SubqueryGuard(BindingContext context, QueryLevel level, @Nullable OuterJoin join) {
        this.context = context;
        this.level = level;
        this.join = join;
    }

    /** Returns an expression that equals {@code variable} for the rows that satisfy {@code guard}. */
    Expression guardVariable(ColumnReference variable, Expression guard) {
        if (!(context.getDefinition(variable) instanceof Subquery subquery)
                || (LenientBinding.hasReducedGuards() && !canFailOnOuterValue(subquery.plan()))) {
            return variable;
        }
        Expression guarded = level.getGuardedSubqueries()
                .computeIfAbsent(new Guarded(level, guard, variable), _ -> guardSubquery(variable, guard));
        if (!guarded.equals(variable)) {
            context.recordGuardedSubquery();
        }
        return guarded;
    }

    private Expression guardSubquery(ColumnReference variable, Expression guard) {
        LogicalPlan plan = getSubquery(variable).plan();
        if (Variables.collect(plan).isEmpty()) {
            return deferErrors(plan, guard, rows -> guardFailingRows(replacePlan(variable, rows), guard));
        }
        // The subquery of an IN is evaluated for all its rows, whatever the operand is.
        if (plan instanceof LogicalPlan.Filter(LogicalPlan input, Expression.Call comparison)
                && comparison.function() == ScalarFunction.EQUAL
                && Variables.collect(input).isEmpty()) {
            return deferErrors(
                    input,
                    guard,
                    rows -> guardCorrelated(
                            replacePlan(variable, LogicalPlans.replaceInputs(plan, List.of(rows))), guard));
        }
        return guardCorrelated(variable, guard);
    }

    /** An uncorrelated subquery depends on its guard only if {@link FailingRows} has rows to withhold. */
    private Expression guardFailingRows(ColumnReference variable, Expression guard) {
        if (!FailingRows.isApplicable(getSubquery(variable).plan(), context)) {
            return variable;
        }
        ColumnReference guarded = createGuarded(guard, variable);
        return join != null && join.readsBothSides().test(guarded) ? variable : guarded;
    }

    /** The guard restricts only the bindings of this level, so the subquery reads the variables of enclosing ones through aliases. */
    private Expression guardCorrelated(ColumnReference variable, Expression guard) {
        LogicalPlan plan = getSubquery(variable).plan();
        // The guard would give a correlated WITH query other bindings, and so a second plan.
        if (!canFail(plan, Variables.collect(plan))
                || LogicalPlans.listNodes(plan).stream().anyMatch(this::breaksTiesOfEnclosingQuery)) {
            return variable;
        }
        ColumnReference guarded = createGuarded(
                guard, replacePlan(variable, aliasVariables(plan, outer -> !isOwnVariable(outer), context, level)));
        return join != null
                        && join.kind() == JoinKind.FULL
                        && join.readsBothSides().test(guarded)
                ? deferErrors(plan, guard, rows -> replacePlan(variable, rows))
                : guarded;
    }

    private Subquery getSubquery(ColumnReference variable) {
        return (Subquery) context.getDefinition(variable);
    }

    private ColumnReference replacePlan(ColumnReference variable, LogicalPlan plan) {
        Subquery subquery = getSubquery(variable);
        if (plan == subquery.plan()) {
            return variable;
        }
        return context.createVariable(
                subquery instanceof SubqueryValue value
                        ? new SubqueryValue(level, value.joinKind(), plan)
                        : new Existence(level, plan),
                variable.type());
    }

    /** Returns {@code plan} with an {@link Alias} of {@code level} for each variable that {@code needsAlias} accepts. */
    static LogicalPlan aliasVariables(
            LogicalPlan plan, Predicate<ColumnReference> needsAlias, BindingContext context, QueryLevel level) {
        Map<ColumnReference, Expression> aliases = new HashMap<>();
        for (ColumnReference variable : Variables.collect(plan)) {
            if (needsAlias.test(variable)) {
                aliases.put(variable, context.createVariable(new Alias(level, variable), variable.type()));
            }
        }
        if (aliases.isEmpty()) {
            return plan;
        }
        return LogicalPlans.transform(
                plan,
                node -> LogicalPlans.mapExpressions(
                        node,
                        expression -> Variables.replaceReferences(
                                expression, variable -> aliases.getOrDefault(variable, variable))));
    }

    /** Returns the value of a subquery, which is an error value if one of its conditions fails. {@code bindValue} gets its other rows. */
    private Expression deferErrors(LogicalPlan plan, Expression guard, Function<LogicalPlan, Expression> bindValue) {
        DeferredErrors subquery = new DeferredErrors(plan, context);
        if (subquery.getErrors().isEmpty() || subquery.getErrors().stream().anyMatch(this::copiesTieBreaker)) {
            return bindValue.apply(plan);
        }
        Expression value = bindValue.apply(subquery.getRows());
        List<When> checks = subquery.getErrors().stream()
                .map(error -> context.createVariable(new SubqueryValue(level, JoinKind.INNER, error), DataType.BOOLEAN))
                .map(error -> new When(guardFailingRows(error, guard), value))
                .toList();
        return new Case(checks, value, value.type());
    }

    /** Returns whether {@link FailingRows} copies a top-k or window. The rows and the errors of a subquery could then break ties differently. */
    private boolean copiesTieBreaker(LogicalPlan plan) {
        return LogicalPlans.listNodes(plan).stream()
                .anyMatch(node -> (node instanceof LogicalPlan.TopK || node instanceof LogicalPlan.Window)
                        && FailingRows.isApplicable(node, context));
    }

    private boolean breaksTiesOfEnclosingQuery(LogicalPlan node) {
        return context.breaksSharedTies(node)
                && Variables.collect(node).stream().anyMatch(variable -> !isOwnVariable(variable));
    }

    private ColumnReference createGuarded(Expression condition, ColumnReference subquery) {
        return context.createVariable(new Guarded(level, condition, subquery), subquery.type());
    }

    /** Returns whether {@code plan} may raise an error for some values of the outer query. A final projection only yields one. */
    private boolean canFail(LogicalPlan plan, Set<ColumnReference> variables) {
        Stream<Expression> aliasedValues = variables.stream()
                .map(context::getDefinition)
                .flatMap(definition -> definition instanceof Alias alias ? Stream.of(alias.value()) : Stream.empty());
        Stream<Expression> expressions =
                LogicalPlans.listNodes(plan instanceof LogicalPlan.Project project ? project.input() : plan).stream()
                        .flatMap(node -> LogicalPlans.getExpressions(node).stream());
        return hasCorrelatedRecursion(plan)
                || Stream.concat(aliasedValues, expressions).anyMatch(Expressions::isFallible);
    }

    private static boolean hasCorrelatedRecursion(LogicalPlan plan) {
        return LogicalPlans.listNodes(plan).stream()
                .anyMatch(node -> node instanceof LogicalPlan.Recursion
                        && !Variables.collect(node).isEmpty());
    }

    boolean canFailOnOuterValue(LogicalPlan plan) {
        return hasCorrelatedRecursion(plan)
                || LogicalPlans.listNodes(plan).stream()
                        .flatMap(node -> LogicalPlans.getExpressions(node).stream())
                        .anyMatch(expression -> Variables.collect(List.of(expression)).stream()
                                .filter(this::isOwnVariable)
                                .anyMatch(variable -> Expressions.isFallible(expression)
                                        || (context.getDefinition(variable) instanceof Alias alias
                                                && Expressions.isFallible(alias.value()))));
    }

    private boolean isOwnVariable(ColumnReference reference) {
        return Variables.isVariable(reference)
                && context.getDefinition(reference).level() == level;
    }
}
