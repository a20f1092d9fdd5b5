package dev.lockstep.benchmarks.cluster;

import dev.lockstep.client.ChangeEvent;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Subscription;
import dev.lockstep.client.SubscriptionRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One feed of a run. It checks the order of timestamps, sums its events, and can disconnect and later resume from its cursor. */
final class Subscriber {
    private final SubscriptionRequest request;
    private final Consumer<ChangeEvent> handler;
    private final Failures failures;
    private final Map<String, RowDigest> digestsByViewName = new HashMap<>();
    private @Nullable Subscription subscription;
    private int connectionNumber;
    private long lastEventNanos;
    private long maxGapNanos;
    private @Nullable String cursor;
    private volatile long timestamp;

    /** {@code handler} runs under this object's lock, and never after {@link #disconnect}. */
    Subscriber(SubscriptionRequest request, Consumer<ChangeEvent> handler, Failures failures) {
        this.request = request;
        this.handler = handler;
        this.failures = failures;
    }

    /** Returns the timestamp of the last event, or 0 before the snapshot. */
    long getTimestamp() {
        return timestamp;
    }

    /** Returns the longest time between two events of one {@link #connect} since the last call. */
    synchronized long takeMaxGapNanos() {
        long gapNanos = maxGapNanos;
        maxGapNanos = 0;
        return gapNanos;
    }

    /** Returns the sum of each view's events, by the query that must give the same rows at the cursor. */
    synchronized Map<String, RowDigest> getDigestsByQuery() {
        Map<String, RowDigest> digestsByQuery = new HashMap<>();
        digestsByViewName.forEach((name, digest) -> digestsByQuery.put(
                "SELECT * FROM %s WHERE %s"
                        .formatted(KeySample.quoteName(name), request.filters().getOrDefault(name, "true")),
                digest));
        return digestsByQuery;
    }

    synchronized void connect(LockstepClient client) {
        lastEventNanos = 0;
        int number = ++connectionNumber;
        subscription = client.subscribe(request.withCursor(cursor), event -> handleEvent(number, event));
        subscription.getCompletion().exceptionally(failure -> {
            failures.addFailure("the feed of %s failed: %s", request.viewNames(), failure);
            return null;
        });
    }

    synchronized void disconnect() {
        connectionNumber++;
        if (subscription != null) {
            subscription.close();
            subscription = null;
        }
    }

    private synchronized void handleEvent(int number, ChangeEvent event) {
        if (number != connectionNumber) {
            return;
        }
        if (event.getTimestamp() <= timestamp || event.isSnapshot() != (timestamp == 0)) {
            failures.addFailure(
                    "the feed of %s went from timestamp=%d to %d with isSnapshot=%b",
                    request.viewNames(), timestamp, event.getTimestamp(), event.isSnapshot());
        }
        if (!event.getErrors().isEmpty()) {
            failures.addFailure("views are in error at timestamp=%d: %s", event.getTimestamp(), event.getErrors());
        }
        long nowNanos = System.nanoTime();
        maxGapNanos = Math.max(maxGapNanos, lastEventNanos == 0 ? 0 : nowNanos - lastEventNanos);
        lastEventNanos = nowNanos;
        handler.accept(event);
        for (String name : request.viewNames()) {
            digestsByViewName.put(
                    name, digestsByViewName.getOrDefault(name, RowDigest.EMPTY).addRows(event.getChanges(name)));
        }
        cursor = event.getCursor();
        timestamp = event.getTimestamp();
    }
}
