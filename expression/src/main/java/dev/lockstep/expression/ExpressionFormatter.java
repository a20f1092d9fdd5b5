package dev.lockstep.expression;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.text.TextOutput;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints expressions in SQL syntax, for plans and messages. */
public final class ExpressionFormatter {
    private final IntFunction<String> columnNames;
    private final boolean isDefinition;

    private ExpressionFormatter(IntFunction<String> columnNames, boolean isDefinition) {
        this.isDefinition = isDefinition;
        this.columnNames = columnNames;
    }

    /** Prints column {@code i} as {@code #i}. */
    public static String format(Expression expression) {
        return format(expression, index -> "#" + index);
    }

    public static String format(Expression expression, IntFunction<String> columnNames) {
        return new ExpressionFormatter(columnNames, false).formatNode(expression);
    }

    /** Prints a column default for a dump, with the types of the literals that a parser would take for another type. */
    public static String formatDefinition(Expression expression) {
        return expression instanceof Literal literal && isTypedByColumn(literal)
                ? formatLiteral(literal)
                : new ExpressionFormatter(index -> "#" + index, true).formatNode(expression);
    }

    private static boolean isTypedByColumn(Literal literal) {
        return switch (literal.type().kind()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ, UUID -> true;
            default -> false;
        };
    }

    private String formatNode(Expression expression) {
        return switch (expression) {
            case ColumnReference column -> columnNames.apply(column.index());
            case Literal literal
            when isDefinition && (literal.type().equals(DataType.INTERVAL) || isTypedByColumn(literal)) ->
                formatLiteral(literal) + "::" + literal.type();
            case Literal(Double value, DataType type)
            when isDefinition && !Double.isFinite(value) -> "'%s'::%s".formatted(value, type);
            case Literal literal -> formatLiteral(literal);
            case Parameter parameter -> "$" + (parameter.index() + 1);
            case Now _ -> "now()";
            case Failure failure -> "error('" + failure.code().getWireName() + "')";
            case Call call -> formatCall(call);
            case Cast cast -> formatNode(cast.operand()) + "::" + cast.type();
            case Case conditional -> formatCase(conditional);
            case Coalesce coalesce -> "coalesce" + formatList(coalesce.operands(), ", ");
            case And and -> formatList(and.operands(), " AND ");
            case Or or -> formatList(or.operands(), " OR ");
        };
    }

    private String formatCall(Call call) {
        if (call.function() == ScalarFunction.CHECK_INPUT
                || call.function() == ScalarFunction.CHECK_DATETIME_INPUT
                || call.function() == ScalarFunction.CHECK_DATE_INPUT
                || call.function() == ScalarFunction.CHECK_TIME_INPUT) {
            return formatNode(call.arguments().getFirst());
        }
        String template = isDefinition ? findSqlTemplate(call) : null;
        if (template != null) {
            return template.formatted(
                    call.arguments().stream().map(this::formatNode).toArray());
        }
        String name = call.function().getDisplayName();
        return call.function().isOperator() && call.arguments().size() == 2
                ? formatList(call.arguments(), " " + name + " ")
                : name + formatList(call.arguments(), ", ");
    }

    /** Returns the SQL syntax of a call that cannot be written with its function's name, or null. */
    private static @Nullable String findSqlTemplate(Call call) {
        int argumentCount = call.arguments().size();
        return switch (call.function()) {
            case NOT -> "(NOT %s)";
            case IS_NULL -> "(%s IS NULL)";
            case IS_NOT_DISTINCT_FROM -> "(%s IS NOT DISTINCT FROM %s)";
            case NEGATE -> "(- %s)";
            case BIT_NOT -> "(~ %s)";
            case NORMALIZE -> "%s";
            case WITH_SCALE -> "round(%s, %s)";
            case EXTRACT -> argumentCount == 2 ? "extract(%s FROM %s)" : null;
            case LIKE -> argumentCount == 3 ? "(%s LIKE %s ESCAPE %s)" : null;
            case ILIKE -> argumentCount == 3 ? "(%s ILIKE %s ESCAPE %s)" : null;
            default -> null;
        };
    }

    private String formatCase(Case conditional) {
        return conditional.branches().stream()
                .map(branch -> " WHEN " + formatNode(branch.condition()) + " THEN " + formatNode(branch.result()))
                .collect(Collectors.joining("", "CASE", " ELSE " + formatNode(conditional.otherwise()) + " END"));
    }

    private String formatList(List<Expression> operands, String separator) {
        return operands.stream().map(this::formatNode).collect(Collectors.joining(separator, "(", ")"));
    }

    private static String formatLiteral(Literal literal) {
        Object value = literal.value();
        if (value == null || value instanceof Boolean) {
            return Ascii.toUpperCase(String.valueOf(value));
        }
        ValuePool pool = new ValuePool();
        String text = TextOutput.format(Values.toWord(value, literal.type(), pool), literal.type(), pool);
        return value instanceof Number ? text : "'" + text.replace("'", "''") + "'";
    }
}
