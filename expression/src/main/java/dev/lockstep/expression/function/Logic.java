package dev.lockstep.expression.function;

import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.WordComparator;

/** Three-valued logic with errors, and the comparisons that apply to every type. */
public final class Logic {
    private Logic() {}

    /** Returns the result of a strict function of which one operand is NULL or an error. */
    public static long propagate(long left, long right) {
        if (Words.isError(left)) {
            return left;
        }
        return Words.isError(right) ? right : Words.NULL;
    }

    /**
     * Folds one more operand into a conjunction or disjunction that is not yet decided.
     *
     * @param absorbing false for AND and true for OR
     */
    public static long foldOperand(long result, long operand, long absorbing) {
        return (result | operand) >= 0 || operand == absorbing ? operand : propagate(result, operand);
    }

    public static long not(long operand) {
        return operand ^ Words.TRUE;
    }

    public static long isNull(long operand) {
        return Words.isError(operand) ? operand : Words.fromBoolean(operand == Words.NULL);
    }

    public static long isError(long operand) {
        return Words.fromBoolean(Words.isError(operand));
    }

    public static long isNotDistinct(long left, long right) {
        return Words.isError(left) || Words.isError(right) ? propagate(left, right) : Words.fromBoolean(left == right);
    }

    public static boolean isEqual(long left, long right) {
        return left == right;
    }

    public static boolean isNotEqual(long left, long right) {
        return left != right;
    }

    public static boolean isLess(long left, long right, WordComparator comparator, ValuePool pool) {
        return (comparator.isInlineOrdered() && Words.isInline(left) && Words.isInline(right))
                ? left < right
                : comparator.compare(left, right, pool) < 0;
    }

    public static boolean isLessOrEqual(long left, long right, WordComparator comparator, ValuePool pool) {
        return !isGreater(left, right, comparator, pool);
    }

    public static boolean isGreater(long first, long second, WordComparator comparator, ValuePool pool) {
        return isLess(second, first, comparator, pool);
    }

    public static boolean isGreaterOrEqual(long left, long right, WordComparator comparator, ValuePool pool) {
        return !isLess(left, right, comparator, pool);
    }

    public static long selectGreatest(long left, long right, WordComparator comparator, ValuePool pool) {
        if (Words.isNullOrError(Math.min(left, right))) {
            return skipNull(left, right);
        }
        return isLess(left, right, comparator, pool) ? right : left;
    }

    public static long selectLeast(long left, long right, WordComparator comparator, ValuePool pool) {
        if (Words.isNullOrError(Math.min(left, right))) {
            return skipNull(left, right);
        }
        return isGreater(left, right, comparator, pool) ? right : left;
    }

    public static long computeHashBucket(long word, ValuePool pool) {
        return Hashing.combine(Hashing.SEED, pool.hash(word)) >>> (Long.SIZE - Byte.SIZE);
    }

    public static long normalize(long word, WordComparator comparator, ValuePool pool) {
        return comparator.normalize(word, pool);
    }

    private static long skipNull(long left, long right) {
        return left == Words.NULL || right == Words.NULL ? Math.max(left, right) : propagate(left, right);
    }
}
