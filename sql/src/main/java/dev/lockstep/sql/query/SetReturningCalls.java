package dev.lockstep.sql.query;

import com.google.common.collect.Lists;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.ExpressionSyntax.ArrayConstructor;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.NullConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.NumberConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.ParameterMarker;
import dev.lockstep.sql.syntax.ExpressionSyntax.ScalarSubquery;
import dev.lockstep.sql.syntax.ExpressionSyntax.SortItem;
import dev.lockstep.sql.syntax.ExpressionSyntax.StringConstant;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeCast;
import dev.lockstep.sql.syntax.QuerySyntax.SelectItem;
import dev.lockstep.sql.syntax.QuerySyntax.SelectSyntax;
import dev.lockstep.sql.syntax.TableSyntax;
import dev.lockstep.sql.syntax.TableSyntax.AliasedTable;
import dev.lockstep.sql.syntax.TableSyntax.TableFunction;
import dev.lockstep.sql.system.SystemDefinitions;
import dev.lockstep.sql.system.SystemDefinitions.SystemFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Rewrites a SELECT with functions such as {@code unnest} in its select list to a join with the positions of their rows.
 * Such a function f is defined by the system functions {@code lockstep.f_count} and {@code lockstep.f_at}.
 */
final class SetReturningCalls {
    private static final ColumnName POSITION = new ColumnName(null, "?position?");

    private static final Set<String> SCALAR_TABLE_FUNCTIONS = Set.of(
            "string_to_array", "current_schemas", "current_schema", "current_database", "current_setting", "version");

    private final List<ExpressionSyntax> rowCounts = new ArrayList<>();

    private SetReturningCalls() {}

    private static boolean isSetReturning(String name, int argumentCount) {
        return SystemDefinitions.findFunction(getPartName(name, "count"), argumentCount) != null;
    }

    static BoundQuery bindSelect(SelectSyntax select, List<SortItem> ordering, Scope scope) {
        if (!select.items().isEmpty()
                && select.items().stream().allMatch(item -> unnestsConstant(item.expression()))
                && select.from().isEmpty()
                && !select.distinct()
                && select.where() == null
                && select.grouping() == null
                && select.having() == null
                && ordering.isEmpty()) {
            List<Expression> arrays = scope.bindAll(select.items().stream()
                    .map(item -> ((FunctionCall) item.expression()).arguments().getFirst())
                    .toList());
            if (arrays.stream()
                    .allMatch(array -> array instanceof Literal && array.type().isArray())) {
                return unnestConstants(
                        Lists.transform(arrays, array -> (Literal) array),
                        Lists.transform(select.items(), SelectList::getName));
            }
        }
        SetReturningCalls calls = new SetReturningCalls();
        List<SelectItem> items = select.items().stream().map(calls::rewriteItem).toList();
        if (calls.rowCounts.isEmpty()) {
            return SelectBinder.bindSelect(select, ordering, scope);
        }
        TableSyntax positions = new AliasedTable(
                new TableFunction(
                        "generate_series",
                        List.of(new NumberConstant("1"), FunctionCall.of("greatest", calls.rowCounts))),
                POSITION.name(),
                List.of());
        SelectSyntax joined = new SelectSyntax(
                select.distinct(),
                select.distinctKeys(),
                items,
                Plans.concatenate(select.from(), List.of(positions)),
                select.where(),
                select.grouping(),
                select.having(),
                select.windows());
        if (select.distinctKeys().isEmpty()
                && items.stream().noneMatch(item -> item.expression().equals(new AllColumns(null)))) {
            try {
                SelectBinder binder = new SelectBinder(joined, scope);
                BoundQuery query = binder.bind(
                        select.distinct()
                                ? ordering
                                : Plans.concatenate(ordering, List.of(new SortItem(POSITION, false, false))));
                if (!binder.combinesRows()) {
                    return query;
                }
            } catch (LockstepException failure) {
                // The position is not a group key, and its bound may not be an aggregate.
                if (failure.getCode() != ErrorCode.GROUPING_ERROR) {
                    throw failure;
                }
            }
        }
        throw SqlErrors.createUnsupported(
                "a set-returning function beside *, DISTINCT ON, an aggregate or a window function");
    }

    /** Binds any function as an item of FROM. One with several columns is the subquery of {@code lockstep.f_rows}. */
    static BoundQuery bindTable(TableFunction function, Scope scope) {
        String name = removeSchema(function.name());
        List<ExpressionSyntax> arguments = function.arguments();
        SystemFunction rows = SystemDefinitions.findFunction(getPartName(name, "rows"), arguments.size());
        if (rows != null && rows.body() instanceof ScalarSubquery body) {
            return QueryBinder.bindQuery(
                    body.query(), new SystemCallBinder(scope).bindParameters(name, rows, scope.bindAll(arguments)));
        } else if (name.equals("generate_series")
                || (!isSetReturning(name, arguments.size()) && !SCALAR_TABLE_FUNCTIONS.contains(name))) {
            return SeriesBinder.bindSeries(function, name, scope);
        }
        return bindSelect(SelectSyntax.of(FunctionCall.of(name, arguments), List.of()), List.of(), scope);
    }

    private static boolean unnestsConstant(ExpressionSyntax syntax) {
        return syntax instanceof FunctionCall call
                && call.name().equals("unnest")
                && call.arguments().size() == 1
                && isConstant(call.arguments().getFirst());
    }

    private static boolean isConstant(ExpressionSyntax syntax) {
        return switch (syntax) {
            case TypeCast cast -> isConstant(cast.operand());
            case ArrayConstructor array -> array.elements().stream().allMatch(SetReturningCalls::isConstant);
            case StringConstant _, NumberConstant _, NullConstant _, ParameterMarker _ -> true;
            default -> false;
        };
    }

    /** Parses each array once, whereas a subscript would parse it for each element. The shorter ones are padded with NULLs. */
    private static BoundQuery unnestConstants(List<Literal> arrays, List<String> columnNames) {
        List<DataType> types =
                arrays.stream().map(array -> array.type().getElementType()).toList();
        List<List<Expression>> elements = arrays.stream()
                .map(array -> array.value() == null ? List.<Expression>of() : ArrayExpressions.listElements(array))
                .toList();
        int rowCount = elements.stream().mapToInt(List::size).max().orElseThrow();
        List<List<Expression>> rows = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            List<Expression> row = new ArrayList<>();
            for (List<Expression> column : elements) {
                DataType type = types.get(row.size());
                row.add(
                        index < column.size()
                                ? Coercions.coerce(column.get(index), type, CoercionContext.IMPLICIT)
                                : new Literal(null, type));
            }
            rows.add(Plans.concatenate(row, List.of(Plans.createBigint(index))));
        }
        LogicalPlan plan = new LogicalPlan.ConstantRows(rows, Plans.concatenate(types, List.of(DataType.BIGINT)));
        List<Expression> columns = Plans.getColumns(plan);
        return new BoundQuery(
                plan,
                List.copyOf(columnNames),
                columns.subList(0, arrays.size()),
                List.of(new SortKey(columns.getLast(), false, false)));
    }

    private SelectItem rewriteItem(SelectItem item) {
        int previousCount = rowCounts.size();
        ExpressionSyntax expression = rewriteExpression(item.expression());
        return rowCounts.size() == previousCount
                ? item
                : new SelectItem(expression, removeSchema(SelectList.getName(item)));
    }

    /** Looks through casts and functions of one argument, such as the selection of a field. */
    private ExpressionSyntax rewriteExpression(ExpressionSyntax syntax) {
        return switch (syntax) {
            case TypeCast cast -> new TypeCast(rewriteExpression(cast.operand()), cast.type());
            case FunctionCall call when !call.equals(FunctionCall.of(call.name(), call.arguments())) -> call;
            case FunctionCall call
            when isSetReturning(call.name(), call.arguments().size()) -> {
                rowCounts.add(FunctionCall.of(getPartName(call.name(), "count"), call.arguments()));
                yield FunctionCall.of(
                        getPartName(call.name(), "at"), Plans.concatenate(call.arguments(), List.of(POSITION)));
            }
            case FunctionCall call
            when call.arguments().size() == 1 ->
                FunctionCall.of(
                        call.name(), List.of(rewriteExpression(call.arguments().getFirst())));
            default -> syntax;
        };
    }

    private static String getPartName(String name, String part) {
        return "lockstep." + removeSchema(name) + "_" + part;
    }

    static String removeSchema(String name) {
        return name.substring(name.indexOf('.') + 1);
    }
}
