package dev.lockstep.state.chunk;

import com.google.common.collect.RangeSet;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Disjoint ranges of index keys, as the ascending sequence of their inclusive starts and exclusive ends. */
public final class KeyRanges {
    private final long[] bounds;

    /** {@code ranges} must be closed below and open above. */
    public KeyRanges(RangeSet<Long> ranges) {
        bounds = ranges.asRanges().stream()
                .flatMapToLong(range -> LongStream.of(range.lowerEndpoint(), range.upperEndpoint()))
                .toArray();
    }

    /** Returns the first key from {@code key} on that is in a range, or {@link Long#MAX_VALUE}. */
    long findNextKey(long key) {
        int found = Arrays.binarySearch(bounds, key);
        int index = found < 0 ? ~found : found + 1;
        if (index == bounds.length) {
            return Long.MAX_VALUE;
        }
        return index % 2 == 1 ? key : bounds[index];
    }

    boolean containsKey(long key) {
        return findNextKey(key) == key;
    }
}
