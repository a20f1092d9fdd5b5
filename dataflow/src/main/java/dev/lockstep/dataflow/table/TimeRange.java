package dev.lockstep.dataflow.table;

import java.util.ArrayList;
import java.util.List;

/** About {@code rowCount} rows whose words in one timestamp column lie within inclusive bounds. */
public record TimeRange(long minimum, long maximum, long rowCount) {
    static final int MAX_COUNT = 8192;

    /** Combines consecutive ranges as they are added, so that it holds at most {@link #MAX_COUNT}. */
    static final class Merger {
        private final List<TimeRange> ranges = new ArrayList<>();
        private final long groupSize;
        private long addedCount;

        Merger(long maxAddedCount) {
            groupSize = 1 + maxAddedCount / MAX_COUNT;
        }

        void addRange(TimeRange range) {
            if (range.minimum <= range.maximum) {
                ranges.add(
                        addedCount++ % groupSize == 0
                                ? range
                                : ranges.removeLast().mergeRange(range));
            }
        }

        List<TimeRange> getRanges() {
            return ranges;
        }
    }

    private TimeRange mergeRange(TimeRange other) {
        return new TimeRange(
                Math.min(minimum, other.minimum), Math.max(maximum, other.maximum), rowCount + other.rowCount);
    }
}
