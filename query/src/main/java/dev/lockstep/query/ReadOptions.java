package dev.lockstep.query;

import org.jspecify.annotations.Nullable;

/**
 * How a read chooses its timestamp. With neither asOfTimestamp nor maxStalenessMillis, it is strictly serializable.
 *
 * @param minTimestamp the highest timestamp that the client has seen; only asOfTimestamp may be lower
 * @param requestedMinTimestamp the min_timestamp of the request, which must be from this cluster's history, or 0
 */
public record ReadOptions(
        @Nullable Long asOfTimestamp,
        @Nullable Long maxStalenessMillis,
        long minTimestamp,
        long requestedMinTimestamp) {
    public static final ReadOptions STRICT = new ReadOptions(null, null, 0);

    public ReadOptions(@Nullable Long asOfTimestamp, @Nullable Long maxStalenessMillis, long minTimestamp) {
        this(asOfTimestamp, maxStalenessMillis, minTimestamp, 0);
    }

    public ReadOptions withRequestedMinTimestamp(long timestamp) {
        return new ReadOptions(asOfTimestamp, maxStalenessMillis, Math.max(minTimestamp, timestamp), timestamp);
    }

    ReadOptions withMinTimestamp(long timestamp) {
        return new ReadOptions(
                asOfTimestamp, maxStalenessMillis, Math.max(minTimestamp, timestamp), requestedMinTimestamp);
    }
}
