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
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.Operator.Comparison;
import java.util.List;
import java.util.Locale;

/**
 * Solves a comparison that mentions {@code now()} for {@code now()}. It inverts adding a constant interval without months
 * or a number of days, casts between the date and time types, and {@code date_trunc}.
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
        boolean isClockFirst = Expressions.containsNow(call.arguments().getFirst());
        List<Expression> operands =
                isClockFirst ? call.arguments() : call.arguments().reversed();
        checkClockFree(operands.getLast());
        List<Comparison> comparisons = switch (call.function()) {
            case EQUAL -> List.of(Comparison.LESS_OR_EQUAL, Comparison.GREATER_OR_EQUAL);
            case LESS -> List.of(isClockFirst ? Comparison.LESS : Comparison.GREATER);
            case LESS_OR_EQUAL -> List.of(isClockFirst ? Comparison.LESS_OR_EQUAL : Comparison.GREATER_OR_EQUAL);
            case GREATER -> List.of(isClockFirst ? Comparison.GREATER : Comparison.LESS);
            case GREATER_OR_EQUAL -> List.of(isClockFirst ? Comparison.GREATER_OR_EQUAL : Comparison.LESS_OR_EQUAL);
            default -> throw createUnsupportedError();
        };
        return Scalars.mapAll(
                comparisons,
                comparison -> isolateNow(operands.getFirst(), comparison, toTimestamp(operands.getLast())));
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
                "a materialized view supports now() only in a comparison that is joined to the rest of its condition by AND,"
                        + " such as created_at + interval '1 month' > now(); the side with now() may add a constant"
                        + " interval without months or years, cast to date, or apply date_trunc");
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

    /** Uses {@code trunc(t) <= b iff t < trunc(b) + unit}; {@code trunc(t) < b} is {@code trunc(t) <= b - 1 microsecond}. */
    private static Operator.TemporalFilter invertTruncation(
            Expression clock, Expression unit, Comparison comparison, Expression bound) {
        boolean excludesBound = comparison == Comparison.LESS || comparison == Comparison.GREATER_OR_EQUAL;
        Expression lastIncluded = excludesBound ? Calls.bind(ScalarFunction.SUBTRACT, bound, ONE_MICROSECOND) : bound;
        Expression nextUnit = Calls.bind(
                ScalarFunction.ADD, Calls.bind(ScalarFunction.DATE_TRUNC, unit, lastIncluded), getUnitLength(unit));
        boolean isUpperBound = comparison == Comparison.LESS || comparison == Comparison.LESS_OR_EQUAL;
        return isolateNow(clock, isUpperBound ? Comparison.LESS : Comparison.GREATER_OR_EQUAL, nextUnit);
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
