package dev.lockstep.dataflow.runtime;

import java.util.Arrays;

/** Groups row indexes by a small integer key, keeping their order within each key. */
public final class CountingSort {
    private CountingSort() {}

    /**
     * Fills {@code sorted} with the indexes below {@code count}, ordered by {@code keys}.
     *
     * @param ends one element per possible key; set to the position in {@code sorted} after that key's last index
     */
    public static void sortIndexes(int[] keys, int count, int[] ends, int[] sorted) {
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
}
