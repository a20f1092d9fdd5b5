package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.sql.decorrelation.DependentJoin;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.query.VariableDefinition.Alias;
import dev.lockstep.sql.query.VariableDefinition.Existence;
import dev.lockstep.sql.query.VariableDefinition.Guarded;
import dev.lockstep.sql.query.VariableDefinition.InputColumn;
import dev.lockstep.sql.query.VariableDefinition.Subquery;
import dev.lockstep.sql.query.VariableDefinition.SubqueryValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The plan of one SELECT under construction, with the column that holds each available variable. Lowering
 * an expression may append the columns of the subqueries that it needs; existing columns never move.
 */
final class RowSource {
    private final BindingContext context;
    private final QueryLevel level;
    private final Map<Expression, Integer> positions;
    private final Map<Expression, Expression> guardColumns = new HashMap<>();
    /** Null before the aggregation. */
    private final @Nullable GroupKeys groupKeys;

    private LogicalPlan plan;
    /** The plan before the subqueries joined it. */
    private LogicalPlan domainSource;
    /** An earlier plan with exactly the rows of {@link #plan}. Guarded subqueries take their bindings from it, so their depths do not add up. */
    private LogicalPlan guardSource;

    private RowSource(
            BindingContext context,
            QueryLevel level,
            LogicalPlan plan,
            Map<Expression, Integer> positions,
            @Nullable GroupKeys groupKeys) {
        this.context = context;
        this.level = level;
        this.plan = plan;
        this.domainSource = plan;
        this.guardSource = plan;
        this.positions = positions;
        this.groupKeys = groupKeys;
    }

    /** Returns a source whose columns hold {@code variables}. */
    static RowSource of(Scope scope, LogicalPlan plan, List<Expression> variables) {
        return new RowSource(scope.context(), scope.level(), plan, indexValues(variables), null);
    }

    /** Returns a source over an aggregation of this one, in which only {@code values} are available. */
    RowSource replaceWithGroups(LogicalPlan groupedPlan, List<Expression> values, GroupKeys keys) {
        return new RowSource(context, level, groupedPlan, indexValues(values), keys);
    }

    private static Map<Expression, Integer> indexValues(List<Expression> values) {
        Map<Expression, Integer> indexes = new HashMap<>();
        IntStream.range(0, values.size()).forEach(index -> indexes.putIfAbsent(values.get(index), index));
        return indexes;
    }

    LogicalPlan getPlan() {
        return plan;
    }

    boolean hasVariable(ColumnReference variable) {
        return positions.containsKey(variable);
    }

    /** Replaces the plan by one with the same leading columns, followed by columns that hold {@code variables}. */
    void extend(LogicalPlan extendedPlan, Collection<ColumnReference> variables) {
        appendVariables(extendedPlan, variables);
        guardSource = plan;
    }

    /** Like {@link #extend}, for a plan that has the same rows. */
    private void appendVariables(LogicalPlan extendedPlan, Collection<ColumnReference> variables) {
        int position = plan.getColumnCount();
        for (ColumnReference variable : variables) {
            positions.put(variable, position++);
        }
        plan = extendedPlan;
    }

    /** Returns a source over {@code joinedPlan}, which has this source's columns followed by those of {@code right}. */
    RowSource combine(RowSource right, LogicalPlan joinedPlan) {
        int leftColumnCount = plan.getColumnCount();
        Map<Expression, Integer> combined = new HashMap<>(positions);
        right.positions.forEach((variable, position) -> combined.put(variable, position + leftColumnCount));
        return new RowSource(context, level, joinedPlan, combined, null);
    }

    /** Prepares a join with a plan that may refer to this source's variables. */
    DependentJoin prepareJoin(LogicalPlan subplan) {
        Variables.collect(subplan).forEach(this::provideVariable);
        return new DependentJoin(plan, domainSource, positions, subplan);
    }

    /** Returns a bound expression over the columns of this source: resolves its group keys, then lowers its subqueries, then joins them. */
    Expression lower(Expression expression) {
        return substituteVariables(new SubqueryLowering(context, level, null).lowerValue(resolveKeys(expression)));
    }

    List<Expression> lowerAll(List<Expression> expressions) {
        return expressions.stream().map(this::lower).toList();
    }

    private Expression resolveKeys(Expression expression) {
        return groupKeys == null ? expression : groupKeys.resolveKeys(expression);
    }

    /** Replaces the variables that this source provides by positions, after {@link SubqueryLowering}. Those of other queries remain. */
    Expression substituteVariables(Expression expression) {
        return Variables.replaceReferences(expression, variable -> {
            provideVariable(variable);
            Integer position = positions.get(variable);
            return position == null ? variable : new ColumnReference(position, variable.type());
        });
    }

    /** Keeps the rows that satisfy a bound {@code predicate}. */
    void filter(Expression predicate) {
        applyLoweredFilter(new SubqueryLowering(context, level, null).lowerFilter(resolveKeys(predicate)));
    }

    /** Applies the conjuncts without subqueries first, so that they guard the others. An EXISTS or NOT EXISTS becomes a semi or anti join. */
    void applyLoweredFilter(Expression predicate) {
        Map<Boolean, List<Expression>> bySubqueryUse = Expressions.splitConjuncts(predicate).stream()
                .map(conjunct -> hasSubquery(conjunct) ? TwoValuedLogic.simplify(conjunct) : conjunct)
                .flatMap(conjunct -> Expressions.splitConjuncts(conjunct).stream())
                .collect(Collectors.partitioningBy(this::hasSubquery));
        filterRows(bySubqueryUse.getOrDefault(false, List.of()));
        domainSource = plan;
        List<Expression> conjuncts = bySubqueryUse.getOrDefault(true, List.of());
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (!tryJoinExistence(conjunct) && !tryJoinThreshold(conjunct, conjuncts.size() > 1)) {
                remaining.add(conjunct);
            }
        }
        filterRows(remaining);
    }

    /** Returns whether lowering {@code expression} would join a subquery. */
    boolean hasSubquery(Expression expression) {
        return Variables.collect(List.of(expression)).stream().anyMatch(this::isPendingSubquery);
    }

    boolean isPendingSubquery(ColumnReference variable) {
        VariableDefinition definition = context.getDefinition(variable);
        return definition.level() == level && definition.isComputedOnDemand() && !hasVariable(variable);
    }

    private void filterRows(List<Expression> conjuncts) {
        List<Expression> lowered =
                conjuncts.stream().map(this::substituteVariables).toList();
        removeRows(Plans.filter(
                plan, lowered.stream().map(Negations::exposeConjuncts).toList()));
    }

    private void removeRows(LogicalPlan filteredPlan) {
        plan = filteredPlan;
        guardSource = filteredPlan;
    }

    private boolean tryJoinExistence(Expression conjunct) {
        boolean negated = conjunct instanceof Call call && call.function() == ScalarFunction.NOT;
        Expression operand = negated ? conjunct.getChildren().getFirst() : conjunct;
        if (operand instanceof ColumnReference variable
                && isPendingSubquery(variable)
                && context.getDefinition(variable) instanceof Existence existence) {
            removeRows(prepareJoin(existence.plan()).join(negated ? JoinKind.ANTI : JoinKind.SEMI));
            return true;
        }
        return false;
    }

    /** An inequality with one scalar subquery becomes a semi join, whose work follows the rows that cross the threshold. */
    private boolean tryJoinThreshold(Expression conjunct, boolean hasOtherConjuncts) {
        List<ColumnReference> subqueries = Variables.collect(List.of(conjunct)).stream()
                .filter(this::isPendingSubquery)
                .toList();
        if (!(conjunct instanceof Call call && call.function().isOrderComparison())
                || subqueries.size() != 1
                || !(context.getDefinition(subqueries.getFirst()) instanceof SubqueryValue subquery)) {
            return false;
        }
        Expression value = Plans.getColumns(subquery.plan()).getFirst();
        UnaryOperator<Expression> substitute = result -> Variables.replaceReferences(
                conjunct, reference -> reference.equals(subqueries.getFirst()) ? result : reference);
        boolean needsRow = subquery.joinKind() == JoinKind.INNER
                || ConstantFolder.fold(substitute.apply(new Literal(null, value.type())))
                        .equals(new Literal(null, DataType.BOOLEAN));
        boolean readsComputedKey = groupKeys != null && groupKeys.readsComputedKey(conjunct);
        // The join would raise the error of a binding that another conjunct rejects.
        boolean exposesError =
                hasOtherConjuncts && new SubqueryGuard(context, level, null).canFailOnOuterValue(subquery.plan());
        if (!needsRow || readsComputedKey || exposesError || Expressions.containsNow(conjunct)) {
            return false;
        }
        removeRows(prepareJoin(new Filter(subquery.plan(), substitute.apply(value)))
                .join(JoinKind.SEMI));
        return true;
    }

    /** A row whose guard is an error does not reach the subquery. Its CASE yields that error, which the query may yet hide. */
    private LogicalPlan joinGuarded(Guarded guarded) {
        Expression guard = substituteVariables(guarded.guard());
        Expression fails = Plans.testError(guard);
        Expression isReached =
                new Expression.Case(List.of(new Expression.When(fails, Expressions.FALSE)), guard, DataType.BOOLEAN);
        Subquery definition = (Subquery) context.getDefinition(guarded.subquery());
        // The guard restricts only this source's columns, so the other side of an outer join is read through aliases.
        LogicalPlan subplan =
                SubqueryGuard.aliasVariables(definition.plan(), this::isColumnOfOtherSource, context, level);
        List<Expression> bindings = Variables.collect(subplan).stream()
                .map(this::substituteVariables)
                .toList();
        if (!Stream.concat(Stream.of(guard), bindings.stream()).allMatch(this::isComputableFromGuardSource)) {
            guardSource = plan;
        }
        LogicalPlan markedSource = Plans.appendColumns(guardSource, List.of(isReached));
        LogicalPlan reachingRows =
                new Filter(markedSource, Plans.getColumns(markedSource).getLast());
        subplan = FailingRows.withholdRows(subplan, reachingRows, context);
        if (bindings.isEmpty()) {
            return joinSubquery(definition, subplan);
        }
        if (!guardColumns.containsKey(guard)) {
            plan = plan == guardSource ? markedSource : Plans.appendColumns(plan, List.of(isReached));
            guardColumns.put(guard, Plans.getColumns(plan).getLast());
        }
        DependentJoin join = prepareJoin(subplan).restrictTo(guardColumns.get(guard), reachingRows);
        return definition instanceof SubqueryValue ? join.joinValue() : join.markExistence();
    }

    private LogicalPlan joinSubquery(Subquery definition, LogicalPlan subplan) {
        DependentJoin join = prepareJoin(subplan);
        return definition instanceof SubqueryValue value ? join.join(value.joinKind()) : join.markExistence();
    }

    private boolean isColumnOfOtherSource(ColumnReference variable) {
        return groupKeys == null
                && context.getDefinition(variable) instanceof InputColumn column
                && column.level() == level
                && !hasVariable(variable);
    }

    private boolean isComputableFromGuardSource(Expression lowered) {
        return !Expressions.containsNode(
                lowered,
                node -> Variables.isInputColumn(node)
                        && ((ColumnReference) node).index() >= guardSource.getColumnCount());
    }

    private void appendValue(ColumnReference variable, Expression value) {
        appendVariables(Plans.appendColumns(plan, List.of(value)), List.of(variable));
    }

    private void provideVariable(ColumnReference variable) {
        VariableDefinition definition = context.getDefinition(variable);
        if (definition.level() != level || hasVariable(variable)) {
            return;
        }
        // A subquery that is a key may be the operand of an IN, whose plan names it directly.
        Expression resolved = resolveKeys(variable);
        if (!resolved.equals(variable)) {
            positions.put(variable, positions.get(resolved));
            return;
        }
        switch (definition) {
            case Alias alias -> appendValue(variable, lower(alias.value()));
            // The operand of another IN.
            case VariableDefinition.Quantified quantified ->
                appendValue(variable, substituteVariables(quantified.expansion()));
            case Subquery subquery -> appendVariables(joinSubquery(subquery, subquery.plan()), List.of(variable));
            case Guarded guarded -> appendVariables(joinGuarded(guarded), List.of(variable));
            case InputColumn column -> {
                if (groupKeys != null) {
                    throw LockstepException.format(
                            ErrorCode.GROUPING_ERROR,
                            "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
                            column.name());
                }
            }
            case VariableDefinition.GroupKey key ->
                throw new IllegalStateException("key=" + key.value() + " is read before the aggregation");
            case VariableDefinition.GroupResult _ ->
                throw new LockstepException(
                        ErrorCode.GROUPING_ERROR,
                        "aggregate functions are not allowed in GROUP BY or inside another aggregate");
            case VariableDefinition.WindowResult _ ->
                throw new LockstepException(
                        ErrorCode.WINDOWING_ERROR,
                        "window functions are not allowed in GROUP BY, an aggregate or another window function");
        }
    }
}
