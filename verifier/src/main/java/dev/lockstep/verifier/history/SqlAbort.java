package dev.lockstep.verifier.history;

import dev.lockstep.verifier.model.Change;
import java.util.List;

/**
 * A SQL transaction that failed with {@code sqlState} on the tables' contents between two timestamps.
 *
 * @param rowCounts those that the client had awaited for the leading changes
 * @param lowerTimestamp the highest timestamp that a client had read before the transaction began
 * @param upperTimestamp that of a strict read after the failure
 */
public record SqlAbort(
        long id,
        String sqlState,
        List<Change> changes,
        List<Long> rowCounts,
        long lowerTimestamp,
        long upperTimestamp) {
    public static final String DUPLICATE_KEY = "23505";
    public static final String OVERFLOW = "22003";
    public static final String CONFLICT = "40001";
}
