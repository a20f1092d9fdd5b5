package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.query.VariableDefinition.Alias;
import dev.lockstep.sql.query.VariableDefinition.Existence;
import dev.lockstep.sql.query.VariableDefinition.SubqueryValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Keeps the guard of a CASE effective for the subqueries in its branches. A subquery is joined with every row, also
 * with those that do not reach its branch, so for these rows it gets NULL in place of each value of the outer query.
 */
final class SubqueryGuard {
    private final Scope scope;
    private final Supplier<Expression> guard;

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
        return Variables.replaceReferences(result, new SubqueryGuard(scope, isReached)::guardVariable);
    }

    private Expression guardVariable(ColumnReference reference) {
        if (!isOwnVariable(reference)) {
            return reference;
        }
        return switch (scope.context().getDefinition(reference)) {
            case SubqueryValue subquery
            when canFail(subquery.plan()) ->
                scope.context()
                        .createVariable(
                                new SubqueryValue(scope.level(), subquery.joinKind(), maskVariables(subquery.plan())),
                                reference.type());
            case Existence existence
            when canFail(existence.plan()) ->
                scope.context()
                        .createVariable(
                                new Existence(scope.level(), maskVariables(existence.plan())), reference.type());
            default -> reference;
        };
    }

    /** Returns whether an expression of {@code plan} may fail on a value of the outer query. */
    private boolean canFail(LogicalPlan plan) {
        return LogicalPlans.listNodes(plan).stream()
                .flatMap(node -> LogicalPlans.getExpressions(node).stream())
                .anyMatch(expression -> Variables.collect(List.of(expression)).stream()
                        .filter(this::isOwnVariable)
                        .anyMatch(variable -> Expressions.isFallible(expression)
                                || (scope.context().getDefinition(variable) instanceof Alias alias
                                        && Expressions.isFallible(alias.value()))));
    }

    private LogicalPlan maskVariables(LogicalPlan plan) {
        Map<ColumnReference, Expression> masked = new HashMap<>();
        return LogicalPlans.transform(
                plan,
                node -> LogicalPlans.mapExpressions(
                        node,
                        expression -> Variables.replaceReferences(
                                expression,
                                reference -> isOwnVariable(reference)
                                        ? masked.computeIfAbsent(reference, this::createMaskedAlias)
                                        : reference)));
    }

    private Expression createMaskedAlias(ColumnReference variable) {
        return scope.context()
                .createVariable(new Alias(scope.level(), Plans.restrict(guard.get(), variable)), variable.type());
    }

    private boolean isOwnVariable(ColumnReference reference) {
        return Variables.isVariable(reference)
                && scope.context().getDefinition(reference).level() == scope.level();
    }
}
