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
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.query.VariableDefinition.Alias;
import dev.lockstep.sql.query.VariableDefinition.Existence;
import dev.lockstep.sql.query.VariableDefinition.Guarded;
import dev.lockstep.sql.query.VariableDefinition.SubqueryValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the guard of a CASE or FILTER effective for the subqueries below it. A subquery is joined with every row, also
 * with those that do not reach its branch, so one that can fail is replaced by a {@link Guarded} variable, or gets
 * {@link DeferredErrors} if it is uncorrelated.
 */
final class SubqueryGuard {
    private final Scope scope;
    private final Supplier<Expression> guard;

    /** An inner guard repeats the variables of earlier conditions, so replacing each occurrence would create exponentially many. */
    private final Map<ColumnReference, Expression> replacements = new HashMap<>();

    private SubqueryGuard(Scope scope, Supplier<Expression> guard) {
        this.scope = scope;
        this.guard = guard;
    }

    /** Guards an expression that is evaluated only if none of {@code precedingBranches} applies. */
    static Expression guardAfter(List<When> precedingBranches, Expression expression, Scope scope) {
        return precedingBranches.isEmpty()
                ? expression
                : guardResult(precedingBranches, Expressions.TRUE, expression, scope);
    }

    /** Guards the result of the branch that follows {@code precedingBranches} and has {@code condition}. */
    static Expression guardResult(List<When> precedingBranches, Expression condition, Expression result, Scope scope) {
        Supplier<Expression> isReached = () -> precedingBranches.isEmpty()
                ? condition
                : new Case(
                        precedingBranches.stream()
                                .map(branch -> new When(branch.condition(), Expressions.FALSE))
                                .toList(),
                        condition,
                        DataType.BOOLEAN);
        return guardExpression(isReached, result, scope);
    }

    /** Guards an expression that is evaluated only where {@code guard} is true. */
    static Expression guardExpression(Supplier<Expression> guard, Expression expression, Scope scope) {
        return Variables.replaceReferences(expression, new SubqueryGuard(scope, guard)::guardVariable);
    }

    private Expression guardVariable(ColumnReference reference) {
        if (!isOwnVariable(reference)) {
            return reference;
        }
        Expression replacement = replacements.get(reference);
        if (replacement == null) {
            replacement = createReplacement(reference);
            replacements.put(reference, replacement);
            if (!replacement.equals(reference)) {
                scope.level().recordGuard(reference, replacement);
            }
        }
        return replacement;
    }

    private Expression createReplacement(ColumnReference reference) {
        return switch (scope.context().getDefinition(reference)) {
            case SubqueryValue subquery ->
                guardSubquery(
                        reference,
                        subquery.plan(),
                        plan -> new SubqueryValue(scope.level(), subquery.joinKind(), plan));
            case Existence existence ->
                guardSubquery(reference, existence.plan(), plan -> new Existence(scope.level(), plan));
            case Guarded inner ->
                createGuarded(
                        Plans.restrict(guard.get(), Variables.replaceReferences(inner.guard(), this::guardVariable)),
                        inner.subquery());
            default -> reference;
        };
    }

    private Expression guardSubquery(
            ColumnReference reference, LogicalPlan plan, Function<LogicalPlan, VariableDefinition> define) {
        if (LenientBinding.hasReducedGuards() && !canFailOnOuterValue(plan)) {
            return reference;
        }
        if (Variables.collect(plan).isEmpty()) {
            return deferErrors(
                    reference, plan, rows -> scope.context().createVariable(define.apply(rows), reference.type()));
        }
        // The subquery of an IN is evaluated for all its rows, whatever the operand is.
        if (plan instanceof LogicalPlan.Filter(LogicalPlan input, Expression.Call comparison)
                && comparison.function() == ScalarFunction.EQUAL
                && Variables.collect(input).isEmpty()) {
            Expression deferred = deferErrors(reference, input, rows -> {
                LogicalPlan matches = new LogicalPlan.Filter(rows, comparison);
                return guardCorrelated(
                        scope.context().createVariable(define.apply(matches), reference.type()), matches, define);
            });
            if (!deferred.equals(reference)) {
                return deferred;
            }
        }
        return guardCorrelated(reference, plan, define);
    }

    /** The guard restricts only the bindings of this level, so the subquery reads the variables of enclosing ones through aliases. */
    private Expression guardCorrelated(
            ColumnReference reference, LogicalPlan plan, Function<LogicalPlan, VariableDefinition> define) {
        Set<ColumnReference> variables = Variables.collect(plan);
        // The guard would give a correlated WITH query other bindings, and so a second plan.
        if (!canFail(plan, variables)
                || LogicalPlans.listNodes(plan).stream().anyMatch(this::breaksTiesOfEnclosingQuery)) {
            return reference;
        }
        if (variables.stream().allMatch(this::isOwnVariable)) {
            return createGuarded(guard.get(), reference);
        }
        LogicalPlan aliased =
                aliasVariables(plan, variable -> !isOwnVariable(variable), scope.context(), scope.level());
        return createGuarded(guard.get(), scope.context().createVariable(define.apply(aliased), reference.type()));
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

    /** Returns the value of an uncorrelated subquery, which is an error value if one of its conditions fails. {@code bindValue} gets its other rows. */
    private Expression deferErrors(
            ColumnReference reference, LogicalPlan plan, Function<LogicalPlan, Expression> bindValue) {
        DeferredErrors subquery = new DeferredErrors(plan, scope.context());
        if (subquery.getErrors().isEmpty()) {
            return reference;
        }
        Expression value = bindValue.apply(subquery.getRows());
        List<When> checks = subquery.getErrors().stream()
                .map(error -> new When(
                        scope.context()
                                .createVariable(
                                        new SubqueryValue(scope.level(), JoinKind.INNER, error), DataType.BOOLEAN),
                        value))
                .toList();
        return new Case(checks, value, reference.type());
    }

    private boolean breaksTiesOfEnclosingQuery(LogicalPlan node) {
        return scope.context().breaksSharedTies(node)
                && Variables.collect(node).stream().anyMatch(variable -> !isOwnVariable(variable));
    }

    private Expression createGuarded(Expression condition, ColumnReference subquery) {
        return scope.context().createVariable(new Guarded(scope.level(), condition, subquery), subquery.type());
    }

    /** Returns whether {@code plan} may raise an error for some values of the outer query. A final projection only yields one. */
    private boolean canFail(LogicalPlan plan, Set<ColumnReference> variables) {
        Stream<Expression> aliasedValues = variables.stream()
                .map(scope.context()::getDefinition)
                .flatMap(definition -> definition instanceof Alias alias ? Stream.of(alias.value()) : Stream.empty());
        Stream<Expression> expressions =
                LogicalPlans.listNodes(plan instanceof LogicalPlan.Project project ? project.input() : plan).stream()
                        .flatMap(node -> LogicalPlans.getExpressions(node).stream());
        return Stream.concat(aliasedValues, expressions).anyMatch(Expressions::isFallible);
    }

    private boolean canFailOnOuterValue(LogicalPlan plan) {
        return LogicalPlans.listNodes(plan).stream()
                .flatMap(node -> LogicalPlans.getExpressions(node).stream())
                .anyMatch(expression -> Variables.collect(List.of(expression)).stream()
                        .filter(this::isOwnVariable)
                        .anyMatch(variable -> Expressions.isFallible(expression)
                                || (scope.context().getDefinition(variable) instanceof Alias alias
                                        && Expressions.isFallible(alias.value()))));
    }

    private boolean isOwnVariable(ColumnReference reference) {
        return Variables.isVariable(reference)
                && scope.context().getDefinition(reference).level() == scope.level();
    }
}
