package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.QuerySyntax.GroupingSyntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the aggregation of one SELECT. Several grouping sets become a union of aggregates over the same input. */
final class GroupingPlanner {
    private final Scope scope;
    private final List<Expression> keys = new ArrayList<>();
    private final List<Set<Expression>> sets = new ArrayList<>();

    GroupingPlanner(Scope scope, @Nullable GroupingSyntax grouping, SelectList selectList) {
        this.scope = scope;
        if (grouping == null) {
            sets.add(new LinkedHashSet<>());
            return;
        }
        List<Expression> writtenKeys =
                grouping.keys().stream().map(selectList::bindGroupKey).toList();
        keys.addAll(new LinkedHashSet<>(writtenKeys));
        for (List<Integer> indexes : grouping.sets()) {
            Set<Expression> set =
                    indexes.stream().map(writtenKeys::get).collect(Collectors.toCollection(LinkedHashSet::new));
            if (!grouping.distinct() || !sets.contains(set)) {
                sets.add(set);
            }
        }
        if (sets.size() > 1
                && (grouping.keys().stream().anyMatch(selectList::namesRepeatedOutput)
                        || repeatsColumnAsExpression(grouping.keys(), writtenKeys))) {
            throw SqlErrors.createUnsupported(
                    "a grouping set key that repeats another key or output column in a different form");
        }
        if (keys.stream()
                .anyMatch(key -> Variables.collect(List.of(key)).isEmpty()
                        && !sets.stream().allMatch(set -> set.contains(key)))) {
            throw SqlErrors.createUnsupported("a constant key that some grouping sets omit");
        }
    }

    /** Recognizes keys such as {@code a} and {@code +a}, which bind alike although PostgreSQL groups by them separately. */
    private static boolean repeatsColumnAsExpression(List<ExpressionSyntax> syntaxes, List<Expression> boundKeys) {
        Set<Expression> namedKeys = new HashSet<>();
        Set<Expression> computedColumns = new HashSet<>();
        for (int index = 0; index < syntaxes.size(); index++) {
            if (syntaxes.get(index) instanceof ExpressionSyntax.ColumnName) {
                namedKeys.add(boundKeys.get(index));
            } else if (!(syntaxes.get(index) instanceof ExpressionSyntax.NumberConstant)
                    && boundKeys.get(index) instanceof ColumnReference) {
                computedColumns.add(boundKeys.get(index));
            }
        }
        return !Collections.disjoint(namedKeys, computedColumns);
    }

    /** Returns the groups of {@code input}; {@code laterExpressions} are all that will be evaluated on them. */
    RowSource groupRows(RowSource input, List<Expression> laterExpressions) {
        QueryLevel level = scope.level();
        if (!level.getGroupingCalls().keySet().stream().allMatch(keys::containsAll)) {
            throw new LockstepException(
                    ErrorCode.GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level");
        }
        List<Expression> laterForms = new ArrayList<>(laterExpressions);
        laterExpressions.stream()
                .filter(later -> !keys.contains(later))
                .map(level::removeGuards)
                .forEach(laterForms::add);
        keys.forEach(key -> checkUnambiguous(key, laterForms));
        Variables.collect(laterExpressions).forEach(this::addDeterminedColumns);
        List<Expression> loweredKeys = input.lowerAll(keys);
        List<AggregateCall> calls = level.getAggregates().keySet().stream()
                .map(call -> call.mapExpressions(input::lower))
                .toList();
        List<LogicalPlan> branches = sets.stream()
                .map(set -> groupBySet(input.getPlan(), set, loweredKeys, calls))
                .toList();

        List<Expression> values = new ArrayList<>(keys);
        values.addAll(level.getAggregates().values());
        values.addAll(level.getGroupingCalls().values());
        return input.replaceWithGroups(branches.size() == 1 ? branches.getFirst() : new UnionAll(branches), values);
    }

    /**
     * Refuses an expression that could read either {@code key} or the keys that it is computed from, with different results.
     * Binding adds predicates and widening casts of its own, so their presence does not show that the query names the key.
     */
    private void checkUnambiguous(Expression key, List<Expression> laterExpressions) {
        boolean mayBeImplicit = key instanceof Expression.Cast cast
                ? Coercions.canCoerce(cast.operand().type(), cast.type(), CoercionContext.IMPLICIT)
                : key.type().equals(DataType.BOOLEAN) && !(key instanceof ColumnReference);
        if (sets.size() > 1
                && mayBeImplicit
                && keys.containsAll(Variables.collect(List.of(key)))
                && laterExpressions.stream()
                        .anyMatch(later -> !keys.contains(later) && Expressions.containsNode(later, key::equals))) {
            throw SqlErrors.createUnsupported(
                    "an expression over a grouping set key that is a predicate or cast of other keys");
        }
        Spellings spellings = scope.level().findSpellings();
        if (spellings != null
                && !key.getChildren().isEmpty()
                && key.getChildren().stream().allMatch(this::isComputableFromKeys)
                && !sets.stream().allMatch(set -> set.contains(key))
                && laterExpressions.stream().anyMatch(later -> Expressions.containsNode(later, key::equals))
                && spellings.isAmbiguous(key)) {
            throw SqlErrors.createUnsupported(
                    "an expression that repeats a grouping set key in a different form, if other keys determine that key,");
        }
    }

    private boolean isComputableFromKeys(Expression expression) {
        return keys.contains(expression)
                || (!(expression instanceof ColumnReference)
                        && expression.getChildren().stream().allMatch(this::isComputableFromKeys));
    }

    /** A column whose table's primary key is in every grouping set has one value per group, so it joins the keys. */
    private void addDeterminedColumns(ColumnReference variable) {
        VariableDefinition definition = scope.context().getDefinition(variable);
        definition.getDependencies().forEach(this::addDeterminedColumns);
        if (definition instanceof VariableDefinition.InputColumn column
                && !column.determinants().isEmpty()
                && !keys.contains(variable)
                && sets.stream().allMatch(set -> set.containsAll(column.determinants()))) {
            keys.add(variable);
            sets.forEach(set -> set.add(variable));
        }
    }

    /** Returns every key (NULL if not in {@code set}), the aggregates' results, and the GROUPING results. */
    private LogicalPlan groupBySet(
            LogicalPlan input, Set<Expression> set, List<Expression> loweredKeys, List<AggregateCall> calls) {
        List<Expression> setKeys = IntStream.range(0, keys.size())
                .filter(index -> set.contains(keys.get(index)))
                .mapToObj(loweredKeys::get)
                .toList();
        LogicalPlan groups = Plans.group(input, setKeys, calls);
        Iterator<Expression> groupColumns = Plans.getColumns(groups).iterator();
        List<Expression> columns = new ArrayList<>();
        keys.forEach(key -> columns.add(set.contains(key) ? groupColumns.next() : new Literal(null, key.type())));
        groupColumns.forEachRemaining(columns::add);
        for (List<Expression> arguments : scope.level().getGroupingCalls().keySet()) {
            long absentKeyBits = 0;
            for (Expression argument : arguments) {
                absentKeyBits = absentKeyBits * 2 + (set.contains(argument) ? 0 : 1);
            }
            columns.add(new Literal(absentKeyBits, DataType.INTEGER));
        }
        return Plans.project(groups, columns);
    }
}
