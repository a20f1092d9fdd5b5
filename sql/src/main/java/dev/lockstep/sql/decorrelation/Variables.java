package dev.lockstep.sql.decorrelation;

import dev.lockstep.core.DataType;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * While a query is bound, a column reference with an index of at least {@link #FIRST_INDEX} is a variable: it names a
 * value by a statement-wide id instead of a position in the input row. Lowering replaces each variable by a position
 * once a plan provides it. A plan in which variables remain is correlated with the query that provides them.
 */
public final class Variables {
    private static final int FIRST_INDEX = 1 << 24;

    private Variables() {}

    public static ColumnReference create(int id, DataType type) {
        return new ColumnReference(FIRST_INDEX + id, type);
    }

    public static boolean isVariable(ColumnReference reference) {
        return reference.index() >= FIRST_INDEX;
    }

    /** Returns whether {@code expression} is a positional column reference. */
    public static boolean isInputColumn(Expression expression) {
        return expression instanceof ColumnReference reference && !isVariable(reference);
    }

    public static int getId(ColumnReference variable) {
        return variable.index() - FIRST_INDEX;
    }

    /** Returns the variables of {@code expressions} in order of first occurrence. */
    public static Set<ColumnReference> collect(List<Expression> expressions) {
        Set<ColumnReference> variables = new LinkedHashSet<>();
        expressions.forEach(expression -> collect(expression, variables));
        return variables;
    }

    /** Returns the variables that remain anywhere in {@code plan}. */
    public static Set<ColumnReference> collect(LogicalPlan plan) {
        return collect(LogicalPlans.listNodes(plan).stream()
                .flatMap(node -> LogicalPlans.getExpressions(node).stream())
                .toList());
    }

    private static void collect(Expression expression, Set<ColumnReference> variables) {
        if (expression instanceof ColumnReference reference && isVariable(reference)) {
            variables.add(reference);
        }
        WorkBudget.chargeCurrent(ExpressionCosts.UNITS_PER_NODE);
        expression.getChildren().forEach(child -> collect(child, variables));
    }

    /** Replaces every column reference, positional or variable, by the result of {@code mapper}. */
    public static Expression replaceReferences(Expression expression, Function<ColumnReference, Expression> mapper) {
        return Expressions.transform(
                expression, node -> node instanceof ColumnReference reference ? mapper.apply(reference) : node);
    }
}
