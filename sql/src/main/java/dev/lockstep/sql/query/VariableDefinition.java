package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.sql.decorrelation.Variables;
import java.util.List;
import java.util.Set;

/** What a variable stands for. The expressions and plans in a definition refer to other variables. */
sealed interface VariableDefinition {
    /** Returns the SELECT whose plan provides the variable. */
    QueryLevel level();

    /**
     * A column of a FROM item.
     *
     * @param determinants the variables of the table's primary key, whose values determine this column; empty if none
     */
    record InputColumn(QueryLevel level, String name, List<Expression> determinants) implements VariableDefinition {}

    /** A computed group key, which the level's aggregation provides. {@code value} is over the input rows. */
    record GroupKey(QueryLevel level, Expression value) implements VariableDefinition {}

    /** An aggregate or GROUPING call, which the level's aggregation provides. */
    record GroupResult(QueryLevel level) implements VariableDefinition {}

    /** A window function call, which the level's window stage provides. */
    record WindowResult(QueryLevel level) implements VariableDefinition {}

    /** A name for an expression, through which a subquery can refer to it. */
    record Alias(QueryLevel level, Expression value) implements VariableDefinition {}

    /** A value that a join with {@code plan} provides. */
    sealed interface Subquery extends VariableDefinition {
        LogicalPlan plan();
    }

    /** The only column of {@code plan}, which has exactly one row for an INNER join and at most one for a LEFT join. */
    record SubqueryValue(QueryLevel level, JoinKind joinKind, LogicalPlan plan) implements Subquery {}

    /** Whether {@code plan} has a row. */
    record Existence(QueryLevel level, LogicalPlan plan) implements Subquery {}

    /** An IN, ANY or ALL subquery. {@link SubqueryLowering} replaces it by {@code expansion}, a predicate over {@link Existence} variables. */
    record Quantified(QueryLevel level, Expression expansion) implements VariableDefinition {}

    /** The value of {@code subquery}, which is evaluated only for the rows that satisfy {@code guard}; arbitrary for the others. */
    record Guarded(QueryLevel level, Expression guard, ColumnReference subquery) implements VariableDefinition {}

    /** Returns the variables that must be available before this one can be computed on demand. */
    default Set<ColumnReference> getDependencies() {
        return switch (this) {
            case Alias alias -> Variables.collect(List.of(alias.value()));
            case Subquery subquery -> Variables.collect(subquery.plan());
            case Guarded guarded -> Variables.collect(List.of(guarded.guard(), guarded.subquery()));
            case Quantified quantified -> Variables.collect(List.of(quantified.expansion()));
            case InputColumn _, GroupKey _, GroupResult _, WindowResult _ -> Set.of();
        };
    }

    /** Returns whether the variable is computed when an expression first needs it. */
    default boolean isComputedOnDemand() {
        return this instanceof Alias
                || this instanceof Subquery
                || this instanceof Quantified
                || this instanceof Guarded;
    }
}
