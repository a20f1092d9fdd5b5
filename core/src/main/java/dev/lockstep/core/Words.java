package dev.lockstep.core;

/**
 * Every SQL value is one 64-bit word. The lowest 2^40 words are special, whatever the type:
 *
 * <pre>
 * MIN                         NULL
 * MIN + 1    .. MIN + 2^16-1  an error value: MIN + ErrorCode id
 * MIN + 2^32 .. MIN + 2^33-1  a handle to bytes in a {@link ValuePool}
 * MIN + 2^40 .. MAX           an inline value, which the type interprets
 * </pre>
 *
 * <p>Encodings are canonical: within one pool, equal words are identical values. Booleans are 0 and 1, dates count
 * days and timestamps microseconds since 1970. See {@link IntegerWords}, {@link TextWords} and {@link DecimalWords}.
 */
public final class Words {
    private static final int SPECIAL_BITS = 40;
    private static final int ERROR_ID_BITS = 16;

    public static final long NULL = Long.MIN_VALUE;
    public static final long FALSE = 0;
    public static final long TRUE = 1;
    public static final long MIN_INLINE = Long.MIN_VALUE + (1L << SPECIAL_BITS);

    /** The date or timestamp that is later than all others. */
    public static final long INFINITY = Long.MAX_VALUE;

    /** The date or timestamp that is earlier than all others. */
    public static final long NEGATIVE_INFINITY = MIN_INLINE;

    static final long FIRST_HANDLE = Long.MIN_VALUE + (1L << 32);
    static final int ERROR_ID_LIMIT = 1 << ERROR_ID_BITS;

    private Words() {}

    public static boolean isInline(long word) {
        return word >= MIN_INLINE;
    }

    /** Returns a negative number unless the word is inline. The JIT vectorizes an OR of these, but not a minimum of words. */
    public static long getSpecialSign(long word) {
        return ((word ^ NULL) >>> SPECIAL_BITS) - 1;
    }

    /** Returns whether the inline word of a date or timestamp is one of the two infinities. */
    public static boolean isInfinite(long word) {
        // Adding 1 wraps INFINITY around to the smallest word, which saves a comparison.
        return word + 1 <= NEGATIVE_INFINITY + 1;
    }

    public static boolean isHandle(long word) {
        return (word >> 32) == (FIRST_HANDLE >> 32);
    }

    public static boolean isError(long word) {
        // Subtracting 1 wraps NULL around to the largest word, which saves a branch that NULLs would make
        // unpredictable.
        return word - 1 < NULL + ERROR_ID_LIMIT - 1;
    }

    /** Returns whether one of the first {@code count} words is an error, in a loop that vectorizes. */
    public static boolean containsError(long[] words, int count) {
        long signs = 0;
        for (int index = 0; index < count; index++) {
            signs |= ((words[index] - (NULL + 1)) >>> ERROR_ID_BITS) - 1;
        }
        return signs < 0;
    }

    /** Returns whether one of the first {@code count} words is NULL or an error, in a loop that vectorizes. */
    public static boolean containsNullOrError(long[] words, int count) {
        long signs = 0;
        for (int index = 0; index < count; index++) {
            signs |= ((words[index] ^ NULL) >>> ERROR_ID_BITS) - 1;
        }
        return signs < 0;
    }

    public static boolean isNullOrError(long word) {
        return word < NULL + ERROR_ID_LIMIT;
    }

    public static long fromError(ErrorCode code) {
        return NULL + code.getId();
    }

    public static ErrorCode toError(long word) {
        return ErrorCode.fromId((int) word);
    }

    public static long fromBoolean(boolean value) {
        return value ? TRUE : FALSE;
    }

    /** Encodes a double so that inline words sort as PostgreSQL sorts doubles, except that -0.0 precedes 0.0. */
    public static long fromDouble(double value) {
        long bits = Double.doubleToLongBits(value);
        return bits ^ ((bits >> 63) >>> 1);
    }

    public static double toDouble(long word) {
        return Double.longBitsToDouble(word ^ ((word >> 63) >>> 1));
    }
}
