package dev.lockstep.client;

import dev.lockstep.core.Cursor;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** How a read chooses its timestamp. Except with asOfTimestamp, it is never below one that the client has seen. */
public record QueryOptions(
        @Nullable Long asOfTimestamp,
        @Nullable Long maxStalenessMillis,
        @Nullable Cursor minCursor) {
    /** Sees every transaction that was acknowledged to anyone before the read began. */
    public static final QueryOptions STRICT = new QueryOptions(null, null);

    public QueryOptions(@Nullable Long asOfTimestamp, @Nullable Long maxStalenessMillis) {
        this(asOfTimestamp, maxStalenessMillis, null);
    }

    /** Reads an earlier timestamp. */
    public static QueryOptions asOf(long timestamp) {
        return new QueryOptions(timestamp, null);
    }

    /** Reads the newest published timestamp at once, or fails with {@code STALENESS_EXCEEDED}. */
    public static QueryOptions withMaxStaleness(Duration maxStaleness) {
        return new QueryOptions(null, maxStaleness.toMillis());
    }

    /** Counts a cursor of another client as seen. The read fails with {@code HISTORY_MISMATCH} if it is from another history. */
    public QueryOptions withMinCursor(String cursorText) {
        return new QueryOptions(asOfTimestamp, maxStalenessMillis, Cursor.parseText("minCursor", cursorText));
    }
}
