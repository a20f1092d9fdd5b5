package dev.lockstep.verifier.history;

import dev.lockstep.verifier.model.Row;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One timestamp of a feed, as received.
 *
 * @param changes the weighted rows by relation name
 * @param failedRelations the relations that are in error
 */
public record FeedEvent(
        long timestamp,
        String cursor,
        boolean isResumable,
        Map<String, List<WeightedRow>> changes,
        Set<String> failedRelations) {
    public record WeightedRow(Row row, long weight) {}

    public List<WeightedRow> getChanges(String relationName) {
        return changes.getOrDefault(relationName, List.of());
    }
}
