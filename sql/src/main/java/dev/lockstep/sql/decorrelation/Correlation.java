package dev.lockstep.sql.decorrelation;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlan.Recursion;
import dev.lockstep.plan.logical.LogicalPlan.WorkingTable;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;

/** The variables that a subplan takes from one outer query, and the nodes of the subplan that depend on them. */
final class Correlation {
    private final List<ColumnReference> variables;
    private final Set<LogicalPlan> correlatedNodes = Collections.newSetFromMap(new IdentityHashMap<>());

    private final boolean isStep;

    /** Analyzes {@code subplan}. Variables that are not {@code isProvided} belong to other queries and act as constants. */
    Correlation(LogicalPlan subplan, Predicate<ColumnReference> isProvided) {
        this(subplan, Variables.collect(subplan).stream().filter(isProvided).toList(), false);
    }

    private Correlation(LogicalPlan subplan, List<ColumnReference> variables, boolean isStep) {
        this.variables = variables;
        this.isStep = isStep;
        Set<LogicalPlan> loopNodes = Collections.newSetFromMap(new IdentityHashMap<>());
        for (LogicalPlan node : LogicalPlans.listNodes(subplan)) {
            if (node.getInputs().stream().anyMatch(correlatedNodes::contains)
                    || LogicalPlans.getExpressions(node).stream().anyMatch(this::isCorrelated)) {
                correlatedNodes.add(node);
            }
            if (node instanceof WorkingTable
                    ? isStep
                    : !(node instanceof Recursion) && node.getInputs().stream().anyMatch(loopNodes::contains)) {
                loopNodes.add(node);
            }
        }
        correlatedNodes.addAll(loopNodes);
    }

    /** Analyzes the step of a recursion, whose working table is correlated too. */
    static Correlation ofStep(LogicalPlan step, List<ColumnReference> variables) {
        return new Correlation(step, variables, true);
    }

    List<ColumnReference> getVariables() {
        return variables;
    }

    /** Returns whether a correlated node may raise an error, as opposed to passing it on as a value. Any recursion may exceed its limits. */
    boolean canFail() {
        return isStep
                || correlatedNodes.stream().anyMatch(Recursion.class::isInstance)
                || correlatedNodes.stream()
                        .anyMatch(node -> !(node instanceof Project || node instanceof Aggregate)
                                && LogicalPlans.listNodes(node).stream()
                                        .filter(this::isCorrelated)
                                        .anyMatch(Correlation::hasFallibleExpression));
    }

    private static boolean hasFallibleExpression(LogicalPlan node) {
        return LogicalPlans.getExpressions(node).stream().anyMatch(Expressions::isFallible);
    }

    boolean isCorrelated(LogicalPlan node) {
        return correlatedNodes.contains(node);
    }

    boolean isCorrelated(Expression expression) {
        return !Collections.disjoint(Variables.collect(List.of(expression)), variables);
    }

    /** Replaces each variable by the element of {@code values} at its index, and maps each positional reference. */
    Expression substitute(Expression expression, List<Expression> values, IntUnaryOperator positionMapper) {
        return Variables.replaceReferences(expression, reference -> {
            if (!Variables.isVariable(reference)) {
                return new ColumnReference(positionMapper.applyAsInt(reference.index()), reference.type());
            }
            int index = variables.indexOf(reference);
            return index < 0 ? reference : values.get(index);
        });
    }
}
