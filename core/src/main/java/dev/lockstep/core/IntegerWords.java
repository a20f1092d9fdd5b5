package dev.lockstep.core;

import java.math.BigInteger;

/**
 * Words of the integer types and of numerics with a static scale: the unscaled integer itself, or a handle to its
 * minimal big-endian two's complement bytes. Arguments must not be NULL or errors.
 */
public final class IntegerWords {
    private IntegerWords() {}

    public static long fromLong(long value, ValuePool pool) {
        return Words.isInline(value)
                ? value
                : pool.intern(BigInteger.valueOf(value).toByteArray());
    }

    public static long fromBigInteger(BigInteger value, ValuePool pool) {
        return value.bitLength() < Long.SIZE ? fromLong(value.longValue(), pool) : pool.intern(value.toByteArray());
    }

    /** Returns the value of a word that is known to fit a long. */
    public static long toLong(long word, ValuePool pool) {
        return Words.isInline(word) ? word : toBigInteger(word, pool).longValueExact();
    }

    public static BigInteger toBigInteger(long word, ValuePool pool) {
        return Words.isInline(word) ? BigInteger.valueOf(word) : new BigInteger(pool.getBytes(word));
    }
}
