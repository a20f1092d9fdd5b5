package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.syntax.ExpressionSyntax.FrameBound;
import dev.lockstep.sql.syntax.ExpressionSyntax.FrameBoundKind;
import dev.lockstep.sql.syntax.ExpressionSyntax.FrameSyntax;
import java.math.BigDecimal;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a window frame. A RANGE offset may widen the type of the sort key, so the ordering is a result too. */
final class FrameBinder {
    private static final double MIN_OVERFLOWING_OFFSET = Math.ulp(Double.MAX_VALUE) / 2;

    private final Scope scope;
    private final WindowFrame frame;
    private List<SortKey> ordering;

    FrameBinder(Scope scope, List<SortKey> ordering, @Nullable FrameSyntax syntax) {
        this.scope = scope;
        this.ordering = ordering;
        this.frame = syntax == null ? WindowFrame.DEFAULT : bindFrame(syntax);
    }

    WindowFrame getFrame() {
        return frame;
    }

    List<SortKey> getOrdering() {
        return ordering;
    }

    private WindowFrame bindFrame(FrameSyntax syntax) {
        if (syntax.unit() == WindowFrame.Unit.GROUPS && ordering.isEmpty()) {
            throw new LockstepException(ErrorCode.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        WindowFrame bound = new WindowFrame(
                syntax.unit(),
                bindBound(syntax.start(), syntax.unit(), true),
                bindBound(syntax.end(), syntax.unit(), false));
        List<Expression> sortValues = Stream.of(bound.start(), bound.end())
                .flatMap(end ->
                        end instanceof WindowFrame.SortValue(Expression value) ? Stream.of(value) : Stream.empty())
                .toList();
        if (sortValues.isEmpty()) {
            return bound;
        }
        List<Expression> values = Plans.concatenate(List.of(ordering.getFirst().expression()), sortValues);
        DataType type =
                Coercions.findCommonType(values.stream().map(Expression::type).toList(), "RANGE");
        Iterator<Expression> unified = values.stream()
                .map(value -> Coercions.coerce(value, type, CoercionContext.IMPLICIT))
                .iterator();
        ordering = List.of(ordering.getFirst().mapExpression(_ -> unified.next()));
        return bound.mapExpressions(_ -> unified.next());
    }

    private WindowFrame.Bound bindBound(FrameBound bound, WindowFrame.Unit unit, boolean isStart) {
        if (bound.offset() == null) {
            return bound.kind() == FrameBoundKind.CURRENT_ROW ? new WindowFrame.Offset(0) : new WindowFrame.Unbounded();
        }
        Expression offset = scope.bind(bound.offset());
        boolean precedes = bound.kind() == FrameBoundKind.PRECEDING;
        if (unit == WindowFrame.Unit.RANGE) {
            return new WindowFrame.SortValue(shiftSortKey(offset, precedes, isStart));
        }
        Long distance = scope.context().evaluateBigint(offset, "frame offset");
        if (distance == null || distance < 0) {
            throw createInvalidOffset();
        }
        return new WindowFrame.Offset(precedes ? -distance : distance);
    }

    private Expression shiftSortKey(Expression writtenOffset, boolean precedes, boolean isStart) {
        if (ordering.size() != 1) {
            throw new LockstepException(
                    ErrorCode.WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        SortKey key = ordering.getFirst();
        DataType offsetType = getOffsetType(key.expression().type());
        Expression offset = Coercions.coerce(writtenOffset, offsetType, CoercionContext.IMPLICIT);
        Expression isValid = scope.context()
                .finish(Calls.bind(ScalarFunction.GREATER_OR_EQUAL, offset, Constants.createUntyped("0")));
        if (!Variables.collect(List.of(offset)).isEmpty()
                || (isValid instanceof Literal && !isValid.equals(Expressions.TRUE))) {
            throw createInvalidOffset();
        }
        boolean adds = precedes == key.descending();
        if (scope.context().finish(offset) instanceof Literal(Double distance, DataType _)
                && (distance.isNaN() || distance >= MIN_OVERFLOWING_OFFSET)) {
            return shiftWithSaturation(key.expression(), distance, adds, isStart == key.descending());
        }
        // In numeric arithmetic a bound beyond the range of bigint does not overflow.
        Expression shift = offsetType.isInteger()
                ? Coercions.coerce(offset, DataType.numericWithScale(0), CoercionContext.EXPLICIT)
                : offset;
        return Calls.bind(adds ? ScalarFunction.ADD : ScalarFunction.SUBTRACT, key.expression(), shift);
    }

    /** As in PostgreSQL, a bound that overflows is infinite, and infinity minus infinity admits every number. */
    private static Expression shiftWithSaturation(Expression key, double distance, boolean adds, boolean isUpperBound) {
        if (Double.isNaN(distance)) {
            throw createInvalidOffset();
        }
        double sign = adds ? 1 : -1;
        Expression value = Coercions.coerce(key, DataType.DOUBLE, CoercionContext.IMPLICIT);
        Expression magnitude = Calls.bind(ScalarFunction.MULTIPLY, value, createDouble(sign));
        Expression sum = Calls.bind(ScalarFunction.ADD, value, createDouble(sign * distance));
        When exception;
        if (Double.isInfinite(distance)) {
            exception = new When(
                    Calls.bind(ScalarFunction.EQUAL, magnitude, createDouble(Double.NEGATIVE_INFINITY)),
                    createDouble(isUpperBound ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY));
        } else {
            // The exact sum rounds to infinity from half a unit above the largest double on.
            BigDecimal limit = new BigDecimal(Double.MAX_VALUE).add(new BigDecimal(MIN_OVERFLOWING_OFFSET));
            double nearest = limit.subtract(new BigDecimal(distance)).doubleValue();
            double firstOverflowing = Double.isInfinite(nearest + distance) ? nearest : Math.nextUp(nearest);
            exception = new When(
                    Expressions.and(
                            Calls.bind(ScalarFunction.GREATER_OR_EQUAL, magnitude, createDouble(firstOverflowing)),
                            Calls.bind(ScalarFunction.NOT_EQUAL, value, createDouble(Double.NaN))),
                    createDouble(sign * Double.POSITIVE_INFINITY));
        }
        return Calls.bindCase(List.of(exception), sum);
    }

    private static Expression createDouble(double value) {
        return new Literal(value, DataType.DOUBLE);
    }

    private static DataType getOffsetType(DataType keyType) {
        return switch (keyType.kind()) {
            case SMALLINT, INTEGER, BIGINT -> DataType.BIGINT;
            case NUMERIC -> DataType.NUMERIC;
            case REAL, DOUBLE -> DataType.DOUBLE;
            case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> DataType.INTERVAL;
            default -> throw SqlErrors.createUnsupported("RANGE with an offset on a sort key of type " + keyType);
        };
    }

    private static LockstepException createInvalidOffset() {
        return new LockstepException(
                ErrorCode.INVALID_PARAMETER_VALUE,
                "a frame offset must be a constant that is neither NULL nor negative");
    }
}
