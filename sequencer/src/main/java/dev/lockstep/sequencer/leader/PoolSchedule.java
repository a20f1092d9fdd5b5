package dev.lockstep.sequencer.leader;

import com.google.common.collect.Maps;
import dev.lockstep.sequencer.PoolStep;
import dev.lockstep.transport.Clock;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Chooses, during one term, the timestamps at which each pool other than the default one computes its views.
 *
 * <p>A pool that keeps up gets every timestamp. Any other gets the next one once it has finished its last, so its step covers
 * all input since, and its lag is bounded by the duration of its steps.
 *
 * <p>A timestamp of one pool also goes to each pool that has had a later one than that pool. Any set of pools therefore has common
 * timestamps as often as the slowest of them steps, and a pool gets at most one more step for each slower pool between two of its own.
 */
public final class PoolSchedule {
    /** A pool whose results trail the log by less than this gets timestamps without waiting for the previous ones. */
    private static final long MAX_PIPELINED_LAG_MILLIS = 100;

    /** Bounds the changes that a pool collects for one step while it catches up. */
    private static final long MAX_STEP_INPUT_BYTES = 256 << 20;

    /** That bound until a worker of the pool has reported its heap to this leader. */
    private static final long DEFAULT_STEP_INPUT_BYTES = 16 << 20;

    /** A step's deltas count three times against the heap, and several views may repeat a row. */
    private static final int HEAP_BYTES_PER_INPUT_BYTE = 16;

    private static final long MAX_SLACK_MILLIS = 5_000;

    private static final class Entry {
        long stepTimestamp;
        long stepIssueMillis;
        long completedTimestamp;
        long readyMillis = Long.MIN_VALUE;
        long inputBytes;
        long maxInputBytes = DEFAULT_STEP_INPUT_BYTES;
        boolean needsSlack;
        boolean isCheckpointRequested;
        byte[] control = new byte[0];
    }

    private final Clock clock;
    private final Map<String, Entry> entries = new TreeMap<>();
    private long latestTimestamp;
    private List<String> latestPools = List.of();

    PoolSchedule(Clock clock) {
        this.clock = clock;
    }

    /**
     * Notes that {@code pool} runs, and has computed {@code completedTimestamp}.
     *
     * @param needsSlack whether the steps must have gaps, in which a replica catches up or a scan runs
     */
    public void recordProgress(String pool, long completedTimestamp, boolean needsSlack) {
        Entry entry = entries.computeIfAbsent(pool, _ -> new Entry());
        entry.needsSlack = needsSlack;
        if (needsSlack && entry.completedTimestamp < entry.stepTimestamp && entry.stepTimestamp <= completedTimestamp) {
            long nowMillis = clock.getMonotonicMillis();
            entry.readyMillis = nowMillis + Math.min((nowMillis - entry.stepIssueMillis) / 2, MAX_SLACK_MILLIS);
        }
        entry.completedTimestamp = Math.max(entry.completedTimestamp, completedTimestamp);
    }

    /**
     * Notes that {@code pool} has state, so that it gets a step for each bounded amount of input, also while it is down.
     *
     * @param heapLimitBytes the {@code max_operator_heap} that all its groups have together, if that is known
     */
    public void addPool(String pool, OptionalLong heapLimitBytes) {
        Entry entry = entries.computeIfAbsent(pool, _ -> new Entry());
        heapLimitBytes.ifPresent(
                bytes -> entry.maxInputBytes = Math.min(MAX_STEP_INPUT_BYTES, bytes / HEAP_BYTES_PER_INPUT_BYTE));
    }

    public void removePool(String pool) {
        entries.remove(pool);
    }

    /** Sets the checkpoint flag on the next step of a running {@code pool}. */
    void requestCheckpoint(String pool) {
        Optional.ofNullable(entries.get(pool)).ifPresent(entry -> entry.isCheckpointRequested = true);
    }

    /** Sets the control record of the next step of a running {@code pool}. */
    void appendControl(String pool, byte[] control) {
        Optional.ofNullable(entries.get(pool)).ifPresent(entry -> entry.control = control);
    }

    /** Returns whether a pool is ready for a timestamp that has a control record for it. */
    boolean hasControl() {
        return entries.values().stream().anyMatch(entry -> entry.control.length > 0 && isDue(entry));
    }

    /** Returns whether a pool has skipped the latest timestamp, and is ready for another. */
    boolean hasWaitingPool() {
        return entries.values().stream()
                .anyMatch(entry -> entry.stepTimestamp < latestTimestamp
                        && entry.completedTimestamp >= entry.stepTimestamp
                        && isDue(entry));
    }

    /** Returns whether all of {@code pools} compute the latest timestamp of this term. */
    boolean isLatestComputedBy(Collection<String> pools) {
        return latestPools.containsAll(pools);
    }

    /** Returns the steps of the next timestamp, which include {@code requiredPools}. */
    List<PoolStep> selectSteps(Collection<String> requiredPools) {
        long oldestDueTimestamp = entries.values().stream()
                .filter(this::isDue)
                .mapToLong(entry -> entry.stepTimestamp)
                .min()
                .orElse(Long.MAX_VALUE);
        Set<String> pools = new TreeSet<>(requiredPools);
        pools.addAll(Maps.filterValues(entries, entry -> isDue(entry) || entry.stepTimestamp > oldestDueTimestamp)
                .keySet());
        return pools.stream()
                .map(pool -> {
                    Entry entry = entries.getOrDefault(pool, new Entry());
                    return new PoolStep(pool, entry.isCheckpointRequested, entry.control);
                })
                .toList();
    }

    /** Notes that {@code timestamp} is committed with {@code steps}. */
    void recordCommit(long timestamp, long inputBytes, List<PoolStep> steps) {
        latestTimestamp = timestamp;
        latestPools = steps.stream().map(PoolStep::pool).toList();
        entries.values().forEach(entry -> entry.inputBytes += inputBytes);
        for (PoolStep step : steps) {
            Entry entry = entries.get(step.pool());
            if (entry != null) {
                entry.stepTimestamp = timestamp;
                entry.stepIssueMillis = clock.getMonotonicMillis();
                entry.inputBytes = 0;
                entry.isCheckpointRequested &= !step.checkpoint();
                entry.control = Arrays.equals(entry.control, step.control()) ? new byte[0] : entry.control;
            }
        }
    }

    private boolean isDue(Entry entry) {
        return entry.inputBytes >= entry.maxInputBytes
                || (entry.completedTimestamp >= entry.stepTimestamp && entry.readyMillis <= clock.getMonotonicMillis())
                || (!entry.needsSlack && latestTimestamp - entry.completedTimestamp < MAX_PIPELINED_LAG_MILLIS);
    }
}
