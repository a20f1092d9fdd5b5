package dev.lockstep.optimizer.rewrite;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TemporalField;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.Operator.Comparison;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Solves a comparison that mentions {@code now()} for {@code now()}. It inverts adding a constant interval or number of
 * days, differences, casts between the date and time types, changes of time zone and {@code date_trunc}, with the steps of
 * {@code ClockBounds}.
 */
public final class TemporalPredicates {
    private static final Expression UTC = new Literal(SqlTimeZone.UTC.name(), DataType.TEXT);

    /** The type of a bound that may have several crossings. */
    private static final DataType CROSSINGS = DataType.numericWithScale(0);

    private TemporalPredicates() {}

    /** Returns filters whose conjunction is {@code predicate}, or throws FEATURE_NOT_SUPPORTED. */
    static List<Operator.TemporalFilter> solve(Expression predicate) {
        if (!(predicate instanceof Call call) || !call.function().isComparison()) {
            throw createUnsupportedError();
        }
        Expression left = call.arguments().getFirst();
        Expression right = call.arguments().getLast();
        return Expressions.containsNow(left)
                ? solve(left, call.function(), right)
                : solve(right, call.function().swapOperands(), left);
    }

    private static List<Operator.TemporalFilter> solve(Expression clock, ScalarFunction function, Expression value) {
        checkClockFree(value);
        if (function == ScalarFunction.EQUAL) {
            return Scalars.concatenate(
                    solve(clock, ScalarFunction.LESS_OR_EQUAL, value),
                    solve(clock, ScalarFunction.GREATER_OR_EQUAL, value));
        } else if (!function.isOrderComparison()) {
            throw createUnsupportedError();
        } else if (!isDateOrTimestamp(clock)) {
            return solveDifference(clock, function, value);
        }
        Expression bound = value.type().kind() == TypeKind.DATE
                ? createStep(ScalarFunction.BOUND_FROM_DATE, DataType.TIMESTAMP, value)
                : value;
        if (clock instanceof Now) {
            return List.of(new Operator.TemporalFilter(Comparison.valueOf(function.name()), bound));
        }
        boolean isUpperBound = function == ScalarFunction.LESS || function == ScalarFunction.LESS_OR_EQUAL;
        return List.of(new Operator.TemporalFilter(
                isUpperBound ? Comparison.LESS : Comparison.GREATER_OR_EQUAL,
                isolateNow(clock, shiftBound(bound, changesAtValue(function) ? 0 : 1))));
    }

    /** Returns whether the result changes when a growing left operand reaches the right one, not when it passes it. */
    private static boolean changesAtValue(ScalarFunction function) {
        return function == ScalarFunction.LESS || function == ScalarFunction.GREATER_OR_EQUAL;
    }

    /** Solves a comparison of the time between the clock and a value with {@code distance}, in days or as an interval. */
    private static List<Operator.TemporalFilter> solveDifference(
            Expression difference, ScalarFunction function, Expression distance) {
        if (difference instanceof Call call && call.function() == ScalarFunction.NORMALIZE) {
            return solveDifference(call.arguments().getFirst(), function, distance);
        }
        if (!(difference instanceof Call call)
                || call.function() != ScalarFunction.SUBTRACT
                || !isDateOrTimestamp(call.arguments().getLast())) {
            throw createUnsupportedError();
        }
        Expression later = call.arguments().getFirst();
        Expression earlier = call.arguments().getLast();
        return Expressions.containsNow(later)
                ? solve(later, function, addDistance(earlier, distance, 1))
                : solve(earlier, function.swapOperands(), addDistance(later, distance, -1));
    }

    private static Expression addDistance(Expression time, Expression distance, int sign) {
        return createStep(
                ScalarFunction.BOUND_AT_DISTANCE, time.type(), time, distance, new Literal(sign, DataType.INTEGER));
    }

    /** Throws FEATURE_NOT_SUPPORTED if {@code expression} mentions {@code now()}. */
    public static void checkClockFree(Expression expression) {
        if (Expressions.containsNow(expression)) {
            throw createUnsupportedError();
        }
    }

    private static LockstepException createUnsupportedError() {
        return new LockstepException(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "a materialized view supports now() only in a comparison, such as created_at > now() - interval '1 month';"
                        + " the side with now() may cast to date, apply date_trunc or AT TIME ZONE with constants,"
                        + " subtract a time, or add a constant interval");
    }

    /** Returns the bound on {@code now()} that is equivalent to {@code bound} on {@code clock}. */
    private static Expression isolateNow(Expression clock, Expression bound) {
        return switch (clock) {
            case Now _ -> bound;
            case Cast cast
            when isDateOrTimestamp(cast.operand()) ->
                isolateNow(
                        cast.operand(),
                        cast.type().kind() == TypeKind.DATE ? invertTruncation(bound, TemporalField.DAY, UTC) : bound);
            case Call call ->
                switch (call.function()) {
                    case ADD, SUBTRACT -> isolateShifted(call, bound);
                    case DATE_TRUNC -> isolateTruncated(call, bound);
                    case TIMEZONE ->
                        isolateNow(
                                call.arguments().getLast(),
                                invertConversion(
                                        call.type().kind() == TypeKind.TIMESTAMP
                                                ? ScalarFunction.INVERT_TO_LOCAL
                                                : ScalarFunction.INVERT_TO_UTC,
                                        bound,
                                        getZone(call, 0)));
                    default -> throw createUnsupportedError();
                };
            default -> throw createUnsupportedError();
        };
    }

    /** Inverts the parts of an interval in the reverse of the order in which they are added. */
    private static Expression isolateShifted(Call shift, Expression bound) {
        int clockIndex = shift.arguments().getFirst() instanceof Literal ? 1 : 0;
        Interval interval = switch (shift.arguments().get(1 - clockIndex)) {
            case Literal(Interval value, DataType _) -> value;
            case Literal(Long dayCount, DataType _) -> new Interval(0, Math.toIntExact(dayCount), 0);
            default -> throw createUnsupportedError();
        };
        long sign = shift.function() == ScalarFunction.ADD ? 1 : -1;
        Expression zone = getZone(shift, 2);
        Expression result = shiftBound(bound, LongMath.saturatedMultiply(-sign, interval.microseconds()));
        if (interval.days() != 0) {
            long micros = LongMath.saturatedMultiply(-sign * interval.days(), DateTimes.MICROS_PER_DAY);
            result = invertLocalStep(result, zone, local -> shiftBound(local, micros));
        }
        if (interval.months() != 0) {
            Literal monthCount = new Literal(sign * interval.months(), DataType.BIGINT);
            result = invertLocalStep(
                    result, zone, local -> createStep(ScalarFunction.INVERT_MONTH_SHIFT, CROSSINGS, local, monthCount));
        }
        return isolateNow(shift.arguments().get(clockIndex), result);
    }

    private static Expression isolateTruncated(Call truncation, Expression bound) {
        if (!(truncation.arguments().getFirst() instanceof Literal(String unitName, DataType _))) {
            throw createUnsupportedError();
        }
        TemporalField unit = TemporalField.getUnitByName(unitName);
        if (unit.compareTo(TemporalField.MILLENNIUM) > 0) {
            throw unit.createUnsupportedError("timestamp");
        }
        Expression zone = getZone(truncation, 2);
        return isolateNow(
                truncation.arguments().get(1),
                unit.compareTo(TemporalField.DAY) < 0
                        ? invertTruncation(bound, unit, zone)
                        : invertLocalStep(bound, zone, local -> invertTruncation(local, unit, UTC)));
    }

    private static Expression invertTruncation(Expression bound, TemporalField unit, Expression zone) {
        Literal unitName = new Literal(Ascii.toLowerCase(unit.name()), DataType.TEXT);
        return createStep(
                ScalarFunction.INVERT_TRUNCATION, zone.equals(UTC) ? bound.type() : CROSSINGS, bound, unitName, zone);
    }

    /** Inverts a step that converts an instant to local time, changes that, and converts it back. */
    private static Expression invertLocalStep(Expression bound, Expression zone, UnaryOperator<Expression> inverse) {
        return invertConversion(
                ScalarFunction.INVERT_TO_LOCAL,
                inverse.apply(invertConversion(ScalarFunction.INVERT_TO_UTC, bound, zone)),
                zone);
    }

    private static Expression invertConversion(ScalarFunction inverse, Expression bound, Expression zone) {
        return zone.equals(UTC) ? bound : createStep(inverse, CROSSINGS, bound, zone);
    }

    /** Returns the valid, constant zone in argument {@code index}, or UTC if the call has no such argument. */
    private static Expression getZone(Call call, int index) {
        Expression zone = index < call.arguments().size() ? call.arguments().get(index) : UTC;
        if (!(zone instanceof Literal(String name, DataType _))) {
            throw createUnsupportedError();
        }
        return TimeZoneNames.getZone(name).isUtc() ? UTC : zone;
    }

    private static Expression shiftBound(Expression bound, long micros) {
        if (bound instanceof Call call
                && call.function() == ScalarFunction.SHIFT_BOUND
                && call.arguments().getLast() instanceof Literal(Interval previous, DataType _)) {
            return shiftBound(call.arguments().getFirst(), LongMath.saturatedAdd(previous.microseconds(), micros));
        }
        Literal distance = new Literal(new Interval(0, 0, Math.max(micros, Words.MIN_INLINE)), DataType.INTERVAL);
        return micros == 0 ? bound : createStep(ScalarFunction.SHIFT_BOUND, bound.type(), bound, distance);
    }

    private static Expression createStep(ScalarFunction function, DataType type, Expression... arguments) {
        return ConstantFolder.foldNode(new Call(function, List.of(arguments), type));
    }

    private static boolean isDateOrTimestamp(Expression expression) {
        TypeKind kind = expression.type().kind();
        return kind == TypeKind.DATE || kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
    }
}
