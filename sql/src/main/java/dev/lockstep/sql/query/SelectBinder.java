package dev.lockstep.sql.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.TopK;
import dev.lockstep.plan.logical.LogicalPlan.Window;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.query.FromBinder.FromItem;
import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Binds one SELECT in two passes. The first resolves every clause to expressions over variables, and so finds the
 * aggregates and window functions. The second builds the plan in SQL's order of evaluation and lowers the expressions.
 */
final class SelectBinder {
    private final SelectSyntax select;
    private final Scope scope;
    private final QueryLevel level;
    private final boolean readsUnorderedGenerator;
    private RowSource rows;
    private boolean hasCollatedInputKey;

    SelectBinder(SelectSyntax select, Scope enclosingScope) {
        Scope levelScope = enclosingScope.enterLevel();
        int generatorCount = levelScope.context().getUnorderedGeneratorCount();
        FromItem from = new FromBinder(levelScope).bindFrom(select.from());
        this.readsUnorderedGenerator =
                select.from().size() == 1 && levelScope.context().getUnorderedGeneratorCount() > generatorCount;
        this.select = select;
        this.scope = levelScope.withNamespace(from.namespace());
        this.level = scope.level();
        this.rows = from.rows();
        level.setInputOrdering(from.ordering());
    }

    /**
     * A sort key with COLLATE means an input column. If grouping or DISTINCT rules that column out, PostgreSQL rejects the query; here the
     * key then means the output column, as in the views that earlier releases have stored.
     */
    static BoundQuery bindSelect(SelectSyntax select, List<SortItem> sortItems, Scope enclosingScope) {
        SelectBinder binder = new SelectBinder(select, enclosingScope);
        try {
            BoundQuery query = binder.bind(sortItems);
            // As in PostgreSQL, a concatenation takes the rows of a VALUES or a series in their order.
            return binder.readsUnorderedGenerator && ConcatenationOrder.hasUnorderedCall(binder.level)
                    ? enclosingScope
                            .context()
                            .bindWithOrderedGenerators(() -> bindSelect(select, sortItems, enclosingScope))
                    : query;
        } catch (LockstepException failure) {
            if (!binder.hasCollatedInputKey
                    || (failure.getCode() != ErrorCode.GROUPING_ERROR
                            && failure.getCode() != ErrorCode.INVALID_COLUMN_REFERENCE)) {
                throw failure;
            }
            enclosingScope.context().markSortedByOutputs(select);
            return new SelectBinder(select, enclosingScope).bind(sortItems);
        }
    }

    BoundQuery bind(List<SortItem> sortItems) {
        ParameterUses parameterUses = scope.context().getParameterUses();
        int useCountBeforeWhere = parameterUses.getUseCount();
        level.setClause(Clause.WHERE);
        if (select.where() != null) {
            rows.filter(scope.bindCondition(select.where()));
        }
        if (select.grouping() != null
                || select.distinct()
                || !select.distinctKeys().isEmpty()) {
            level.shareVariables();
        }
        GroupKeys groupKeys = new GroupKeys(scope);
        level.setGroupKeys(groupKeys);
        if (select.grouping() != null && select.grouping().sets().size() > 1) {
            level.setClause(Clause.GROUP_BY);
            groupKeys.declareKeys(
                    SelectList.listKeySyntaxes(scope, select, select.grouping().keys()));
        }
        level.setClause(Clause.HAVING);
        List<Expression> having = select.having() == null ? List.of() : List.of(scope.bindCondition(select.having()));
        level.setClause(Clause.SELECT_LIST);
        select.windows()
                .forEach((name, window) ->
                        level.getNamedWindows().put(name, WindowBinder.mergeBaseWindow(window, level)));
        SelectList selectList = parameterUses.bindAfter(useCountBeforeWhere, () -> SelectList.bind(scope, select));
        List<SortKey> writtenOrdering = selectList.bindOrdering(sortItems);
        List<Expression> distinctKeys = select.distinctKeys().stream()
                .map(selectList::bindSortKey)
                .map(StringTypes::trimSortKey)
                .toList();
        hasCollatedInputKey = selectList.hasCollatedInputKey();
        boolean isGrouped = select.grouping() != null
                || !having.isEmpty()
                || !level.getAggregates().isEmpty()
                || !level.getGroupingCalls().isEmpty();
        List<SortKey> ordering =
                sortItems.isEmpty() && !isGrouped && !select.distinct() ? level.getInputOrdering() : writtenOrdering;
        List<Expression> columns = listColumns(selectList, ordering, distinctKeys);
        List<SortKey> tieBreakers = isGrouped || distinctKeys.isEmpty() ? List.of() : level.getInputOrdering();

        if (isGrouped) {
            level.setClause(Clause.GROUP_BY);
            rows = new GroupingPlanner(scope, select.grouping(), selectList, groupKeys)
                    .groupRows(
                            rows,
                            Stream.of(columns, having, listWindowOperands())
                                    .flatMap(List::stream)
                                    .toList());
            having.forEach(rows::filter);
        }
        addWindows(isGrouped ? List.of() : level.getInputOrdering());
        return projectColumns(selectList, columns, ordering, distinctKeys, tieBreakers);
    }

    /** Returns whether the bound SELECT has groups or windows. */
    boolean combinesRows() {
        return select.grouping() != null
                || !level.getAggregates().isEmpty()
                || !level.getWindows().isEmpty();
    }

    /** Returns the output values, followed by the other values that sorting and DISTINCT ON need. */
    private List<Expression> listColumns(SelectList selectList, List<SortKey> ordering, List<Expression> distinctKeys) {
        List<Expression> columns = new ArrayList<>(selectList.getValues());
        columns.replaceAll(Coercions::resolveUnknown);
        for (Expression key :
                Plans.concatenate(ordering.stream().map(SortKey::expression).toList(), distinctKeys)) {
            if (!columns.contains(key)) {
                if (select.distinct()
                        && distinctKeys.isEmpty()
                        && columns.stream().map(StringTypes::trimSortKey).noneMatch(key::equals)) {
                    throw new LockstepException(
                            ErrorCode.INVALID_COLUMN_REFERENCE,
                            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
                }
                columns.add(key);
            }
        }
        return columns;
    }

    private List<Expression> listWindowOperands() {
        return level.getWindows().keySet().stream()
                .flatMap(order -> LogicalPlans.getExpressions(createWindow(order)).stream())
                .toList();
    }

    /** Returns the window operator for {@code order} over a placeholder input, with its expressions not yet lowered. */
    private Window createWindow(QueryLevel.WindowOrder order) {
        return new Window(
                Plans.SINGLE_ROW,
                order.partitionKeys(),
                order.ordering(),
                List.copyOf(requireNonNull(level.getWindows().get(order)).keySet()));
    }

    private void addWindows(List<SortKey> inputOrdering) {
        // Lowering every operand first makes a nested window function an error.
        rows.lowerAll(listWindowOperands());
        level.getWindows().forEach((order, calls) -> {
            Window lowered = (Window) LogicalPlans.mapExpressions(
                    WindowPlans.applyInputOrdering(createWindow(order), inputOrdering), rows::lower);
            rows.extend(
                    WindowPlans.create(rows.getPlan(), lowered.partitionKeys(), lowered.ordering(), lowered.calls()),
                    calls.values());
        });
    }

    /** {@code tieBreakers} choose among the rows of a DISTINCT ON that {@code ordering} does not separate. */
    private BoundQuery projectColumns(
            SelectList selectList,
            List<Expression> resultColumns,
            List<SortKey> ordering,
            List<Expression> distinctKeys,
            List<SortKey> tieBreakers) {
        List<Expression> columns = Plans.concatenate(
                resultColumns, tieBreakers.stream().map(SortKey::expression).toList());
        List<Expression> lowered = selectList.restrictModifiers(rows.lowerAll(columns));
        LogicalPlan plan = Plans.project(rows.getPlan(), lowered);
        List<Expression> references = Plans.getColumns(plan);
        UnaryOperator<Expression> findReference = value -> references.get(columns.indexOf(value));
        List<SortKey> outputOrdering =
                ordering.stream().map(key -> key.mapExpression(findReference)).toList();
        if (!distinctKeys.isEmpty()) {
            checkDistinctKeysLead(distinctKeys, ordering);
            List<Expression> partitionKeys =
                    distinctKeys.stream().map(findReference).toList();
            List<SortKey> partitionOrdering = Stream.concat(
                            outputOrdering.stream(), tieBreakers.stream().map(key -> key.mapExpression(findReference)))
                    .filter(key -> !partitionKeys.contains(key.expression()))
                    .toList();
            plan = Plans.keepLeadingColumns(
                    new TopK(plan, Plans.normalizeKeys(partitionKeys), partitionOrdering, 0, 1), resultColumns.size());
        } else if (select.distinct()) {
            plan = Plans.distinct(plan);
        }
        List<Expression> values = selectList.getValues();
        List<Expression> outputs = IntStream.range(0, values.size())
                .mapToObj(index ->
                        values.get(index).type().equals(DataType.UNKNOWN) ? values.get(index) : references.get(index))
                .toList();
        return new BoundQuery(plan, selectList.getNames(), outputs, outputOrdering);
    }

    private static void checkDistinctKeysLead(List<Expression> distinctKeys, List<SortKey> ordering) {
        List<Expression> leadingKeys = ordering.stream()
                .map(SortKey::expression)
                .takeWhile(distinctKeys::contains)
                .toList();
        if (leadingKeys.size() < ordering.size() && !leadingKeys.containsAll(distinctKeys)) {
            throw new LockstepException(
                    ErrorCode.INVALID_COLUMN_REFERENCE,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
    }
}
