package dev.lockstep.sql.query;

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
import org.jspecify.annotations.Nullable;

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
        if (select.items().size() == 1
                && select.items().getFirst().expression() instanceof FunctionCall call
                && call.name().equals("unnest")
                && select.from().isEmpty()
                && !select.distinct()
                && select.where() == null
                && select.grouping() == null
                && select.having() == null
                && ordering.isEmpty()) {
            Literal array = findConstantArray(call.arguments(), scope);
            if (array != null) {
                return unnestConstant(array, SelectList.getName(select.items().getFirst()));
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
        SelectBinder binder = new SelectBinder(
                new SelectSyntax(
                        select.distinct(),
                        select.distinctKeys(),
                        items,
                        Plans.concatenate(select.from(), List.of(positions)),
                        select.where(),
                        select.grouping(),
                        select.having(),
                        select.windows()),
                scope);
        if (select.distinctKeys().isEmpty()
                && items.stream().noneMatch(item -> item.expression().equals(new AllColumns(null)))) {
            try {
                BoundQuery query = binder.bind(
                        select.distinct()
                                ? ordering
                                : Plans.concatenate(ordering, List.of(new SortItem(POSITION, false, false))));
                if (!binder.combinesRows()) {
                    return query;
                }
            } catch (LockstepException failure) {
                // The position is not a group key.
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
            return BoundQuery.of(SeriesBinder.bindSeries(function, scope), List.of(name));
        }
        return bindSelect(SelectSyntax.of(FunctionCall.of(name, arguments), List.of()), List.of(), scope);
    }

    private static @Nullable Literal findConstantArray(List<ExpressionSyntax> arguments, Scope scope) {
        return arguments.size() == 1
                        && isConstant(arguments.getFirst())
                        && scope.bind(arguments.getFirst()) instanceof Literal array
                        && array.type().isArray()
                        && array.value() != null
                ? array
                : null;
    }

    private static boolean isConstant(ExpressionSyntax syntax) {
        return switch (syntax) {
            case TypeCast cast -> isConstant(cast.operand());
            case ArrayConstructor array -> array.elements().stream().allMatch(SetReturningCalls::isConstant);
            case StringConstant _, NumberConstant _, NullConstant _, ParameterMarker _ -> true;
            default -> false;
        };
    }

    /** Parses {@code array} once, whereas a subscript would parse it for each element. */
    private static BoundQuery unnestConstant(Literal array, String columnName) {
        List<List<Expression>> rows = new ArrayList<>();
        DataType type = array.type().getElementType();
        for (Expression element : ArrayExpressions.listElements(array)) {
            rows.add(List.of(
                    Coercions.coerce(element, type, CoercionContext.IMPLICIT), Plans.createBigint(rows.size())));
        }
        LogicalPlan plan = new LogicalPlan.ConstantRows(rows, List.of(type, DataType.BIGINT));
        List<Expression> columns = Plans.getColumns(plan);
        return new BoundQuery(
                plan,
                List.of(columnName),
                columns.subList(0, 1),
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
