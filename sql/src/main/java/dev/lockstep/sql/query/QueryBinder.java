package dev.lockstep.sql.query;

import com.google.common.math.LongMath;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.TopK;
import dev.lockstep.plan.logical.LogicalPlan.Window;
import dev.lockstep.plan.logical.LogicalPlanCodec;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.query.Namespace.NamedValue;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.ExpressionSyntax.NumberConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.QuerySyntax.OrderedQuery;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperation;
import dev.lockstep.sql.syntax.QuerySyntax.ValuesSyntax;
import dev.lockstep.sql.syntax.QuerySyntax.WithQuery;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a query into a logical plan without subqueries. */
public final class QueryBinder {
    private QueryBinder() {}

    /** Binds a top-level query and finishes its plan. */
    public static BoundQuery bind(QuerySyntax query, BindingContext context) {
        Scope scope = Scope.createRoot(context, Namespace.EMPTY);
        BoundQuery bound = new SystemCallBinder(scope).formatOidAliases(bindQuery(query, scope));
        LogicalPlan plan = ScaledSums.rewrite(context.finish(bound.plan()), context.getCatalog());
        return new BoundQuery(
                context.hasArraysInRecursion() ? eraseArrayTypes(plan, context) : plan,
                bound.names(),
                bound.outputs(),
                bound.ordering());
    }

    /** Returns {@code plan} as the catalog stores it, where an array is its text, unless its result has one. */
    private static LogicalPlan eraseArrayTypes(LogicalPlan plan, BindingContext context) {
        plan.getColumnTypes().stream()
                .filter(DataType::isArray)
                .forEach(type -> context.requireAdHoc("a column of type " + type));
        if (context.getAdHocConstruct() != null) {
            return plan;
        }
        ByteWriter writer = new ByteWriter();
        LogicalPlanCodec.write(plan, writer);
        return LogicalPlanCodec.read(new ByteReader(writer.toByteArray()));
    }

    /** Binds a query that may refer to the names in {@code scope}. */
    static BoundQuery bindQuery(QuerySyntax query, Scope scope) {
        return bindSorted(query, List.of(), scope);
    }

    private static BoundQuery bindSorted(QuerySyntax query, List<SortItem> ordering, Scope scope) {
        return scope.context().bindNested(() -> switch (query) {
            case SelectSyntax select -> SetReturningCalls.bindSelect(select, ordering, scope);
            case WithQuery with -> WithBinder.bindWith(with, scope, inner -> bindSorted(with.body(), ordering, inner));
            case ValuesSyntax values -> sortOutput(ValuesBinder.bindValues(values, scope), ordering, scope);
            case SetOperation operation -> sortOutput(bindSetOperations(operation, scope), ordering, scope);
            case OrderedQuery ordered ->
                sortOutput(
                        applyLimit(bindSorted(ordered.body(), ordered.ordering(), scope), ordered, scope),
                        ordering,
                        scope);
        });
    }

    /** Walks a chain of operations iteratively, so that its length does not count as nesting. */
    private static BoundQuery bindSetOperations(SetOperation last, Scope scope) {
        Deque<SetOperation> operations = new ArrayDeque<>();
        QuerySyntax first = last;
        for (; first instanceof SetOperation operation; first = operation.left()) {
            scope.context().countTableReference();
            operations.push(operation);
        }
        BoundQuery result = bindQuery(first, scope);
        for (SetOperation operation : operations) {
            result = SetOperations.combine(operation, result, bindQuery(operation.right(), scope), scope.context());
        }
        return result;
    }

    /** Applies an ORDER BY that is not part of a SELECT, and so can only name output columns. */
    private static BoundQuery sortOutput(BoundQuery query, List<SortItem> items, Scope scope) {
        if (items.isEmpty()) {
            return query;
        } else if (!items.stream()
                .map(SortItem::expression)
                .allMatch(key -> key instanceof NumberConstant || key instanceof ColumnName)) {
            throw SqlErrors.createUnsupported("an expression in the ORDER BY of a set operation or VALUES");
        }
        LogicalPlan plan = query.getVisiblePlan();
        List<Expression> references = Plans.getColumns(plan);
        List<NamedValue> columns = IntStream.range(0, references.size())
                .mapToObj(index -> new NamedValue(query.names().get(index), references.get(index)))
                .toList();
        List<SortKey> ordering =
                new SelectList(Scope.createRoot(scope.context(), Namespace.EMPTY), columns).bindOrdering(items);
        // The key of a bpchar column is computed, and needs a column of its own.
        List<Expression> computedKeys = ordering.stream()
                .map(SortKey::expression)
                .filter(key -> !references.contains(key))
                .toList();
        LogicalPlan extended = computedKeys.isEmpty() ? plan : Plans.appendColumns(plan, computedKeys);
        List<Expression> values = Plans.concatenate(references, computedKeys);
        List<Expression> valueReferences = Plans.getColumns(extended);
        return new BoundQuery(
                extended,
                query.names(),
                references,
                ordering.stream()
                        .map(key -> key.mapExpression(value -> valueReferences.get(values.indexOf(value))))
                        .toList());
    }

    private static BoundQuery applyLimit(BoundQuery query, OrderedQuery syntax, Scope scope) {
        long offset = evaluateRowCount(syntax.offset(), "OFFSET", 0, scope);
        long limit = evaluateRowCount(syntax.limit(), "LIMIT", TopK.UNLIMITED, scope);
        if (offset == 0 && limit == TopK.UNLIMITED) {
            return query;
        }
        // A set-returning function appends its position to the ordering, which would break the ties.
        if (syntax.withTies() && query.ordering().size() > syntax.ordering().size()) {
            throw SqlErrors.createUnsupported("WITH TIES beside a set-returning function");
        }
        LogicalPlan plan = syntax.withTies() && limit > 0
                ? limitWithTies(query, offset, limit)
                : new TopK(query.plan(), List.of(), query.ordering(), offset, limit);
        return new BoundQuery(plan, query.names(), query.outputs(), query.ordering());
    }

    private static LogicalPlan limitWithTies(BoundQuery query, long offset, long limit) {
        if (query.ordering().isEmpty()) {
            throw new LockstepException(
                    ErrorCode.SYNTAX_ERROR, "WITH TIES cannot be specified without ORDER BY clause");
        }
        WindowCall rank = new WindowCall(WindowFunction.RANK, List.of(), WindowFrame.DEFAULT, DataType.BIGINT);
        LogicalPlan ranked = new Window(query.plan(), List.of(), query.ordering(), List.of(rank));
        Expression isIncluded = Calls.bind(
                ScalarFunction.LESS_OR_EQUAL,
                Plans.getColumns(ranked).getLast(),
                Plans.createBigint(LongMath.saturatedAdd(offset, limit)));
        LogicalPlan included = Plans.keepLeadingColumns(
                new Filter(ranked, isIncluded), query.plan().getColumnCount());
        return offset == 0 ? included : new TopK(included, List.of(), query.ordering(), offset, TopK.UNLIMITED);
    }

    private static long evaluateRowCount(
            @Nullable ExpressionSyntax syntax, String clauseName, long defaultCount, Scope scope) {
        Long count = syntax == null
                ? null
                : scope.context().evaluateBigint(scope.enterLevel().bind(syntax), clauseName);
        if (count != null && count < 0) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE, "%s must not be negative, but is %d", clauseName, count);
        }
        return count == null ? defaultCount : count;
    }
}
