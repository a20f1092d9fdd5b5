package dev.lockstep.sql.query;

import com.google.common.primitives.Longs;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.sql.SqlLimits;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Gives constants and parameter values their types. */
public final class Constants {
    private static final int MAX_NUMBER_DIGITS = 1000;

    private Constants() {}

    /** Returns a string constant or NULL whose type the context decides. */
    public static Expression createUntyped(@Nullable String text) {
        return new Literal(text, DataType.UNKNOWN);
    }

    /** Returns a parameter's value as if it were written in the statement. */
    public static Expression fromParameterValue(Literal value) {

        return value.value() instanceof BigDecimal number ? createNumeric(number) : value;
    }

    /** Returns a numeric constant as the first of integer, bigint and numeric that holds it. */
    static Literal parseNumber(String text) {
        Long integer = Longs.tryParse(text);
        if (integer != null) {
            return new Literal(integer, integer.intValue() == integer.longValue() ? DataType.INTEGER : DataType.BIGINT);
        }
        SqlLimits.checkLimit("numeric constant length", text.length(), MAX_NUMBER_DIGITS);
        try {
            return createNumeric(new BigDecimal(text));
        } catch (NumberFormatException exception) {
            throw new LockstepException(
                    ErrorCode.NUMERIC_OUT_OF_RANGE, "constant " + text + " is out of range", exception);
        }
    }

    private static Literal createNumeric(BigDecimal value) {
        SqlLimits.checkLimit("numeric constant exponent", Math.abs((long) value.scale()), MAX_NUMBER_DIGITS);
        int scale = Math.max(0, value.scale());
        return new Literal(value.setScale(scale, RoundingMode.UNNECESSARY), DataType.numericWithScale(scale));
    }
}
