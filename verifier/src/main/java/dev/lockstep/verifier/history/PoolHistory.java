package dev.lockstep.verifier.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;

/**
 * The timestamps that each pool has published, and the pool of each view over time. With them it checks that a feed has exactly the
 * timestamps that all pools of its views have published. While a view may be moving, it counts as being in any pool. Thread-safe.
 */
public final class PoolHistory {
    /** The pools by view name, at some timestamp from {@code lowerTimestamp} through {@code upperTimestamp}. */
    public record Placements(long lowerTimestamp, long upperTimestamp, Map<String, String> pools) {}

    private record FeedStep(Observation.Succession succession, List<String> viewNames) {}

    /** See docs/pools.md. */
    private static final int RETAINED_MOVE_COUNT = 15;

    private final Findings findings;

    /** By view name, the newest known timestamp at the start of each of its latest moves. */
    private final Map<String, Deque<Long>> moveTimestampsByView = new HashMap<>();

    private final Map<String, NavigableSet<Long>> timestampsByPool = new HashMap<>();
    private final Map<String, RangeMap<Long, String>> poolsByView = new HashMap<>();
    private final Queue<FeedStep> uncheckedSteps =
            new PriorityQueue<>(Comparator.comparingLong(step -> step.succession.timestamp()));

    /** The views of the moves that began after the last sample was recorded, and between the last two. */
    private Set<String> movedNames = new HashSet<>();

    private Set<String> previousMovedNames = Set.of();
    private Placements placements = new Placements(0, 0, Map.of());

    /** By view name, the timestamp from which it has certainly been in its pool. */
    private final Map<String, Long> arrivalTimestamps = new HashMap<>();

    PoolHistory(Findings findings) {
        this.findings = findings;
    }

    /** Each pool's timestamps must be recorded without a gap, from before the first feed's snapshot. */
    public synchronized void recordPublication(String pool, long timestamp) {
        NavigableSet<Long> timestamps = timestampsByPool.computeIfAbsent(pool, _ -> new TreeSet<>());
        timestamps.add(timestamp);
        checkSteps();
        if (uncheckedSteps.isEmpty()) {
            timestamps
                    .headSet(timestamp - 2 * Retention.MAX_CURSOR_AGE.toMillis())
                    .clear();
        }
    }

    /** Must precede the statement, because a view can leave its pool and return between two samples. */
    public synchronized void recordMove(String viewName, long knownTimestamp) {
        movedNames.add(viewName);
        Deque<Long> timestamps = moveTimestampsByView.computeIfAbsent(viewName, _ -> new ArrayDeque<>());
        timestamps.add(knownTimestamp);
        if (timestamps.size() > RETAINED_MOVE_COUNT) {
            timestamps.remove();
        }
    }

    /** Returns false if the view has certainly had the same pool at two consecutive timestamps. */
    public synchronized boolean mayHaveMoved(String viewName, long previousTimestamp, long timestamp) {
        String previousPool = getPools(viewName).get(previousTimestamp);
        return previousPool == null || !previousPool.equals(getPools(viewName).get(timestamp));
    }

    /** Returns whether more moves may have followed {@code timestamp} than a cursor survives. One of them may have begun before it. */
    public synchronized boolean mayExceedRetainedMoves(String viewName, long timestamp) {
        Deque<Long> timestamps = moveTimestampsByView.get(viewName);
        return timestamps != null && timestamps.size() == RETAINED_MOVE_COUNT && timestamps.element() >= timestamp;
    }

    /** Each sample must begin after the previous one was recorded. */
    public synchronized void recordPlacements(Placements sample) {
        arrivalTimestamps.keySet().retainAll(sample.pools.keySet());
        poolsByView.keySet().retainAll(sample.pools.keySet());
        sample.pools.forEach((name, pool) -> {
            if (!pool.equals(placements.pools.get(name))
                    || movedNames.contains(name)
                    || previousMovedNames.contains(name)) {
                arrivalTimestamps.put(name, sample.upperTimestamp);
            }
            long arrivalTimestamp = requireNonNull(arrivalTimestamps.get(name));
            if (arrivalTimestamp <= sample.lowerTimestamp) {
                getPools(name).put(Range.closed(arrivalTimestamp, sample.lowerTimestamp), pool);
            }
        });
        placements = sample;
        previousMovedNames = movedNames;
        movedNames = new HashSet<>();
        checkSteps();
    }

    public synchronized void recordSuccession(Observation.Succession succession, List<String> viewNames) {
        uncheckedSteps.add(new FeedStep(succession, viewNames));
        checkSteps();
    }

    public synchronized int getPoolCount() {
        return timestampsByPool.size();
    }

    public synchronized boolean hasUncheckedEvents() {
        return !uncheckedSteps.isEmpty();
    }

    private RangeMap<Long, String> getPools(String viewName) {
        return poolsByView.computeIfAbsent(viewName, _ -> TreeRangeMap.create());
    }

    private void checkSteps() {
        long frontier = timestampsByPool.values().stream()
                .mapToLong(NavigableSet::last)
                .reduce(placements.lowerTimestamp, Math::min);
        while (!uncheckedSteps.isEmpty() && uncheckedSteps.element().succession.timestamp() <= frontier) {
            checkStep(uncheckedSteps.remove());
        }
    }

    private void checkStep(FeedStep step) {
        long eventTimestamp = step.succession.timestamp();
        Set<Long> skippedTimestamps = new TreeSet<>();
        timestampsByPool
                .values()
                .forEach(timestamps -> skippedTimestamps.addAll(timestamps.subSet(
                        step.succession.previousTimestamp(),
                        false,
                        Math.max(step.succession.previousTimestamp(), eventTimestamp),
                        false)));
        for (long timestamp : skippedTimestamps) {
            if (step.viewNames.stream()
                    .noneMatch(name -> listPublicationFlags(name, timestamp).contains(false))) {
                findings.addViolation(
                        Promise.EXACTLY_ONCE_FEEDS,
                        "%s: the pools of views=%s have also published timestamp=%d"
                                .formatted(step.succession, step.viewNames, timestamp));
            }
        }
        for (String name : step.viewNames) {
            if (!listPublicationFlags(name, eventTimestamp).contains(true)) {
                findings.addViolation(
                        Promise.EXACTLY_ONCE_FEEDS,
                        "%s: another feed of the pool of view=%s lacks that timestamp"
                                .formatted(step.succession, name));
            }
        }
        findings.incrementCount("pool_feed_events_checked");
        findings.addCount("pool_feed_timestamps_skipped", skippedTimestamps.size());
    }

    /** Returns, for each pool that may serve the view at {@code timestamp}, whether it has published that. */
    private List<Boolean> listPublicationFlags(String viewName, long timestamp) {
        String knownPool = getPools(viewName).get(timestamp);
        return timestampsByPool.entrySet().stream()
                .filter(pool -> knownPool == null || knownPool.equals(pool.getKey()))
                .map(pool -> pool.getValue().contains(timestamp))
                .toList();
    }
}
