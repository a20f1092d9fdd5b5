package dev.lockstep.worker.topology;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Views that the workers give up, because they cannot compute a timestamp with them. The views fail at each timestamp
 * from {@code fromTimestamp} through {@code throughTimestamp} at which they exist, and stay failed until they are dropped.
 */
public record ViewFailure(Set<Integer> viewIds, long fromTimestamp, long throughTimestamp) {
    /** Returns the views that any of {@code failures} names for {@code timestamp}. */
    public static Set<Integer> selectViews(List<ViewFailure> failures, long timestamp) {
        Set<Integer> viewIds = new TreeSet<>();
        for (ViewFailure failure : failures) {
            if (failure.fromTimestamp <= timestamp && timestamp <= failure.throughTimestamp) {
                viewIds.addAll(failure.viewIds);
            }
        }
        return viewIds;
    }
}
