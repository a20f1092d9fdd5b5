package dev.lockstep.expression;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression.Call;

/** Guesses from its type whether an expression has many distinct values. A wrong guess costs speed, never correctness. */
public final class Cardinality {
    private static final ImmutableSet<TypeKind> WIDE_KINDS = Sets.immutableEnumSet(
            TypeKind.BIGINT,
            TypeKind.NUMERIC,
            TypeKind.DOUBLE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ,
            TypeKind.UUID);
    private static final ImmutableSet<ScalarFunction> BUCKETING_FUNCTIONS = Sets.immutableEnumSet(
            ScalarFunction.DATE_TRUNC,
            ScalarFunction.DATE_BIN,
            ScalarFunction.EXTRACT,
            ScalarFunction.DATE_PART,
            ScalarFunction.SIGN);

    private Cardinality() {}

    /** Returns true for identifiers, amounts and instants, and false for codes, flags, dates and buckets. */
    public static boolean isHigh(Expression expression) {
        return WIDE_KINDS.contains(expression.type().kind())
                && !(expression instanceof Call call && BUCKETING_FUNCTIONS.contains(call.function()));
    }

    /** Returns whether {@code expression} is a date or a truncated time. */
    public static boolean isPeriod(Expression expression) {
        return expression.type().kind() == TypeKind.DATE
                || (expression instanceof Call call
                        && (call.function() == ScalarFunction.DATE_TRUNC
                                || call.function() == ScalarFunction.DATE_BIN));
    }
}
