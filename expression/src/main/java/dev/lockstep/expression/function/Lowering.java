package dev.lockstep.expression.function;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TemporalField;
import dev.lockstep.expression.value.WordComparator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Selects the method for a call or cast: a specialization where types or constants allow one, else the overload. */
public final class Lowering {
    /** LIKE retries what follows its first {@code %} at each character. Up to this length, that stays within the step limit for any stored text. */
    private static final int MAX_SAFE_RETRY_LENGTH = 47;

    private Lowering() {}

    public static Invocation lowerCall(Call call) {
        return switch (call.function()) {
            case NOT -> invokeLogic("not", call);
            case IS_NULL -> invokeLogic("isNull", call).asNonStrict();
            case IS_ERROR -> invokeLogic("isError", call).asNonStrict();
            case EQUAL -> invokeLogic("isEqual", call);
            case NOT_EQUAL -> invokeLogic("isNotEqual", call);
            case IS_NOT_DISTINCT_FROM -> invokeLogic("isNotDistinct", call).asNonStrict();
            case LESS -> invokeComparator("isLess", call);
            case LESS_OR_EQUAL -> invokeComparator("isLessOrEqual", call);
            case GREATER -> invokeComparator("isGreater", call);
            case GREATER_OR_EQUAL -> invokeComparator("isGreaterOrEqual", call);
            case GREATEST -> invokeComparator("selectGreatest", call).asNonStrict();
            case LEAST -> invokeComparator("selectLeast", call).asNonStrict();
            case NORMALIZE -> invokeComparator("normalize", call);
            case HASH_BUCKET -> invokeLogic("computeHashBucket", call);
            case WITH_SCALE ->
                Invocation.create(
                        Casts.class,
                        "reduceToScale",
                        call.type(),
                        call.arguments(),
                        FixedPointLowering.getScale(call.arguments().getFirst().type()));
            case BOUND_FROM_DATE -> invokeClockBounds("convertDate", call);
            case BOUND_AT_DISTANCE ->
                invokeClockBounds(call.type().kind() == TypeKind.DATE ? "addDayDistance" : "addIntervalDistance", call)
                        .withFallible(true);
            case SHIFT_BOUND -> invokeClockBounds("shift", call);
            case INVERT_MONTH_SHIFT -> invokeClockBounds("invertMonthShift", call);
            case INVERT_TRUNCATION -> invokeClockBounds("invertTruncation", call);
            case INVERT_TO_LOCAL -> invokeClockBounds("invertToLocal", call);
            case INVERT_TO_UTC -> invokeClockBounds("invertToUtc", call);
            case RELEASED -> ReleasedFunctions.lowerCall(call);
            case DATE_TRUNC -> lowerFixedLengthTruncation(call).orElseGet(() -> invokeOverload(call));
            default -> FixedPointLowering.lowerCall(call).orElseGet(() -> invokeOverload(call));
        };
    }

    public static Invocation lowerCast(Cast cast) {
        return CastLowering.lowerCast(cast.operand(), cast.type());
    }

    private static Invocation invokeLogic(String methodName, Call call) {
        return Invocation.create(Logic.class, methodName, call.type(), call.arguments());
    }

    private static Invocation invokeClockBounds(String methodName, Call call) {
        return Invocation.create(ClockBounds.class, methodName, call.type(), call.arguments());
    }

    private static Invocation invokeComparator(String methodName, Call call) {
        WordComparator comparator =
                WordComparator.forType(call.arguments().getFirst().type());
        return Invocation.create(Logic.class, methodName, call.type(), call.arguments(), comparator);
    }

    private static Invocation invokeOverload(Call call) {
        Overload overload = FunctionRegistry.getOverload(call);
        boolean isFallible = overload.fallible() && !hasSafeConstants(call);
        List<Expression> operands = new ArrayList<>(call.arguments());
        if (overload.hasZoneParameter()
                && operands.size() == overload.parameters().size()) {
            operands.add(new Literal(SqlTimeZone.UTC.name(), DataType.TEXT));
        }
        return new Invocation(overload.method(), operands, List.of(), call.type(), true, isFallible);
    }

    /** Recognizes common calls whose constant arguments rule out every error, so that the optimizer may move them. */
    private static boolean hasSafeConstants(Call call) {
        List<Expression> arguments = call.arguments();
        return switch (call.function()) {
            case LIKE, ILIKE ->
                arguments.size() == 2
                        && arguments.getLast() instanceof Literal(String pattern, DataType _)
                        && !pattern.endsWith("\\")
                        && (!pattern.contains("%") || pattern.length() - pattern.indexOf('%') <= MAX_SAFE_RETRY_LENGTH);
            case SUBSTRING -> arguments.getLast() instanceof Literal(Long length, DataType _) && length >= 0;
            case EXTRACT, DATE_PART ->
                (call.function() == ScalarFunction.EXTRACT
                                || arguments.get(1).type().kind() != TypeKind.DATE)
                        && arguments.getFirst() instanceof Literal(String fieldName, DataType _)
                        && TemporalField.findByName(fieldName)
                                .filter(field -> field == TemporalField.DAY || field.getLengthMonths() > 0)
                                .filter(field -> call.function() == ScalarFunction.DATE_PART || !field.isMonotonic())
                                .isPresent();
            default -> false;
        };
    }

    private static Optional<Invocation> lowerFixedLengthTruncation(Call call) {
        if (call.arguments().size() != 2
                || call.type().kind() == TypeKind.INTERVAL
                || !(call.arguments().getFirst() instanceof Literal(String unitName, DataType _))) {
            return Optional.empty();
        }
        return TemporalField.findByName(unitName)
                .map(TemporalField::getFixedLengthMicros)
                .filter(lengthMicros -> lengthMicros > 0)
                .map(lengthMicros -> Invocation.create(
                        TemporalFieldFunctions.class,
                        "floorToMultiple",
                        call.type(),
                        List.of(call.arguments().getLast()),
                        lengthMicros));
    }
}
