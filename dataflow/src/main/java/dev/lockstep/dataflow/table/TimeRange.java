package dev.lockstep.dataflow.table;

import com.google.common.collect.Lists;
import java.util.List;

/** About {@code rowCount} rows whose words in one timestamp column lie within inclusive bounds. */
public record TimeRange(long minimum, long maximum, long rowCount) {
    static final int MAX_COUNT = 8192;

    /** Returns at most {@link #MAX_COUNT} ranges, each of which combines consecutive ones of {@code ranges}. */
    static List<TimeRange> limitCount(List<TimeRange> ranges) {
        return Lists.partition(ranges, 1 + ranges.size() / MAX_COUNT).stream()
                .flatMap(group -> group.stream().reduce(TimeRange::mergeRange).stream())
                .toList();
    }

    private TimeRange mergeRange(TimeRange other) {
        return new TimeRange(
                Math.min(minimum, other.minimum), Math.max(maximum, other.maximum), rowCount + other.rowCount);
    }
}
