package dev.lockstep.optimizer.rewrite;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.Operator.Comparison;
import java.util.List;
import java.util.Locale;

/**
 * Solves a comparison that mentions {@code now()} for {@code now()}. It inverts adding a constant interval or number of
 * days, differences, casts between the date and time types, and {@code date_trunc}.
 */
public final class TemporalPredicates {
    private static final Expression ONE_MICROSECOND = new Literal(new Interval(0, 0, 1), DataType.INTERVAL);
    private static final Expression DAY = new Literal("day", DataType.TEXT);

    private TemporalPredicates() {}

    /** Returns filters whose conjunction is {@code predicate}, or throws FEATURE_NOT_SUPPORTED. */
    static List<Operator.TemporalFilter> solve(Expression predicate) {
        if (!(predicate instanceof Call call) || !call.function().isComparison()) {
            throw createUnsupportedError();
        }
        return Expressions.containsNow(call.arguments().getFirst())
                ? solve(
                        call.arguments().getFirst(),
                        call.function(),
                        call.arguments().getLast())
                : solve(
                        call.arguments().getLast(),
                        call.function().swapOperands(),
                        call.arguments().getFirst());
    }

    private static List<Operator.TemporalFilter> solve(Expression clock, ScalarFunction function, Expression bound) {
        checkClockFree(bound);
        if (!isDateOrTimestamp(clock)) {
            return solveDifference(clock, function, bound);
        }
        List<Comparison> comparisons = switch (function) {
            case EQUAL -> List.of(Comparison.LESS_OR_EQUAL, Comparison.GREATER_OR_EQUAL);
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> List.of(Comparison.valueOf(function.name()));
            default -> throw createUnsupportedError();
        };
        return Scalars.mapAll(comparisons, comparison -> isolateNow(clock, comparison, toTimestamp(bound)));
    }

    /** Solves a comparison of the time between the clock and a value with {@code distance}, in days or as an interval. */
    private static List<Operator.TemporalFilter> solveDifference(
            Expression difference, ScalarFunction function, Expression distance) {
        if (!(difference instanceof Call call)
                || call.function() != ScalarFunction.SUBTRACT
                || !isDateOrTimestamp(call.arguments().getLast())) {
            throw createUnsupportedError();
        }
        // Intervals compare as if a month had 30 days, which is what normalization makes of it.
        Expression length = distance.type().isInteger()
                ? Coercions.coerce(distance, DataType.INTEGER, CoercionContext.ASSIGNMENT)
                : Calls.normalizeKey(distance);
        Expression later = call.arguments().getFirst();
        Expression earlier = call.arguments().getLast();
        return Expressions.containsNow(later)
                ? solve(later, function, Calls.bind(ScalarFunction.ADD, earlier, length))
                : solve(earlier, function.swapOperands(), Calls.bind(ScalarFunction.SUBTRACT, later, length));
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
                "a materialized view supports now() only in a comparison, such as created_at + interval '1 month' > now();"
                        + " the side with now() may cast to date, apply date_trunc, subtract a time, or add a constant interval"
                        + " (months only to whole days, such as current_date)");
    }

    /** Solves {@code clock comparison bound}, where {@code bound} is a timestamp. */
    private static Operator.TemporalFilter isolateNow(Expression clock, Comparison comparison, Expression bound) {
        return switch (clock) {
            case Now _ -> new Operator.TemporalFilter(comparison, bound);
            case Cast cast
            when cast.type().kind() == TypeKind.DATE -> invertTruncation(cast.operand(), DAY, comparison, bound);
            case Cast cast when isDateOrTimestamp(cast) -> isolateNow(cast.operand(), comparison, bound);
            case Call call
            when call.function() == ScalarFunction.DATE_TRUNC
                    && call.arguments().size() == 2 ->
                invertTruncation(call.arguments().getLast(), call.arguments().getFirst(), comparison, bound);
            case Call call
            when call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.SUBTRACT ->
                invertShift(call, comparison, bound);
            default -> throw createUnsupportedError();
        };
    }

    private static Operator.TemporalFilter invertShift(Call shift, Comparison comparison, Expression bound) {
        boolean isAddition = shift.function() == ScalarFunction.ADD;
        List<Expression> operands = isAddition && shift.arguments().getFirst() instanceof Literal
                ? shift.arguments().reversed()
                : shift.arguments();
        if (operands.getLast() instanceof Literal(Interval interval, DataType _)
                && interval.months() != 0
                && interval.equals(new Interval(interval.months(), 0, 0))
                && isWholeDay(operands.getFirst())) {
            return invertMonthShift(
                    operands.getFirst(), isAddition ? interval.months() : -interval.months(), comparison, bound);
        }
        Expression distance = switch (operands.getLast()) {
            case Literal literal when literal.value() instanceof Interval interval && interval.months() == 0 -> literal;
            case Literal literal
            when literal.value() instanceof Long days ->
                new Literal(new Interval(0, Math.toIntExact(days), 0), DataType.INTERVAL);
            default -> throw createUnsupportedError();
        };
        return isolateNow(
                operands.getFirst(),
                comparison,
                Calls.bind(isAddition ? ScalarFunction.SUBTRACT : ScalarFunction.ADD, bound, distance));
    }

    /**
     * Compares {@code clock} with the first day that reaches the bound when shifted. A shift by months is monotonic on whole
     * days, but not on instants: it maps the last days of a long month to one day, and keeps their times.
     */
    private static Operator.TemporalFilter invertMonthShift(
            Expression clock, int monthCount, Comparison comparison, Expression bound) {
        Expression months = new Literal(new Interval(monthCount, 0, 0), DataType.INTERVAL);
        Expression targetDay = findNextUnit(DAY, comparison, bound);
        Expression day = Calls.bind(ScalarFunction.SUBTRACT, targetDay, months);
        Expression fallsShort = Calls.bind(ScalarFunction.LESS, Calls.bind(ScalarFunction.ADD, day, months), targetDay);
        Expression firstDay = Calls.bindCase(
                List.of(new Expression.When(fallsShort, Calls.bind(ScalarFunction.ADD, day, getUnitLength(DAY)))), day);
        return isolateNow(clock, compareWithStart(comparison), firstDay);
    }

    private static boolean isWholeDay(Expression clock) {
        return switch (clock) {
            case Cast cast -> cast.type().kind() == TypeKind.DATE || isWholeDay(cast.operand());
            case Call call
            when call.function() == ScalarFunction.DATE_TRUNC
                    && call.arguments().size() == 2 ->
                getUnitLength(call.arguments().getFirst()) instanceof Literal(Interval length, DataType _)
                        && length.microseconds() == 0;
            default -> clock.type().kind() == TypeKind.DATE;
        };
    }

    /** Uses {@code trunc(t) <= b iff t < trunc(b) + unit}; {@code trunc(t) < b} is {@code trunc(t) <= b - 1 microsecond}. */
    private static Operator.TemporalFilter invertTruncation(
            Expression clock, Expression unit, Comparison comparison, Expression bound) {
        return isolateNow(clock, compareWithStart(comparison), findNextUnit(unit, comparison, bound));
    }

    /** Returns the first whole unit for which the comparison with {@code bound} has its result for the distant future. */
    private static Expression findNextUnit(Expression unit, Comparison comparison, Expression bound) {
        boolean excludesBound = comparison == Comparison.LESS || comparison == Comparison.GREATER_OR_EQUAL;
        Expression lastIncluded = excludesBound ? Calls.bind(ScalarFunction.SUBTRACT, bound, ONE_MICROSECOND) : bound;
        return Calls.bind(
                ScalarFunction.ADD, Calls.bind(ScalarFunction.DATE_TRUNC, unit, lastIncluded), getUnitLength(unit));
    }

    private static Comparison compareWithStart(Comparison comparison) {
        boolean isUpperBound = comparison == Comparison.LESS || comparison == Comparison.LESS_OR_EQUAL;
        return isUpperBound ? Comparison.LESS : Comparison.GREATER_OR_EQUAL;
    }

    private static Expression getUnitLength(Expression unit) {
        String name = unit instanceof Literal(String text, DataType _) ? text.toLowerCase(Locale.ROOT) : "";
        Interval length = switch (name) {
            case "second" -> new Interval(0, 0, 1_000_000L);
            case "minute" -> new Interval(0, 0, 60_000_000L);
            case "hour" -> new Interval(0, 0, 3_600_000_000L);
            case "day" -> new Interval(0, 1, 0);
            case "week" -> new Interval(0, 7, 0);
            case "month" -> new Interval(1, 0, 0);
            case "quarter" -> new Interval(3, 0, 0);
            case "year" -> new Interval(12, 0, 0);
            default -> throw createUnsupportedError();
        };
        return new Literal(length, DataType.INTERVAL);
    }

    private static Expression toTimestamp(Expression bound) {
        if (!isDateOrTimestamp(bound)) {
            throw createUnsupportedError();
        }
        return bound.type().kind() == TypeKind.DATE ? new Cast(bound, DataType.TIMESTAMP) : bound;
    }

    private static boolean isDateOrTimestamp(Expression expression) {
        TypeKind kind = expression.type().kind();
        return kind == TypeKind.DATE || kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
    }
}
