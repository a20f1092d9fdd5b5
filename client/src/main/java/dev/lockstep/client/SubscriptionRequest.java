package dev.lockstep.client;

import dev.lockstep.change.Utf8Text;
import dev.lockstep.core.Cursor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The views of a feed and where it starts.
 *
 * @param filters an SQL predicate for some of the views, by view name
 * @param cursor the exclusive start, or null to start with a snapshot
 * @param minInterval zero for every timestamp; otherwise whole timestamps are merged into events this far apart
 */
public record SubscriptionRequest(
        List<String> viewNames,
        Map<String, String> filters,
        @Nullable Cursor cursor,
        Duration minInterval) {
    public SubscriptionRequest {
        viewNames = List.copyOf(viewNames);
        filters = Map.copyOf(filters);
        viewNames.forEach(name -> Utf8Text.checkEncodable("a view name", name));
        filters.values().forEach(filter -> Utf8Text.checkEncodable("a filter", filter));
        if (!viewNames.containsAll(filters.keySet())) {
            throw new IllegalArgumentException(
                    "filters=%s names a view outside viewNames=%s".formatted(filters, viewNames));
        }
    }

    public static SubscriptionRequest of(String... viewNames) {
        return of(List.of(viewNames));
    }

    public static SubscriptionRequest of(List<String> viewNames) {
        return new SubscriptionRequest(viewNames, Map.of(), null, Duration.ZERO);
    }

    public SubscriptionRequest withFilter(String viewName, String predicate) {
        Map<String, String> extended = new HashMap<>(filters);
        extended.put(viewName, predicate);
        return new SubscriptionRequest(viewNames, extended, cursor, minInterval);
    }

    /** Resumes after the cursor of a {@link ChangeEvent} or a {@link QueryResult}. With null, the feed starts with a snapshot. */
    public SubscriptionRequest withCursor(@Nullable String cursorText) {
        return new SubscriptionRequest(
                viewNames, filters, cursorText == null ? null : Cursor.parseText("cursor", cursorText), minInterval);
    }

    public SubscriptionRequest withMinInterval(Duration interval) {
        return new SubscriptionRequest(viewNames, filters, cursor, interval);
    }
}
