package dev.lockstep.client;

import dev.lockstep.change.Utf8Text;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The views of a feed and where it starts.
 *
 * @param filters an SQL predicate for some of the views, by view name
 * @param afterTimestamp the exclusive cursor, or null to start with a snapshot
 * @param minInterval zero for every timestamp; otherwise whole timestamps are merged into events this far apart
 * @param afterFingerprint the fingerprint of the cursor's event, or 0
 */
public record SubscriptionRequest(
        List<String> viewNames,
        Map<String, String> filters,
        @Nullable Long afterTimestamp,
        Duration minInterval,
        long afterFingerprint) {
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

    public SubscriptionRequest(
            List<String> viewNames, Map<String, String> filters, @Nullable Long afterTimestamp, Duration minInterval) {
        this(viewNames, filters, afterTimestamp, minInterval, 0);
    }

    public static SubscriptionRequest of(String... viewNames) {
        return of(List.of(viewNames));
    }

    public static SubscriptionRequest of(List<String> viewNames) {
        return new SubscriptionRequest(viewNames, Map.of(), null, Duration.ZERO, 0);
    }

    public SubscriptionRequest withFilter(String viewName, String predicate) {
        Map<String, String> extended = new HashMap<>(filters);
        extended.put(viewName, predicate);
        return new SubscriptionRequest(viewNames, extended, afterTimestamp, minInterval, afterFingerprint);
    }

    public SubscriptionRequest withCursor(long timestamp) {
        return withCursor(timestamp, 0);
    }

    /** Resumes after an event, unless the cluster's history up to it lacks its {@link ChangeEvent#getFingerprint}. */
    public SubscriptionRequest withCursor(long timestamp, long fingerprint) {
        return new SubscriptionRequest(viewNames, filters, timestamp, minInterval, fingerprint);
    }

    public SubscriptionRequest withMinInterval(Duration interval) {
        return new SubscriptionRequest(viewNames, filters, afterTimestamp, interval, afterFingerprint);
    }
}
