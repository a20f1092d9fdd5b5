package dev.lockstep.gateway.feed;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Keeps the timestamps of unfinished snapshots readable, although their subscribers request no pages. Confined to the live thread. */
final class SnapshotLeases {
    /** A third of the duration of a lease. */
    private static final long RENEWAL_INTERVAL_MILLIS = 10_000;

    private final FeedContext context;
    private final Set<Subscriber> subscribers = new LinkedHashSet<>();
    private long renewalMillis;

    SnapshotLeases(FeedContext context) {
        this.context = context;
        this.renewalMillis = context.getMonotonicMillis();
    }

    void addSubscriber(Subscriber subscriber) {
        subscribers.add(subscriber);
    }

    void removeSubscriber(Subscriber subscriber) {
        subscribers.remove(subscriber);
    }

    /** Call it for each live timestamp. */
    void renewLeases(long liveTimestamp) {
        if (context.getMonotonicMillis() - renewalMillis < RENEWAL_INTERVAL_MILLIS) {
            return;
        }
        renewalMillis = context.getMonotonicMillis();
        subscribers.removeIf(Subscriber::isClosed);
        Map<Long, Integer> viewIdsByTimestamp = new TreeMap<>();
        for (Subscriber subscriber : subscribers) {
            if (liveTimestamp - subscriber.cursor >= RENEWAL_INTERVAL_MILLIS) {
                viewIdsByTimestamp.put(
                        subscriber.cursor, subscriber.views.getLast().id());
            }
        }
        viewIdsByTimestamp.forEach((timestamp, viewId) -> context.source().renewSnapshot(viewId, timestamp));
    }
}
