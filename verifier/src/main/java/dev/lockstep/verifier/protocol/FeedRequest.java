package dev.lockstep.verifier.protocol;

import dev.lockstep.verifier.model.Column;
import dev.lockstep.verifier.model.Selection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A subscription.
 *
 * @param cursor empty to start with a snapshot
 * @param minIntervalMillis 0 for every timestamp
 */
public record FeedRequest(List<Selection> selections, String cursor, int minIntervalMillis) {
    Map<String, List<Column>> getColumnsByRelation() {
        return selections.stream()
                .collect(Collectors.toMap(
                        Selection::relationName, selection -> selection.view().columns()));
    }

    String joinRelationNames() {
        return selections.stream().map(Selection::relationName).collect(Collectors.joining(","));
    }

    /** Returns the options by name, which both interfaces share. */
    Map<String, String> getOptions() {
        Map<String, String> options = new LinkedHashMap<>();
        selections.stream()
                .filter(Selection::isFiltered)
                .forEach(selection -> options.put(
                        "filter." + selection.relationName(), selection.view().getFilter()));
        if (minIntervalMillis > 0) {
            options.put("min_interval_ms", Integer.toString(minIntervalMillis));
        }

        return options;
    }
}
