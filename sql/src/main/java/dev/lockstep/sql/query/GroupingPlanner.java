package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.syntax.QuerySyntax.GroupingSyntax;
import java.util.ArrayList;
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
    private final GroupKeys groupKeys;
    private final List<Expression> keys = new ArrayList<>();
    private final List<Set<Expression>> sets = new ArrayList<>();

    GroupingPlanner(Scope scope, @Nullable GroupingSyntax grouping, SelectList selectList, GroupKeys groupKeys) {
        this.scope = scope;
        this.groupKeys = groupKeys;
        if (grouping == null) {
            sets.add(new LinkedHashSet<>());
            return;
        }
        List<Expression> writtenKeys = grouping.keys().stream()
                .map(selectList::bindGroupKey)
                .map(groupKeys::getKey)
                .toList();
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
                        || groupKeys.hasKeyInTwoForms())) {
            throw SqlErrors.createUnsupported(
                    "a grouping set key that repeats another key or output column in a different form");
        }
        if (keys.stream()
                .anyMatch(key -> Variables.collect(List.of(key)).isEmpty()
                        && !sets.stream().allMatch(set -> set.contains(key)))) {
            throw SqlErrors.createUnsupported("a constant key that some grouping sets omit");
        }
    }

    /** Returns the groups of {@code input}; {@code laterExpressions} are all that will be evaluated on them. */
    RowSource groupRows(RowSource input, List<Expression> laterExpressions) {
        QueryLevel level = scope.level();
        if (!level.getGroupingCalls().keySet().stream()
                .flatMap(List::stream)
                .map(groupKeys::getKey)
                .allMatch(keys::contains)) {
            throw new LockstepException(
                    ErrorCode.GROUPING_ERROR,
                    "arguments to GROUPING must be grouping expressions of the associated query level");
        }
        Variables.collect(laterExpressions).forEach(this::addDeterminedColumns);
        groupKeys.setGroupingSets(sets);
        List<Expression> loweredKeys = input.lowerAll(keys);
        List<AggregateCall> calls = ConcatenationOrder.breakTies(level).stream()
                .map(call -> call.mapExpressions(input::lower))
                .toList();
        List<LogicalPlan> branches = sets.stream()
                .map(set -> groupBySet(input.getPlan(), set, loweredKeys, calls))
                .toList();

        List<Expression> values = new ArrayList<>(keys);
        values.replaceAll(groupKeys::getVariable);
        values.addAll(level.getAggregates().values());
        values.addAll(level.getGroupingCalls().values());
        return input.replaceWithGroups(
                branches.size() == 1 ? branches.getFirst() : new UnionAll(branches), values, groupKeys);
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
                absentKeyBits = absentKeyBits * 2 + (set.contains(groupKeys.getKey(argument)) ? 0 : 1);
            }
            columns.add(new Literal(absentKeyBits, DataType.INTEGER));
        }
        return Plans.project(groups, columns);
    }
}
