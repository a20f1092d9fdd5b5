package dev.lockstep.expression;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.value.FixedPoint;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Stream;

/** Estimates of the memory and the time that an expression takes. */
public final class ExpressionCosts {
    /** The {@link WorkBudget} units of visiting one node. */
    public static final long UNITS_PER_NODE = 16;

    /** The units of binding, encoding or compiling one node. */
    public static final long UNITS_PER_NEW_NODE = 256;

    private static final int NODE_BYTES = 48;
    private static final int MAX_BOUNDED_SIZE_BYTES = 4096;
    private static final int MAX_SCANNED_DIGIT_COUNT = 100;
    private static final int MAX_SCANNED_PATTERN_LENGTH = 32;
    private static final Set<ScalarFunction> EXACT_ARITHMETIC =
            Set.of(ScalarFunction.ADD, ScalarFunction.SUBTRACT, ScalarFunction.MULTIPLY, ScalarFunction.NEGATE);

    /** Functions that take at most one pass over operands of any length. */
    private static final Set<ScalarFunction> SINGLE_PASS_FUNCTIONS = Set.of(
            ScalarFunction.EQUAL,
            ScalarFunction.NOT_EQUAL,
            ScalarFunction.LESS,
            ScalarFunction.LESS_OR_EQUAL,
            ScalarFunction.GREATER,
            ScalarFunction.GREATER_OR_EQUAL,
            ScalarFunction.IS_NULL,
            ScalarFunction.ABS);

    private ExpressionCosts() {}

    /** Returns the heap size of the expression with its constants. */
    public static long estimateSizeBytes(Expression expression) {
        WorkBudget.chargeCurrent(UNITS_PER_NODE);
        long sizeBytes = NODE_BYTES;
        if (expression instanceof Expression.Literal literal) {
            sizeBytes += switch (literal.value()) {
                case String text -> 2L * text.length();
                case BigDecimal number -> number.unscaledValue().bitLength() / Byte.SIZE;
                case null, default -> 0;
            };
        }
        for (Expression child : expression.getChildren()) {
            sizeBytes += estimateSizeBytes(child);
        }
        return sizeBytes;
    }

    /** Returns whether evaluating the expression costs, for every row, about as much as encoding that row. */
    public static boolean hasBoundedCost(Expression expression) {
        return estimateSizeBytes(expression) <= MAX_BOUNDED_SIZE_BYTES
                && !Expressions.containsNode(expression, ExpressionCosts::isUnboundedNode);
    }

    /** Like {@link #hasBoundedCost}, whose answer logged writes depend on, but also true of sums and products of numbers with a declared precision, and of short constant patterns. */
    public static boolean hasBoundedScanCost(Expression predicate) {
        return estimateSizeBytes(predicate) <= MAX_BOUNDED_SIZE_BYTES
                && !Expressions.containsNode(
                        predicate,
                        node -> isUnboundedNode(node)
                                && !isShortPatternMatch(node)
                                && estimateDigitCount(node) > MAX_SCANNED_DIGIT_COUNT);
    }

    private static boolean isShortPatternMatch(Expression node) {
        return node instanceof Expression.Call call
                && (call.function() == ScalarFunction.LIKE || call.function() == ScalarFunction.ILIKE)
                && call.arguments().stream()
                        .skip(1)
                        .allMatch(argument -> argument instanceof Expression.Literal(String text, DataType _)
                                && text.length() <= MAX_SCANNED_PATTERN_LENGTH);
    }

    /** Returns an upper bound for a number and its intermediate results, or more than {@link #MAX_SCANNED_DIGIT_COUNT}. */
    private static int estimateDigitCount(Expression node) {
        DataType type = node.type();
        int unknownCount = MAX_SCANNED_DIGIT_COUNT + 1;
        if (!type.isFixedPoint()) {
            return unknownCount;
        }
        int operandCount = node.getChildren().stream()
                .mapToInt(ExpressionCosts::estimateDigitCount)
                .sum();
        return switch (node) {
            case Expression.Literal(Number value, DataType _) ->
                value.toString().length() + Math.abs(type.scale());
            case Expression.ColumnReference _ when type.isInteger() -> FixedPoint.MAX_LONG_DIGITS + 1;
            case Expression.ColumnReference _
            when type.precision() != DataType.UNSPECIFIED -> type.precision() + Math.abs(type.scale());
            case Expression.Cast _ -> operandCount + Math.abs(type.scale());
            case Expression.Call call when EXACT_ARITHMETIC.contains(call.function()) -> operandCount;
            default -> unknownCount;
        };
    }

    /**
     * Returns whether {@code node} is a call whose work or result can be far larger than its operands. The answer decides whether a backfill
     * activates in its first timestamp, so a change needs a new semantics revision.
     */
    public static boolean isExpensiveCall(Expression node) {
        return node instanceof Expression.Call call
                && switch (call.function()) {
                    case LIKE, ILIKE -> !(call.arguments().get(1) instanceof Expression.Literal);
                    case POWER, SQRT, EXP, LN, LOG -> call.type().kind() == TypeKind.NUMERIC;
                    case REGEXP_LIKE, REGEXP_ILIKE, REGEXP_REPLACE, REPEAT, REPLACE, TRANSLATE, LPAD, RPAD -> true;
                    default -> false;
                };
    }

    /** Returns conjuncts of {@code predicate} that cannot fail and together {@link #hasBoundedCost have a bounded cost}. */
    public static Expression selectBoundedConjuncts(Expression predicate) {
        Expression selected = Expressions.TRUE;
        for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
            Expression extended = Expressions.and(selected, conjunct);
            selected = hasBoundedCost(extended) && !Expressions.isFallible(conjunct) ? extended : selected;
        }
        return selected;
    }

    private static boolean isUnboundedNode(Expression node) {
        return switch (node) {
            case Expression.Call call when Expressions.findPaddedOperand(call) != null -> false;
            case Expression.Cast cast
            when cast.type().isPaddedText() && cast.operand().type().isText() -> false;
            case Expression.Call call ->
                !SINGLE_PASS_FUNCTIONS.contains(call.function()) && hasVariableLengthValue(call);
            case Expression.Cast cast ->
                !isShortScale(cast.type(), cast.operand().type()) && hasVariableLengthValue(cast);
            case Expression.Literal literal ->
                literal.value() instanceof BigDecimal number
                        && number.precision() + Math.abs(number.scale()) > 2 * FixedPoint.MAX_LONG_DIGITS;
            default -> false;
        };
    }

    private static boolean isShortScale(DataType... types) {
        return Arrays.stream(types).allMatch(type -> type.isFixedPoint() && type.scale() <= FixedPoint.MAX_LONG_DIGITS);
    }

    private static boolean hasVariableLengthValue(Expression node) {
        return Stream.concat(Stream.of(node), node.getChildren().stream())
                .map(operand -> operand.type().kind())
                .anyMatch(kind -> kind == TypeKind.TEXT || kind == TypeKind.VARCHAR || kind == TypeKind.NUMERIC);
    }
}
