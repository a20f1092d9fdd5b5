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
 * The plan of one SELECT under construction, with the column that holds each available variable and group key. Lowering
 * an expression may append the columns of the subqueries that it needs; existing columns never move.
 */
final class RowSource {
    private final BindingContext context;
    private final QueryLevel level;
    private final Map<Expression, Integer> positions;
    private final Map<Expression, Expression> guardColumns = new HashMap<>();
    /** The positions of the group keys that contain a subquery, by their form without guards. */
    private final Map<Expression, Integer> unguardedKeyPositions = new HashMap<>();

    private final boolean isGrouped;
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
            boolean isGrouped) {
        this.context = context;
        this.level = level;
        this.plan = plan;
        this.domainSource = plan;
        this.guardSource = plan;
        this.positions = positions;
        this.isGrouped = isGrouped;
    }

    /** Returns a source whose columns hold {@code variables}. */
    static RowSource of(Scope scope, LogicalPlan plan, List<Expression> variables) {
        return new RowSource(scope.context(), scope.level(), plan, indexValues(variables), false);
    }

    /** Returns a source over an aggregation of this one, in which only {@code values} are available. */
    RowSource replaceWithGroups(LogicalPlan groupedPlan, List<Expression> values) {
        Map<Expression, Integer> groupedPositions = indexValues(values);
        groupedPositions
                .keySet()
                .removeIf(value -> Variables.collect(List.of(value)).isEmpty());
        RowSource groups = new RowSource(context, level, groupedPlan, groupedPositions, true);
        for (int position = 0; position < values.size(); position++) {
            Expression value = values.get(position);
            if (Variables.collect(List.of(value)).stream().anyMatch(this::isOwnSubquery)) {
                groups.unguardedKeyPositions.putIfAbsent(level.removeGuards(value), position);
            }
        }
        return groups;
    }

    /** Returns the column that holds {@code expression}. A group key matches regardless of the guards of its subqueries. */
    private @Nullable Integer findPosition(Expression expression) {
        Integer position = positions.get(expression);
        return position != null || unguardedKeyPositions.isEmpty()
                ? position
                : unguardedKeyPositions.get(level.removeGuards(expression));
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
        return new RowSource(context, level, joinedPlan, combined, false);
    }

    /** Prepares a join with a plan that may refer to this source's variables. */
    DependentJoin prepareJoin(LogicalPlan subplan) {
        Variables.collect(subplan).forEach(this::provideVariable);
        return new DependentJoin(plan, domainSource, positions, subplan);
    }

    /** Replaces the variables that this source provides by positions. Those of other queries remain. */
    Expression lower(Expression expression) {
        if (expression instanceof ColumnReference variable && findPosition(variable) == null) {
            provideVariable(variable);
        }
        Integer position = isGrouped || expression instanceof ColumnReference ? findPosition(expression) : null;
        if (position != null) {
            return new ColumnReference(position, expression.type());
        }
        return expression.getChildren().isEmpty()
                ? expression
                : expression.withChildren(lowerAll(expression.getChildren()));
    }

    List<Expression> lowerAll(List<Expression> expressions) {
        return expressions.stream().map(this::lower).toList();
    }

    /** Keeps the rows that satisfy {@code predicate}. An EXISTS or NOT EXISTS conjunct becomes a semi or anti join. */
    void filter(Expression predicate) {
        Map<Boolean, List<Expression>> bySubqueryUse =
                splitOutsideKeys(predicate).stream().collect(Collectors.partitioningBy(this::hasSubquery));
        filterRows(bySubqueryUse.getOrDefault(false, List.of()));
        domainSource = plan;
        if (containsConnectiveKey(predicate)) {
            // Simplification would merge the key with the connectives around it.
            filterRows(bySubqueryUse.getOrDefault(true, List.of()));
            return;
        }
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : bySubqueryUse.getOrDefault(true, List.of())) {
            for (Expression simplified :
                    Expressions.splitConjuncts(TwoValuedLogic.simplify(conjunct, this::isGroupKey))) {
                if (isGroupKey(simplified) || (!tryJoinExistence(simplified) && !tryJoinThreshold(simplified))) {
                    remaining.add(simplified);
                }
            }
        }
        filterRows(remaining);
    }

    /** Returns the conjuncts of {@code predicate}. A group key stays whole, since its operands are not available by themselves. */
    private List<Expression> splitOutsideKeys(Expression predicate) {
        if (!containsConnectiveKey(predicate)) {
            return Expressions.splitConjuncts(predicate);
        }
        return predicate instanceof Expression.And conjunction && findPosition(predicate) == null
                ? conjunction.operands().stream()
                        .flatMap(operand -> splitOutsideKeys(operand).stream())
                        .toList()
                : List.of(predicate);
    }

    private boolean containsConnectiveKey(Expression predicate) {
        return isGrouped
                && Expressions.containsNode(
                        predicate, node -> node instanceof Expression.Connective && isGroupKey(node));
    }

    private boolean isGroupKey(Expression expression) {
        return isGrouped && !(expression instanceof ColumnReference) && findPosition(expression) != null;
    }

    /** Returns whether lowering {@code expression} would join a subquery. */
    boolean hasSubquery(Expression expression) {
        return Variables.collect(List.of(expression)).stream().anyMatch(this::isPendingSubquery);
    }

    boolean isPendingSubquery(ColumnReference variable) {
        return isOwnSubquery(variable) && !hasVariable(variable);
    }

    private boolean isOwnSubquery(ColumnReference variable) {
        VariableDefinition definition = context.getDefinition(variable);
        return definition.level() == level
                && (definition instanceof SubqueryValue
                        || definition instanceof Existence
                        || definition instanceof Guarded);
    }

    private void filterRows(List<Expression> conjuncts) {
        List<Expression> lowered = lowerAll(conjuncts);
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
    private boolean tryJoinThreshold(Expression conjunct) {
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
        boolean readsComputedGroupKey = isGrouped
                && Expressions.containsNode(
                        conjunct, node -> !(node instanceof ColumnReference) && findPosition(node) != null);
        if (!needsRow || readsComputedGroupKey || Expressions.containsNow(conjunct)) {
            return false;
        }
        removeRows(prepareJoin(new Filter(subquery.plan(), substitute.apply(value)))
                .join(JoinKind.SEMI));
        return true;
    }

    /** A row whose guard is an error does not reach the subquery. Its CASE yields that error, which the query may yet hide. */
    private LogicalPlan joinGuarded(Guarded guarded) {
        Expression guard = lower(guarded.guard());
        Expression fails = new Call(ScalarFunction.IS_ERROR, List.of(guard), DataType.BOOLEAN);
        Expression isReached =
                new Expression.Case(List.of(new Expression.When(fails, Expressions.FALSE)), guard, DataType.BOOLEAN);
        VariableDefinition definition = context.getDefinition(guarded.subquery());
        // The guard restricts only this source's columns, so the other side of an outer join is read through aliases.
        LogicalPlan subplan = SubqueryGuard.aliasVariables(
                definition instanceof SubqueryValue subquery ? subquery.plan() : ((Existence) definition).plan(),
                this::isColumnOfOtherSource,
                context,
                level);
        List<Expression> bindings = lowerAll(List.copyOf(Variables.collect(subplan)));
        if (!Stream.concat(Stream.of(guard), bindings.stream()).allMatch(this::isComputableFromGuardSource)) {
            guardSource = plan;
        }
        LogicalPlan markedSource = Plans.appendColumns(guardSource, List.of(isReached));
        if (!guardColumns.containsKey(guard)) {
            plan = plan == guardSource ? markedSource : Plans.appendColumns(plan, List.of(isReached));
            guardColumns.put(guard, Plans.getColumns(plan).getLast());
        }
        DependentJoin join = prepareJoin(subplan)
                .restrictTo(
                        guardColumns.get(guard),
                        new Filter(markedSource, Plans.getColumns(markedSource).getLast()));
        return definition instanceof SubqueryValue ? join.joinValue() : join.markExistence();
    }

    private boolean isColumnOfOtherSource(ColumnReference variable) {
        return !isGrouped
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

    private void provideVariable(ColumnReference variable) {
        VariableDefinition definition = context.getDefinition(variable);
        if (definition.level() != level || hasVariable(variable)) {
            return;
        }
        switch (definition) {
            case Alias alias -> {
                Expression value = lower(alias.value());
                appendVariables(Plans.appendColumns(plan, List.of(value)), List.of(variable));
            }
            case SubqueryValue subquery ->
                appendVariables(prepareJoin(subquery.plan()).join(subquery.joinKind()), List.of(variable));
            case Existence existence ->
                appendVariables(prepareJoin(existence.plan()).markExistence(), List.of(variable));
            case Guarded guarded
            when isGrouped && hasVariable(guarded.subquery()) -> {
                // The subquery is a group key, which some grouping sets may omit.
                Expression key = lower(guarded.subquery());
                appendVariables(Plans.appendColumns(plan, List.of(key)), List.of(variable));
            }
            case Guarded guarded -> appendVariables(joinGuarded(guarded), List.of(variable));
            case InputColumn column -> {
                if (isGrouped) {
                    throw LockstepException.format(
                            ErrorCode.GROUPING_ERROR,
                            "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
                            column.name());
                }
            }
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
