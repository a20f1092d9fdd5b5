package dev.lockstep.worker.topology;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The timestamps of the feed snapshots that withheld a view's rows because the view was in error. A view has a bounded
 * number of intervals, which cover every such timestamp and may cover others.
 */
public record WithheldSnapshots(Map<Integer, List<Interval>> intervalsByView) {
    public static final WithheldSnapshots NONE = new WithheldSnapshots(Map.of());

    private static final int MAX_INTERVAL_COUNT = 4;

    /** Both bounds are inclusive. */
    public record Interval(long lower, long upper) {}

    /** Returns whether a snapshot in {@code (afterTimestamp, throughTimestamp]} may have withheld the view. */
    public boolean hasSnapshot(int viewId, long afterTimestamp, long throughTimestamp) {
        return intervalsByView.getOrDefault(viewId, List.of()).stream()
                .anyMatch(interval -> interval.upper > afterTimestamp && interval.lower <= throughTimestamp);
    }

    public WithheldSnapshots withSnapshot(Set<Integer> viewIds, long timestamp) {
        Map<Integer, List<Interval>> extended = new TreeMap<>(intervalsByView);
        for (int viewId : viewIds) {
            if (!hasSnapshot(viewId, timestamp - 1, timestamp)) {
                extended.put(viewId, addTimestamp(extended.getOrDefault(viewId, List.of()), timestamp));
            }
        }
        return new WithheldSnapshots(extended);
    }

    /** At the limit, merges the two nearest intervals, which are the most likely to belong to one error. */
    private static List<Interval> addTimestamp(List<Interval> previous, long timestamp) {
        List<Interval> intervals = new ArrayList<>(previous);
        intervals.add(new Interval(timestamp, timestamp));
        intervals.sort(Comparator.comparingLong(Interval::lower));
        if (intervals.size() > MAX_INTERVAL_COUNT) {
            int nearest = IntStream.range(1, intervals.size())
                    .boxed()
                    .min(Comparator.comparingLong(index -> intervals.get(index).lower - intervals.get(index - 1).upper))
                    .orElseThrow();
            long upper = intervals.remove(nearest).upper;
            intervals.set(nearest - 1, new Interval(intervals.get(nearest - 1).lower, upper));
        }
        return intervals;
    }
}
