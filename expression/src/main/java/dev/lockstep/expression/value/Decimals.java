package dev.lockstep.expression.value;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** PostgreSQL's limits and scale rules for numerics. */
public final class Decimals {
    public static final int MAX_INTEGER_DIGITS = 131_072;
    public static final int MAX_SCALE = 16_383;

    /** Inexact operations return at least this many significant digits. */
    public static final int MIN_SIGNIFICANT_DIGITS = 16;

    private static final int MAX_INEXACT_SCALE = 1_000;

    /** PostgreSQL stores numerics in base 10,000, which shows in the scale of a quotient. */
    private static final int DIGITS_PER_GROUP = 4;

    private Decimals() {}

    /** Decodes an operand of an integer or numeric type, and charges the work that arithmetic on a large one takes. */
    public static BigDecimal decode(long word, DataType type, ValuePool pool) {
        chargeWork(word, pool);
        return Values.toBigDecimal(word, type, pool);
    }

    /** Charges the thread's {@link WorkBudget} for quadratic arithmetic on the word of an integer or numeric. */
    public static void chargeWork(long word, ValuePool pool) {
        if (Words.isHandle(word)) {
            long limbCount = pool.getByteCount(word) / Integer.BYTES;
            WorkBudget.chargeCurrent(limbCount * limbCount);
        }
    }

    /** Returns {@code value} if a numeric can hold it. */
    public static BigDecimal checkLimits(BigDecimal value) {
        if (value.scale() > MAX_SCALE || (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS) {
            throw createOverflowError();
        }
        return value;
    }

    public static LockstepException createOverflowError() {
        return new LockstepException(ErrorCode.NUMERIC_OUT_OF_RANGE, "value overflows numeric format");
    }

    public static LockstepException createDivisionByZeroError() {
        return new LockstepException(ErrorCode.DIVISION_BY_ZERO, "division by zero");
    }

    /** Returns the quotient at the scale that PostgreSQL selects. */
    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw createDivisionByZeroError();
        }
        int quotientWeight = getGroupWeight(dividend) - getGroupWeight(divisor);
        if (getLeadingGroup(dividend) <= getLeadingGroup(divisor)) {
            quotientWeight--;
        }
        int scale = selectScale(quotientWeight * DIGITS_PER_GROUP, Math.max(dividend.scale(), divisor.scale()));
        return dividend.divide(divisor, scale, RoundingMode.HALF_UP);
    }

    /** Returns the scale of an inexact result whose leading digit has about the exponent {@code resultExponent}. */
    public static int selectScale(int resultExponent, int operandScale) {
        return Math.clamp(Math.max(MIN_SIGNIFICANT_DIGITS - resultExponent, operandScale), 0, MAX_INEXACT_SCALE);
    }

    /** Returns the exponent of the leading base-10,000 digit. */
    public static int getGroupWeight(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, DIGITS_PER_GROUP);
    }

    private static int getLeadingGroup(BigDecimal value) {
        return value.abs()
                .scaleByPowerOfTen(-DIGITS_PER_GROUP * getGroupWeight(value))
                .intValue();
    }
}
