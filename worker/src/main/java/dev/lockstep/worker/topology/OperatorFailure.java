package dev.lockstep.worker.topology;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Operators that the workers of release 0.1.0 gave up, because they could not compute a timestamp with them. Each fails at the first timestamp
 * from {@code fromTimestamp} through {@code throughTimestamp} at which it exists, as if it had exceeded a limit.
 *
 * @param stateNames the operators' fingerprints, or the names of their duplicates in a backfill
 */
public record OperatorFailure(Set<String> stateNames, long fromTimestamp, long throughTimestamp) {
    /** Returns the operators that any of {@code failures} names for {@code timestamp}. */
    public static Set<String> selectOperators(List<OperatorFailure> failures, long timestamp) {
        Set<String> selected = new TreeSet<>();
        for (OperatorFailure failure : failures) {
            if (failure.fromTimestamp <= timestamp && timestamp <= failure.throughTimestamp) {
                selected.addAll(failure.stateNames);
            }
        }
        return selected;
    }
}
