package dev.lockstep.worker.output;

import java.util.Arrays;
import java.util.Collection;

/** An immutable set of view ids, in ascending order. */
public record ViewSet(int[] ids) {
    public static final ViewSet EMPTY = new ViewSet(new int[0]);

    public static ViewSet of(Collection<Integer> viewIds) {
        return new ViewSet(
                viewIds.stream().mapToInt(Integer::intValue).sorted().distinct().toArray());
    }

    public boolean contains(int viewId) {
        return Arrays.binarySearch(ids, viewId) >= 0;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ViewSet set && Arrays.equals(ids, set.ids);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(ids);
    }

    @Override
    public String toString() {
        return Arrays.toString(ids);
    }
}
