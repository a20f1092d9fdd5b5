package dev.lockstep.verifier.history;

import dev.lockstep.verifier.model.Change;
import java.util.List;

/**
 * A SQL transaction, with the outcome that its client saw.
 *
 * @param rowCounts those that the client received for the leading changes
 * @param lowerTimestamp the highest timestamp that a client had read before the submission
 * @param timestamp the acknowledged timestamp, or 0 if the client could not get it
 */
public record SqlWrite(
        long id, List<Change> changes, List<Long> rowCounts, Outcome outcome, long lowerTimestamp, long timestamp) {
    public enum Outcome {
        COMMITTED,
        ABORTED,
        UNKNOWN
    }
}
