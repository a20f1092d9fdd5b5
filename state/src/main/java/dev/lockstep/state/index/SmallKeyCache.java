package dev.lockstep.state.index;

import com.google.common.math.IntMath;
import java.util.Arrays;

/**
 * Remembers the results of lookups in a table whose key is one small integer, such as a dimension's serial id, in an array
 * indexed by the key. A cached lookup needs no hash, search or comparison.
 */
final class SmallKeyCache {
    private static final int KEY_BITS = 16;
    private static final int UNKNOWN = 0;

    /** Makes the entries of absent keys and of all rows positive. */
    private static final int ROW_BIAS = 2;

    private final Budget budget;
    private int[] entries = new int[0];

    /** The entries that the caches of one store may still allocate. A cache that cannot grow leaves its larger keys out. */
    static final class Budget {
        private static final int MAX_ENTRY_COUNT = 1 << 21;

        private int remainingEntryCount = MAX_ENTRY_COUNT;
    }

    SmallKeyCache(Budget budget) {
        this.budget = budget;
    }

    /** Returns false unless all of {@code keys[from..to)} are cached, and then sets their {@code rows}, -1 if absent. */
    boolean tryFindAll(long[] keys, int from, int to, int[] rows) {
        int[] table = entries;
        if (table.length == 0 || combineBits(keys, from, to, Integer.numberOfTrailingZeros(table.length)) != 0) {
            return false;
        }
        int signs = 0;
        for (int index = from; index < to; index++) {
            int entry = table[(int) keys[index] & (table.length - 1)];
            rows[index] = entry - ROW_BIAS;
            signs |= entry - 1;
        }
        return signs >= 0;
    }

    /** Records the rows of {@code keys[from..to)}, if all of them are small. */
    void putAll(long[] keys, int from, int to, int[] rows) {
        if (combineBits(keys, from, to, KEY_BITS) != 0) {
            return;
        }
        for (int index = from; index < to; index++) {
            int key = (int) keys[index];
            if (key >= entries.length) {
                int addedCount = IntMath.ceilingPowerOfTwo(key + 1) - entries.length;
                if (addedCount > budget.remainingEntryCount) {
                    return;
                }
                budget.remainingEntryCount -= addedCount;
                entries = Arrays.copyOf(entries, entries.length + addedCount);
            }
            entries[key] = rows[index] + ROW_BIAS;
        }
    }

    /** Must be called when a key is inserted or removed. */
    void invalidate(long key) {
        if (Long.compareUnsigned(key, entries.length) < 0) {
            entries[(int) key] = UNKNOWN;
        }
    }

    void clear() {
        budget.remainingEntryCount += entries.length;
        entries = new int[0];
    }

    /** Returns the OR of the keys without their low {@code bitCount} bits. */
    private static long combineBits(long[] keys, int from, int to, int bitCount) {
        long bits = 0;
        for (int index = from; index < to; index++) {
            bits |= keys[index] >>> bitCount;
        }
        return bits;
    }
}
