package dev.lockstep.dataflow.runtime;

import java.util.Arrays;

/** Groups row indexes by a small integer key, keeping their order within each key. */
public final class CountingSort {
    private static final int COUNTER_BITS = 16;
    private static final int COUNTER_MASK = (1 << COUNTER_BITS) - 1;

    private CountingSort() {}

    /**
     * Fills {@code sorted} with the indexes below {@code count}, ordered by {@code keys}.
     *
     * @param ends one element per possible key; set to the position in {@code sorted} after that key's last index
     */
    public static void sortIndexes(int[] keys, int count, int[] ends, int[] sorted) {
        if (ends.length <= Long.SIZE / COUNTER_BITS && count <= COUNTER_MASK) {
            sortByFewKeys(keys, count, ends, sorted);
            return;
        }
        Arrays.fill(ends, 0);
        for (int index = 0; index < count; index++) {
            ends[keys[index]]++;
        }
        for (int key = 0, start = 0; key < ends.length; key++) {
            int size = ends[key];
            ends[key] = start;
            start += size;
        }
        for (int index = 0; index < count; index++) {
            sorted[ends[keys[index]]++] = index;
        }
    }

    /** Keeps all counters in one word, because an increment in memory would often wait for the previous one. */
    private static void sortByFewKeys(int[] keys, int count, int[] ends, int[] sorted) {
        long sizes = 0;
        for (int index = 0; index < count; index++) {
            sizes += 1L << (keys[index] * COUNTER_BITS);
        }
        long positions = 0;
        for (int key = 0, end = 0; key < ends.length; key++) {
            positions |= (long) end << (key * COUNTER_BITS);
            end += (int) (sizes >>> (key * COUNTER_BITS)) & COUNTER_MASK;
            ends[key] = end;
        }
        for (int index = 0; index < count; index++) {
            int shift = keys[index] * COUNTER_BITS;
            sorted[(int) (positions >>> shift) & COUNTER_MASK] = index;
            positions += 1L << shift;
        }
    }
}
