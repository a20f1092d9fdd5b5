package dev.lockstep.expression.value;

import dev.lockstep.core.DataType;
import dev.lockstep.core.DecimalWords;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.Interval;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.Arrays;
import java.util.UUID;

/** SQL's ordering of the words of one type, in C collation. */
public enum WordComparator {
    /** Booleans, integers, numerics with a static scale, dates and timestamps. */
    INTEGER,
    TEXT,
    UUID,
    INTERVAL,
    /** Numerics without a static scale. */
    DECIMAL,
    DOUBLE;

    private static final long NEGATIVE_ZERO = Words.fromDouble(-0.0);

    public static WordComparator forType(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> INTEGER;
            case NUMERIC -> type.isFixedPoint() ? INTEGER : DECIMAL;
            case REAL, DOUBLE -> DOUBLE;
            case TEXT, VARCHAR, UNKNOWN -> TEXT;
            case INTERVAL -> INTERVAL;
            case UUID -> UUID;
        };
    }

    /** Returns whether two inline words compare as signed longs. */
    public boolean isInlineOrdered() {
        return this != DECIMAL && this != DOUBLE;
    }

    /** Returns whether SQL considers values equal only if their words are equal. */
    public boolean isEqualityIdentity() {
        return this == INTEGER || this == TEXT || this == UUID;
    }

    /** Compares two words that are neither NULL nor errors. Different words may tie, as 1.0 and 1.00 do. */
    public int compare(long left, long right, ValuePool pool) {
        if (isInlineOrdered() && Words.isInline(Math.min(left, right))) {
            return Long.compare(left, right);
        }
        return left == right ? 0 : compareContents(left, right, pool);
    }

    /**
     * Compares any two words in a total, pool-independent order that refines {@link #compare}. NULL is first, then
     * errors, then values.
     */
    public int compareTotal(long left, long right, ValuePool pool) {
        if (left == right || Words.isNullOrError(Math.min(left, right))) {
            return Long.compare(left, right);
        }
        int order = compare(left, right, pool);
        if (order != 0) {
            return order;
        }
        return Words.isHandle(left) && Words.isHandle(right)
                ? Arrays.compareUnsigned(pool.getBytes(left), pool.getBytes(right))
                : Long.compare(left, right);
    }

    /** Maps all the words that tie with {@code word} to the same word. */
    public long normalize(long word, ValuePool pool) {
        return switch (this) {
            case INTEGER, TEXT, UUID -> word;
            case DOUBLE -> word == NEGATIVE_ZERO ? 0 : word;
            case DECIMAL ->
                DecimalWords.fromBigDecimal(
                        DecimalWords.toBigDecimal(word, pool).stripTrailingZeros(), pool);
            case INTERVAL -> Intervals.normalize(Interval.fromWord(word, pool)).toWord(pool);
        };
    }

    private int compareContents(long left, long right, ValuePool pool) {
        return switch (this) {
            case INTEGER -> IntegerWords.toBigInteger(left, pool).compareTo(IntegerWords.toBigInteger(right, pool));
            case TEXT -> TextWords.compare(left, right, pool);
            case UUID -> Arrays.compareUnsigned(pool.getBytes(left), pool.getBytes(right));
            case INTERVAL -> Intervals.compare(Interval.fromWord(left, pool), Interval.fromWord(right, pool));
            case DECIMAL ->
                Words.isInline(Math.min(left, right)) && ((left ^ right) & DecimalWords.MAX_INLINE_SCALE) == 0
                        ? Long.compare(left, right)
                        : Decimals.decode(left, DataType.NUMERIC, pool)
                                .compareTo(DecimalWords.toBigDecimal(right, pool));
            case DOUBLE -> Long.compare(normalize(left, pool), normalize(right, pool));
        };
    }
}
