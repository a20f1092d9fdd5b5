package dev.lockstep.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.worker.output.CompletedTimestamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Checks that a cursor is a timestamp of this history, not just a number between two of them. Confined to the event loop. */
public final class CursorValidator {
    /** Half of these cover the default retention of feeds, so most cursors need no request. */
    private static final int MAX_TIMESTAMP_COUNT = 1 << 17;

    private final Timeline timeline;
    private final ViewStates viewStates;

    /** The latest consecutive timestamps that this gateway has published. */
    private final LongArrayList timestamps = new LongArrayList();

    /** The output checksum at each of {@link #timestamps}. */
    private final List<OutputChecksum> checksums = new ArrayList<>();

    private final Map<Long, CompletableFuture<Long>> pendingLookups = new HashMap<>();

    public CursorValidator(Timeline timeline, ViewStates viewStates) {
        this.timeline = timeline;
        this.viewStates = viewStates;
    }

    /** Returns the refusal of a cursor that is not one of the cluster's timestamps. */
    public static LockstepException createForeignCursorError(long cursor) {
        return LockstepException.format(
                ErrorCode.CURSOR_EXPIRED,
                "cursor=%d is not a timestamp of this cluster; it may be from another cluster or from a history that a restore has discarded",
                cursor);
    }

    /** Records a timestamp. Call it before the timeline publishes that timestamp. */
    public void addTimestamp(CompletedTimestamp completed) {
        if (timestamps.isEmpty() || timestamps.topLong() != completed.previousTimestamp()) {
            timestamps.clear();
            timestamps.add(completed.previousTimestamp());
            checksums.clear();
            checksums.add(OutputChecksum.UNKNOWN);
        } else if (timestamps.size() == MAX_TIMESTAMP_COUNT) {
            timestamps.removeElements(0, MAX_TIMESTAMP_COUNT / 2);
            checksums.subList(0, MAX_TIMESTAMP_COUNT / 2).clear();
        }
        timestamps.add(completed.timestamp());
        checksums.add(completed.checksum());
    }

    /** Returns the output checksum at a timestamp, once that is published. It is unknown beyond the history. */
    public CompletableFuture<OutputChecksum> fetchChecksum(long timestamp) {
        return timeline.awaitTimestamp(timestamp).thenCompose(_ -> {
            int index = findIndex(timestamp);
            return index > 0 ? completedFuture(checksums.get(index)) : viewStates.readChecksum(timestamp);
        });
    }

    /** Fails with CURSOR_EXPIRED unless cursor, which is not above a strict timestamp, is a timestamp. */
    public CompletableFuture<Void> checkCursor(long cursor) {
        return findLastTimestamp(cursor).thenAccept(timestamp -> {
            if (timestamp != cursor) {
                throw createForeignCursorError(cursor);
            }
        });
    }

    /** Returns the timestamp that a read {@code AS OF timeMillis} sees. Fails with TIMESTAMP_COMPACTED beyond the history. */
    public CompletableFuture<Long> findReadTimestamp(long timeMillis) {
        return findLastTimestamp(timeMillis).handle((timestamp, failure) -> {
            if (failure != null && LockstepException.from(failure).getCode() != ErrorCode.CURSOR_EXPIRED) {
                throw LockstepException.from(failure);
            }
            if (failure != null || timestamp == 0) {
                throw ViewStates.createCompactedError(timeMillis);
            }
            return timestamp;
        });
    }

    /** Returns the last timestamp at or before {@code timeMillis}, or 0. Fails with CURSOR_EXPIRED beyond the history. */
    private CompletableFuture<Long> findLastTimestamp(long timeMillis) {
        return timeline.awaitTimestamp(timeMillis).thenCompose(_ -> {
            if (!timestamps.isEmpty() && timeMillis >= timestamps.getLong(0)) {
                int index = findIndex(timeMillis);
                return completedFuture(timestamps.getLong(index >= 0 ? index : -index - 2));
            }
            CompletableFuture<Long> lookup = pendingLookups.computeIfAbsent(timeMillis, this::searchHistory);
            return lookup.whenComplete((_, _) -> pendingLookups.remove(timeMillis, lookup));
        });
    }

    private CompletableFuture<Long> searchHistory(long timeMillis) {
        return viewStates
                .readPage(timeMillis, 1)
                .thenApply(page -> page.getFirst().previousTimestamp());
    }

    private int findIndex(long timestamp) {
        return Arrays.binarySearch(timestamps.elements(), 0, timestamps.size(), timestamp);
    }
}
