package dev.lockstep.query;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import java.util.Collection;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How a read chooses its timestamp. With neither asOfTimestamp nor maxStalenessMillis, it is strictly serializable.
 *
 * @param minTimestamp the highest timestamp that the client has seen; only asOfTimestamp may be lower
 * @param requestedMinTimestamp the min_timestamp of the request if it is a number, or 0
 * @param minCursor the min_timestamp of the request if it is a cursor
 * @param pools the pools, other than the default one, that must have computed the timestamp unless it is asOfTimestamp
 */
public record ReadOptions(
        @Nullable Long asOfTimestamp,
        @Nullable Long maxStalenessMillis,
        long minTimestamp,
        long requestedMinTimestamp,
        @Nullable Cursor minCursor,
        Set<String> pools) {
    public static final ReadOptions STRICT = new ReadOptions(null, null, 0);

    public ReadOptions(@Nullable Long asOfTimestamp, @Nullable Long maxStalenessMillis, long minTimestamp) {
        this(asOfTimestamp, maxStalenessMillis, minTimestamp, 0, null, Set.of());
    }

    /** Returns the options with a request's min_timestamp, which is a number or a cursor. */
    public ReadOptions withRequestedMinTimestamp(String text) {
        Long timestamp = Longs.tryParse(text);
        if (timestamp == null && text.indexOf('-') <= 0) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST, "min_timestamp=%.64s is neither a 64-bit integer nor a cursor", text);
        }
        return timestamp == null
                ? withMinCursor(Cursor.parseText("min_timestamp", text))
                : new ReadOptions(
                        asOfTimestamp, maxStalenessMillis, Math.max(minTimestamp, timestamp), timestamp, null, pools);
    }

    public ReadOptions withMinCursor(@Nullable Cursor cursor) {
        return cursor == null
                ? this
                : new ReadOptions(
                        asOfTimestamp,
                        maxStalenessMillis,
                        Math.max(minTimestamp, cursor.timestamp()),
                        0,
                        cursor,
                        pools);
    }

    /** Returns the options of a read at {@code timestamp}, which must be in the history of their min_timestamp. */
    ReadOptions withAsOf(long timestamp) {
        return new ReadOptions(timestamp, null, minTimestamp, requestedMinTimestamp, minCursor, Set.of());
    }

    /** Returns the timestamp of the request's min_timestamp, or 0. */
    long getRequestedTimestamp() {
        return minCursor == null ? requestedMinTimestamp : minCursor.timestamp();
    }

    boolean hasMinTimestampOf(ReadOptions other) {
        return requestedMinTimestamp == other.requestedMinTimestamp && Objects.equals(minCursor, other.minCursor);
    }

    /** Returns the options for the newest published timestamp, however long output has stalled. */
    ReadOptions withAnyStaleness() {
        return new ReadOptions(
                asOfTimestamp, (long) Integer.MAX_VALUE, minTimestamp, requestedMinTimestamp, minCursor, pools);
    }

    ReadOptions withMinTimestamp(long timestamp) {
        return new ReadOptions(
                asOfTimestamp,
                maxStalenessMillis,
                Math.max(minTimestamp, timestamp),
                requestedMinTimestamp,
                minCursor,
                pools);
    }

    /** Returns the options for a read that also includes {@code relationIds}. */
    public ReadOptions withRelations(Catalog catalog, Collection<Integer> relationIds) {
        Set<String> added = catalog.listPools(relationIds);
        return added.isEmpty()
                ? this
                : new ReadOptions(
                        asOfTimestamp,
                        maxStalenessMillis,
                        minTimestamp,
                        requestedMinTimestamp,
                        minCursor,
                        new TreeSet<>(Sets.union(pools, added)));
    }
}
