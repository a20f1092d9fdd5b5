package dev.lockstep.query;

import com.google.common.primitives.Longs;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import org.jspecify.annotations.Nullable;

/**
 * How a read chooses its timestamp. With neither asOfTimestamp nor maxStalenessMillis, it is strictly serializable.
 *
 * @param minTimestamp the highest timestamp that the client has seen; only asOfTimestamp may be lower
 * @param requestedMinTimestamp the min_timestamp of the request if it is a number, or 0
 * @param minCursor the min_timestamp of the request if it is a cursor
 */
public record ReadOptions(
        @Nullable Long asOfTimestamp,
        @Nullable Long maxStalenessMillis,
        long minTimestamp,
        long requestedMinTimestamp,
        @Nullable Cursor minCursor) {
    public static final ReadOptions STRICT = new ReadOptions(null, null, 0);

    public ReadOptions(@Nullable Long asOfTimestamp, @Nullable Long maxStalenessMillis, long minTimestamp) {
        this(asOfTimestamp, maxStalenessMillis, minTimestamp, 0, null);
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
                        asOfTimestamp, maxStalenessMillis, Math.max(minTimestamp, timestamp), timestamp, null);
    }

    public ReadOptions withMinCursor(@Nullable Cursor cursor) {
        return cursor == null
                ? this
                : new ReadOptions(
                        asOfTimestamp, maxStalenessMillis, Math.max(minTimestamp, cursor.timestamp()), 0, cursor);
    }

    ReadOptions withMinTimestamp(long timestamp) {
        return new ReadOptions(
                asOfTimestamp, maxStalenessMillis, Math.max(minTimestamp, timestamp), requestedMinTimestamp, minCursor);
    }
}
