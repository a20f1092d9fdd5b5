package dev.lockstep.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.Standby;
import dev.lockstep.worker.output.CompletedTimestamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Checks that a cursor names this history and one of its timestamps. Confined to the event loop. */
public final class CursorValidator {
    /** Half of these cover the default retention of feeds, so most cursors need no request. */
    private static final int MAX_TIMESTAMP_COUNT = 1 << 17;

    private final Timeline timeline;
    private final ViewStates viewStates;
    private final Supplier<ClusterHistory> history;

    /** The latest consecutive timestamps that this gateway has published. */
    private final LongArrayList timestamps = new LongArrayList();

    private final Map<Long, CompletableFuture<Long>> pendingLookups = new HashMap<>();

    public CursorValidator(Timeline timeline, ViewStates viewStates, Supplier<ClusterHistory> history) {
        this.history = history;
        this.timeline = timeline;
        this.viewStates = viewStates;
    }

    /** Returns the refusal of a cursor that is not one of the cluster's timestamps. */
    public static LockstepException createForeignCursorError(Cursor cursor) {
        return LockstepException.format(
                ErrorCode.CURSOR_EXPIRED,
                "cursor=%s is from another cluster or from a history that a restore has discarded; subscribe without a cursor",
                cursor);
    }

    /** Throws a retryable error if a standby has yet to import {@code timestamp}, which a client has seen. Thread-safe. */
    public static void checkImported(ClusterHistory history, long timestamp, long strictTimestamp) {
        if (timestamp > strictTimestamp && history.mayImport(timestamp)) {
            throw Standby.createLagError(timestamp, strictTimestamp);
        }
    }

    /** Records a timestamp. Call it before the timeline publishes that timestamp. */
    public void addTimestamp(CompletedTimestamp completed) {
        if (timestamps.isEmpty() || timestamps.topLong() != completed.previousTimestamp()) {
            timestamps.clear();
            timestamps.add(completed.previousTimestamp());
        } else if (timestamps.size() == MAX_TIMESTAMP_COUNT) {
            timestamps.removeElements(0, MAX_TIMESTAMP_COUNT / 2);
        }
        timestamps.add(completed.timestamp());
    }

    /** Returns whether this history includes cursor, whose timestamp is not above a strict or published one. */
    CompletableFuture<Boolean> matchesLineage(Cursor cursor) {
        if (cursor.lineageId() <= Cursor.MAX_LINEAGE_ID) {
            return completedFuture(history.get().containsCursor(cursor));
        }
        return history.get().isForeign(cursor.timestamp())
                ? completedFuture(false)
                : timeline.awaitTimestamp(cursor.timestamp())
                        .thenCompose(_ -> viewStates.readChecksum(cursor.timestamp()))
                        .thenApply(checksum -> ReleasedFingerprints.matchesHistory(
                                cursor.lineageId(), history.get().clusterId(), checksum));
    }

    /** Fails with CURSOR_EXPIRED unless {@link #matchesLineage} holds. */
    public CompletableFuture<Void> checkLineage(Cursor cursor) {
        return matchesLineage(cursor).thenAccept(isMatch -> {
            if (!isMatch) {
                throw createForeignCursorError(cursor);
            }
        });
    }

    /** Fails with CURSOR_EXPIRED unless cursor, which is not above a strict timestamp, is a timestamp of this history. */
    public CompletableFuture<Void> checkCursor(Cursor cursor) {
        return checkLineage(cursor)
                .thenCompose(_ -> findLastTimestamp(cursor.timestamp()))
                .thenAccept(timestamp -> {
                    if (timestamp != cursor.timestamp()) {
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
    public CompletableFuture<Long> findLastTimestamp(long timeMillis) {
        return timeline.awaitTimestamp(timeMillis).thenCompose(_ -> {
            OptionalLong recent = findRecentTimestamp(timeMillis);
            if (recent.isPresent()) {
                return completedFuture(recent.getAsLong());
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

    /** Returns the last published timestamp at or before {@code timeMillis}, unless this gateway has missed it or a later one. */
    OptionalLong findRecentTimestamp(long timeMillis) {
        int index = Arrays.binarySearch(timestamps.elements(), 0, timestamps.size(), timeMillis);
        return index == -1
                ? OptionalLong.empty()
                : OptionalLong.of(timestamps.getLong(index >= 0 ? index : -index - 2));
    }
}
