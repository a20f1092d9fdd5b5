package dev.lockstep.expression.binding;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.ConstantFolder;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A numeric expression whose scale is one of a few known ones, such as {@code coalesce(balance, 0)}, split into its value
 * and its scale. Wherever only the value matters, fixed-point arithmetic can replace the slower general one.
 *
 * @param value the same number, at the largest of {@code scales}
 * @param scales the scales that a result other than NULL can have
 * @param scale builds the integer expression for a result's scale; its value is arbitrary where the result is NULL
 */
public record ScaledValue(Expression value, ImmutableSortedSet<Integer> scales, Supplier<Expression> scale) {
    /** Gives the possible scales of a column without a static scale, if they are known. */
    @FunctionalInterface
    public interface ColumnScales {
        Optional<ImmutableSortedSet<Integer>> findScales(int columnIndex);
    }

    private static final ColumnScales UNKNOWN_COLUMNS = _ -> Optional.empty();

    /**
     * Gives the operands of {@code node} static scales if its result depends only on their values. This changes their
     * structure, so it must follow the matching of expressions with group keys.
     */
    public static Expression simplifyOperands(Expression node) {
        return switch (node) {
            case Cast(Expression operand, DataType type)
            when operand.type().equals(DataType.NUMERIC) && !type.isText() && !type.equals(DataType.NUMERIC) ->
                split(operand, UNKNOWN_COLUMNS)
                        .map(parts -> Coercions.convert(parts.value, type))
                        .orElse(node);
            case Call call
            when call.function().isComparison()
                    && call.arguments().getFirst().type().equals(DataType.NUMERIC) ->
                splitAll(Lists.transform(call.arguments(), ScaledValue::stripNormalization), UNKNOWN_COLUMNS)
                        .map(parts -> Calls.bind(call.function(), Lists.transform(parts, ScaledValue::value)))
                        .orElse(node);
            case Call call
            when call.function() == ScalarFunction.ROUND
                    && call.arguments().getFirst().type().equals(DataType.NUMERIC) ->
                split(call.arguments().getFirst(), UNKNOWN_COLUMNS)
                        .map(parts -> call.withChildren(Stream.concat(
                                        Stream.of(parts.value),
                                        call.arguments().stream().skip(1))
                                .toList()))
                        .orElse(node);
            default -> node;
        };
    }

    /** Gives {@code expression} a static scale if all its results have the same scale. */
    static Expression inferStaticScale(Expression expression) {
        return expression.type().equals(DataType.NUMERIC)
                ? split(expression, UNKNOWN_COLUMNS)
                        .filter(parts -> parts.scales.size() == 1)
                        .map(parts -> Coercions.convert(ConstantFolder.foldNode(expression), parts.value.type()))
                        .orElse(expression)
                : expression;
    }

    private static Expression stripNormalization(Expression key) {
        return key instanceof Call call && call.function() == ScalarFunction.NORMALIZE
                ? call.arguments().getFirst()
                : key;
    }

    /** Returns the number {@code value} with the scale {@code scale}, which must drop only zeros. */
    public static Expression combine(Expression value, Expression scale) {
        return new Call(ScalarFunction.WITH_SCALE, List.of(value, scale), DataType.NUMERIC);
    }

    /** Splits an integer or numeric expression, unless its scales are unknown. */
    public static Optional<ScaledValue> split(Expression expression, ColumnScales columns) {
        if (expression instanceof Failure || (expression instanceof Literal literal && literal.value() == null)) {
            return Optional.of(
                    new ScaledValue(convertToScale(expression, 0), ImmutableSortedSet.of(), () -> createInteger(0)));
        } else if (expression.type().isFixedPoint()) {
            int scale = Math.max(0, expression.type().scale());
            return Optional.of(new ScaledValue(
                    Coercions.coerceToKind(expression, TypeKind.NUMERIC),
                    ImmutableSortedSet.of(scale),
                    () -> createInteger(scale)));
        }
        return switch (expression) {
            case Literal(BigDecimal number, DataType _) ->
                split(new Literal(number, DataType.numericWithScale(number.scale())), columns);
            case Cast cast when cast.operand().type().isFixedPoint() -> split(cast.operand(), columns);
            case ColumnReference column ->
                columns.findScales(column.index())
                        .map(scales -> new ScaledValue(
                                convertToScale(column, getLargest(scales)),
                                scales,
                                () -> Calls.bind(ScalarFunction.SCALE, column)));
            case Case choice ->
                splitAll(
                                Stream.concat(
                                                choice.branches().stream().map(When::result),
                                                Stream.of(choice.otherwise()))
                                        .toList(),
                                columns)
                        .map(parts -> select(
                                parts,
                                values -> createCase(Lists.transform(choice.branches(), When::condition), values),
                                _ -> Lists.transform(choice.branches(), When::condition)));
            case Coalesce coalesce ->
                splitAll(coalesce.operands(), columns)
                        .map(parts -> select(
                                parts,
                                values -> new Coalesce(values, values.getFirst().type()),
                                values ->
                                        Lists.transform(values, value -> Expressions.not(Expressions.isNull(value)))));
            case Call call -> splitCall(call, columns);
            default -> Optional.empty();
        };
    }

    private static Optional<ScaledValue> splitCall(Call call, ColumnScales columns) {
        ScalarFunction function = call.function();
        return switch (function) {
            case GREATEST, LEAST ->
                splitAll(call.arguments(), columns)
                        .map(parts -> select(
                                parts,
                                values -> new Call(
                                        function, values, values.getFirst().type()),
                                values -> List.of(Expressions.or(
                                        Calls.bind(
                                                function == ScalarFunction.GREATEST
                                                        ? ScalarFunction.GREATER_OR_EQUAL
                                                        : ScalarFunction.LESS_OR_EQUAL,
                                                values),
                                        Expressions.isNull(values.getLast())))));
            case NEGATE, ABS ->
                split(call.arguments().getFirst(), columns)
                        .map(part -> new ScaledValue(Calls.bind(function, part.value), part.scales, part.scale));
            case ADD, SUBTRACT, MULTIPLY ->
                splitAll(call.arguments(), columns)
                        .filter(parts -> NumericScales.deriveResultType(
                                        function, Lists.transform(parts, ScaledValue::value))
                                .isFixedPoint())
                        .map(parts -> applyOperator(function, parts.getFirst(), parts.getLast()));
            default -> Optional.empty();
        };
    }

    private static ScaledValue applyOperator(ScalarFunction operator, ScaledValue left, ScaledValue right) {
        boolean addsScales = operator == ScalarFunction.MULTIPLY;
        ImmutableSortedSet.Builder<Integer> scales = ImmutableSortedSet.naturalOrder();
        for (int leftScale : left.scales) {
            right.scales.forEach(
                    rightScale -> scales.add(addsScales ? leftScale + rightScale : Math.max(leftScale, rightScale)));
        }
        return new ScaledValue(
                Calls.bind(operator, left.value, right.value),
                scales.build(),
                () -> Calls.bind(
                        addsScales ? ScalarFunction.ADD : ScalarFunction.GREATEST,
                        left.scale.get(),
                        right.scale.get()));
    }

    /**
     * Splits an expression that yields one of {@code parts}.
     *
     * @param selection builds that expression from the parts' values
     * @param conditions builds, from the same values, the conditions of the equivalent CASE
     */
    private static ScaledValue select(
            List<ScaledValue> parts,
            Function<List<Expression>, Expression> selection,
            UnaryOperator<List<Expression>> conditions) {
        ImmutableSortedSet<Integer> scales = ImmutableSortedSet.copyOf(
                parts.stream().flatMap(part -> part.scales.stream()).toList());
        List<Expression> values = parts.stream()
                .map(part -> convertToScale(part.value, getLargest(scales)))
                .toList();
        return new ScaledValue(
                selection.apply(values),
                scales,
                () -> createCase(
                        conditions.apply(values),
                        parts.stream().map(part -> part.scale.get()).toList()));
    }

    private static Optional<List<ScaledValue>> splitAll(List<Expression> expressions, ColumnScales columns) {
        List<ScaledValue> parts = expressions.stream()
                .map(expression -> split(expression, columns))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
        return parts.size() == expressions.size() ? Optional.of(parts) : Optional.empty();
    }

    /** The last result is that of ELSE. */
    private static Expression createCase(List<Expression> conditions, List<Expression> results) {
        return new Case(
                IntStream.range(0, results.size() - 1)
                        .mapToObj(index -> new When(conditions.get(index), results.get(index)))
                        .toList(),
                results.getLast(),
                results.getLast().type());
    }

    private static Expression convertToScale(Expression value, int scale) {
        DataType type = DataType.numericWithScale(scale);
        return value.type().equals(type) ? value : ConstantFolder.foldNode(new Cast(value, type));
    }

    private static int getLargest(ImmutableSortedSet<Integer> scales) {
        return scales.isEmpty() ? 0 : scales.last();
    }

    private static Expression createInteger(int value) {
        return new Literal(value, DataType.INTEGER);
    }
}
