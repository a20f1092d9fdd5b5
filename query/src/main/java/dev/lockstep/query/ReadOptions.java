package dev.lockstep.query;

import org.jspecify.annotations.Nullable;

/**
 * How a read chooses its timestamp. With neither asOfTimestamp nor maxStalenessMillis, it is strictly serializable.
 *
 * @param minTimestamp the highest timestamp that the client has seen; only asOfTimestamp may be lower
 */
public record ReadOptions(
        @Nullable Long asOfTimestamp, @Nullable Long maxStalenessMillis, long minTimestamp) {
    public static final ReadOptions STRICT = new ReadOptions(null, null, 0);
}
