package dev.lockstep.expression.codegen;

import dev.lockstep.core.Hashing;
import dev.lockstep.core.Words;

/**
 * Recent results of one costly call in generated code, by up to two operand words. Operands repeat in the two rows of an update, in
 * columns with few values and after a join. An instance lives for one chunk, so its handles stay valid.
 */
public final class CallCache {
    /** The result for operands that are not cached. No value has this word. */
    public static final long ABSENT = Words.MIN_INLINE - 1;

    private static final int SLOT_BITS = 5;
    private static final int SLOT_WORDS = 3;

    /** Each slot has the operands and the result XOR {@link #ABSENT}, so that zeros are an empty slot. */
    private final long[] words = new long[SLOT_WORDS << SLOT_BITS];

    private int offset;

    /** Returns the cached result, or {@link #ABSENT} after reserving a slot for {@link #putResult}. */
    public long findResult(long first, long second) {
        offset = SLOT_WORDS * (int) (Hashing.combine(first, 31 * second) >>> (Long.SIZE - SLOT_BITS));
        if (words[offset] != first || words[offset + 1] != second) {
            words[offset] = first;
            words[offset + 1] = second;
            words[offset + 2] = 0;
        }
        return words[offset + 2] ^ ABSENT;
    }

    /** Stores the result for the operands of the last {@link #findResult}. */
    public void putResult(long result) {
        words[offset + 2] = result ^ ABSENT;
    }
}
