package dev.lockstep.expression.function;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.FixedPoint;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Lowers arithmetic on integers and on numerics with a static scale to {@link FixedPoint}. Integer arithmetic is the
 * unbounded operation followed by a range check.
 */
final class FixedPointLowering {
    private static final Map<ScalarFunction, String> METHOD_NAMES = Map.of(
            ScalarFunction.ADD, "add",
            ScalarFunction.SUBTRACT, "subtract",
            ScalarFunction.MULTIPLY, "multiply",
            ScalarFunction.DIVIDE, "divide",
            ScalarFunction.MODULO, "computeRemainder",
            ScalarFunction.NEGATE, "negate",
            ScalarFunction.ABS, "abs");

    private FixedPointLowering() {}

    static Optional<Invocation> lowerCall(Call call) {
        if (!call.type().isFixedPoint()) {
            return Optional.empty();
        }
        if (call.function() == ScalarFunction.ROUND) {
            return lowerRound(call);
        }
        String methodName = METHOD_NAMES.get(call.function());
        return methodName != null && areFixedPoint(call.arguments())
                ? Optional.of(lowerArithmetic(call, methodName))
                : Optional.empty();
    }

    static int getScale(DataType type) {
        return Math.max(0, type.scale());
    }

    private static Invocation lowerArithmetic(Call call, String methodName) {
        ScalarFunction function = call.function();
        boolean isDivision = function == ScalarFunction.DIVIDE || function == ScalarFunction.MODULO;
        boolean hasSafeDivisor =
                isDivision && isPositiveConstant(call.arguments().getLast());
        if (call.type().isInteger() && !hasSafeDivisor) {
            return CastLowering.lowerCast(
                    new Call(function, call.arguments(), DataType.numericWithScale(0)), call.type());
        }
        if (isCheckedProduct(call)) {
            // Repeated squaring doubles the digits each time. With a fraction, the product soon has no static scale and
            // is checked.
            return Invocation.create(FixedPoint.class, "multiplyChecked", call.type(), call.arguments())
                    .withFallible(true);
        }
        List<Expression> operands = function == ScalarFunction.MULTIPLY
                ? call.arguments()
                : call.arguments().stream()
                        .map(argument -> convertToScale(argument, getScale(call.type())))
                        .toList();
        return Invocation.create(FixedPoint.class, methodName, call.type(), operands)
                .withFallible(isDivision && !hasSafeDivisor);
    }

    /** The result has a static scale only if the digit count is absent or constant. */
    private static Optional<Invocation> lowerRound(Call call) {
        Expression operand = call.arguments().getFirst();
        boolean roundsFraction = call.arguments().size() == 1
                || (call.arguments().getLast() instanceof Literal(Long digitCount, DataType _) && digitCount >= 0);
        if (!roundsFraction) {
            return Optional.empty();
        }
        if (operand instanceof Call(ScalarFunction function, List<Expression> arguments, DataType _)
                && function == ScalarFunction.DIVIDE
                && areFixedPoint(arguments)) {
            return Optional.of(Invocation.create(
                            DecimalFunctions.class,
                            "roundQuotient",
                            call.type(),
                            arguments,
                            getScale(arguments.getFirst().type()),
                            getScale(arguments.getLast().type()),
                            call.type().scale())
                    .withFallible(!isPositiveConstant(arguments.getLast())));
        }
        return Optional.of(CastLowering.lowerCast(operand, call.type()));
    }

    private static Expression convertToScale(Expression operand, int scale) {
        if (getScale(operand.type()) == scale) {
            return operand;
        }
        DataType type = DataType.numericWithScale(scale);
        return operand instanceof Literal(BigDecimal value, DataType _)
                ? new Literal(value, type)
                : new Cast(operand, type);
    }

    /** Returns whether {@code call} multiplies two whole numerics of any size. */
    static boolean isCheckedProduct(Call call) {
        return call.function() == ScalarFunction.MULTIPLY
                && call.type().isFixedPoint()
                && call.arguments().stream().allMatch(FixedPointLowering::isUnboundedInteger);
    }

    private static boolean isUnboundedInteger(Expression operand) {
        return operand.type().equals(DataType.numericWithScale(0))
                && !(operand instanceof Literal)
                && !(operand instanceof Cast cast && cast.operand().type().isInteger());
    }

    private static boolean areFixedPoint(List<Expression> operands) {
        return operands.stream().allMatch(operand -> operand.type().isFixedPoint());
    }

    private static boolean isPositiveConstant(Expression operand) {
        return operand instanceof Literal(Number value, DataType _) && value.doubleValue() > 0;
    }
}
