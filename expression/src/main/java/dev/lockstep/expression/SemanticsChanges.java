package dev.lockstep.expression;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.function.Lowering;
import dev.lockstep.expression.value.SqlTimeZone;
import java.util.Arrays;

/**
 * Tells which stored expressions may evaluate differently than when their state was computed. A later retraction would
 * not cancel such state, so the views that contain them must be rebuilt.
 */
public final class SemanticsChanges {
    private static final ImmutableSet<ScalarFunction> CHANGED_FUNCTIONS = Sets.immutableEnumSet(
            ScalarFunction.REGEXP_LIKE,
            ScalarFunction.REGEXP_ILIKE,
            ScalarFunction.REGEXP_REPLACE,
            ScalarFunction.OVERLAY,
            ScalarFunction.REPLACE,
            ScalarFunction.TO_CHAR,
            ScalarFunction.TO_DATE,
            ScalarFunction.TO_TIMESTAMP,
            ScalarFunction.DATE_PART,
            ScalarFunction.DATE_BIN,
            ScalarFunction.TIMEZONE,
            ScalarFunction.JUSTIFY_INTERVAL,
            ScalarFunction.WIDTH_BUCKET,
            ScalarFunction.POWER,
            ScalarFunction.SQRT,
            ScalarFunction.EXP,
            ScalarFunction.LN,
            ScalarFunction.LOG);

    private SemanticsChanges() {}

    /** Returns whether release 0.1.0 may have computed another word for {@code expression}. */
    public static boolean isChangedSinceRelease(Expression expression) {
        return Expressions.containsNode(expression, node -> switch (node) {
            case Cast cast ->
                isTextInput(cast)
                        || (cast.type().isText() && cast.operand().type().isFloatingPoint());
            case Call call -> isChangedCall(call);
            default -> false;
        });
    }

    /** Returns whether the result may depend on the JDK's time zone database, the only platform data that functions read. */
    public static boolean dependsOnPlatform(Expression expression) {
        return Expressions.containsNode(expression, node -> switch (node) {
            case Cast cast -> isTextInput(cast) && cast.type().kind() == TypeKind.TIMESTAMPTZ;
            case Call call -> call.function() == ScalarFunction.TIMEZONE || hasZoneArgument(call);
            default -> false;
        });
    }

    private static boolean isChangedCall(Call call) {
        return switch (call.function()) {
            case MULTIPLY, DIVIDE -> call.type().kind() == TypeKind.INTERVAL;
            case LIKE, ILIKE ->
                call.arguments().size() > 2 || !(call.arguments().getLast() instanceof Literal);
            case DATE_TRUNC, EXTRACT ->
                call.arguments().size() > 2 || !(call.arguments().getFirst() instanceof Literal);
            default -> CHANGED_FUNCTIONS.contains(call.function());
        };
    }

    private static boolean isTextInput(Cast cast) {
        return cast.operand().type().isText() && !cast.type().isText();
    }

    private static boolean hasZoneArgument(Call call) {
        return Arrays.stream(Lowering.lowerCall(call).method().getParameterTypes())
                .limit(call.arguments().size())
                .anyMatch(SqlTimeZone.class::equals);
    }
}
