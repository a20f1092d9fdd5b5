package dev.lockstep.expression.function;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.FixedPoint;
import java.util.List;

/** Selects the method of a cast. A cast to a bounded type is the unbounded cast followed by a check. */
final class CastLowering {
    /** A numeric with at most this many digits neither overflows nor underflows a double. */
    private static final int MAX_DOUBLE_EXPONENT = 308;

    private CastLowering() {}

    static Invocation lowerCast(Expression operand, DataType target) {
        DataType source = operand.type();
        if (source.equals(target)) {
            return invokeCast("keepWord", operand, target);
        }
        if (target.isText()) {
            return lowerToText(operand, target);
        }
        if (source.isText()) {
            return invokeCast("parseText", operand, target, target).withFallible(true);
        }
        return switch (target.kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC -> lowerToExactNumber(operand, target);
            case REAL ->
                invokeCast(source.kind() == TypeKind.DOUBLE ? "roundToReal" : "convertDecimalToReal", operand, target)
                        .withFallible(true);
            case DOUBLE ->
                source.kind() == TypeKind.REAL
                        ? invokeCast("keepWord", operand, target)
                        : invokeCast("convertDecimalToDouble", operand, target)
                                .withFallible(!isBounded(source) || source.precision() > MAX_DOUBLE_EXPONENT);
            case BOOLEAN -> invokeCast("convertIntegerToBoolean", operand, target);
            case DATE -> Invocation.create(DateTimes.class, "getDate", target, List.of(operand));
            default ->
                source.kind() == TypeKind.DATE
                        ? Invocation.create(DateTimes.class, "getStartOfDate", target, List.of(operand))
                                .withFallible(true)
                        : invokeCast("keepWord", operand, target);
        };
    }

    private static Invocation lowerToText(Expression operand, DataType target) {
        if (target.precision() != DataType.UNSPECIFIED) {
            List<Expression> text = List.of(new Cast(operand, DataType.TEXT));
            return Invocation.create(Casts.class, "checkLength", target, text, target.precision())
                    .withFallible(true);
        }
        return operand.type().isText()
                ? invokeCast("keepWord", operand, target)
                : invokeCast("formatText", operand, target, operand.type());
    }

    private static Invocation lowerToExactNumber(Expression operand, DataType target) {
        DataType source = operand.type();
        int scale = FixedPointLowering.getScale(target);
        if (source.kind() == TypeKind.BOOLEAN) {
            return invokeCast("keepWord", operand, target);
        }
        if (source.kind() == TypeKind.REAL && target.isInteger()) {
            return lowerToExactNumber(new Cast(operand, DataType.DOUBLE), target);
        }
        if (isBounded(target) && !isWidening(source, target)) {
            return checkRange(
                    source.kind() == TypeKind.DOUBLE && target.isInteger()
                            ? new Call(ScalarFunction.ROUND, List.of(operand), DataType.DOUBLE)
                            : operand,
                    target);
        }
        if (source.isFloatingPoint()) {
            return invokeCast(
                            source.kind() == TypeKind.REAL ? "convertRealToDecimal" : "convertDoubleToDecimal",
                            operand,
                            target)
                    .withFallible(true);
        }
        if (!source.isFixedPoint()) {
            return invokeCast("convertToStaticScale", operand, target, scale);
        } else if (!target.isFixedPoint()) {
            return invokeCast("convertFromStaticScale", operand, target, FixedPointLowering.getScale(source));
        }
        int scaleDelta = scale - FixedPointLowering.getScale(source);
        if (scaleDelta != 0 && Math.abs(scaleDelta) <= FixedPoint.MAX_LONG_DIGITS) {
            String methodName = scaleDelta > 0 ? "multiply" : "reduceScale";
            return Invocation.create(
                    FixedPoint.class,
                    methodName,
                    target,
                    List.of(operand),
                    FixedPoint.getPowerOfTen(Math.abs(scaleDelta)));
        }
        return scaleDelta == 0
                ? invokeCast("keepWord", operand, target)
                : Invocation.create(FixedPoint.class, "rescale", target, List.of(operand), scaleDelta);
    }

    private static Invocation checkRange(Expression operand, DataType target) {
        if (operand.type().kind() == TypeKind.DOUBLE && target.isInteger()) {
            return invokeCast("convertWholeDoubleToInteger", operand, target, getBitCount(target))
                    .withFallible(true);
        }
        DataType unbounded = DataType.numericWithScale(FixedPointLowering.getScale(target));
        List<Expression> operands = List.of(operand.type().equals(unbounded) ? operand : new Cast(operand, unbounded));
        Invocation check = target.isInteger()
                ? Invocation.create(FixedPoint.class, "checkBits", target, operands, getBitCount(target))
                : Invocation.create(FixedPoint.class, "checkDigits", target, operands, target.precision());
        return check.withFallible(true);
    }

    /** Returns whether the bounded {@code target} holds every value of {@code source} exactly. */
    private static boolean isWidening(DataType source, DataType target) {
        if (target.isInteger()) {
            return source.isInteger() && getBitCount(source) <= getBitCount(target);
        }
        if (!isBounded(source) || source.scale() > target.scale()) {
            return false;
        }
        int integerDigits = source.isInteger()
                ? (int) Math.ceil((getBitCount(source) - 1) * Math.log10(2))
                : source.precision() - source.scale();
        return integerDigits <= target.precision() - target.scale();
    }

    private static boolean isBounded(DataType type) {
        return type.isInteger() || (type.isFixedPoint() && type.precision() != DataType.UNSPECIFIED);
    }

    private static int getBitCount(DataType integerType) {
        return switch (integerType.kind()) {
            case SMALLINT -> Short.SIZE;
            case INTEGER -> Integer.SIZE;
            default -> Long.SIZE;
        };
    }

    private static Invocation invokeCast(String methodName, Expression operand, DataType target, Object... constants) {
        return Invocation.create(Casts.class, methodName, target, List.of(operand), constants);
    }
}
