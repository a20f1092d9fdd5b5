package dev.lockstep.gateway.feed;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The rows that this gateway asks the workers for. A live timestamp has a subscriber's rows if its selection version is
 * at least the subscriber's; earlier ones are read from history. Confined to the live thread.
 */
final class LiveSelection {
    /** Rows keep arriving for one to two of these intervals after their last subscriber has left. */
    private static final long PRUNE_INTERVAL_MILLIS = 60_000;

    /** Each update carries the whole selection, so a burst of subscribers shares one. */
    private static final long MIN_UPDATE_INTERVAL_MILLIS = 100;

    private final FeedContext context;

    /** For each interest, the version since which every selection has included it. */
    private final Map<Interest, Long> firstVersions = new HashMap<>();

    private Set<Interest> recentInterests = Set.of();
    private long version;
    private boolean isChanged;
    private long nextUpdateMillis = Long.MIN_VALUE;
    private long nextPruneMillis;

    LiveSelection(FeedContext context) {
        this.context = context;
        this.nextPruneMillis = context.getMonotonicMillis() + PRUNE_INTERVAL_MILLIS;
    }

    /** Includes the subscriber's rows, and sets its selection version. */
    void addSubscriber(Subscriber subscriber) {
        for (Interest interest : subscriber.interests) {
            long firstVersion = firstVersions.computeIfAbsent(interest, _ -> {
                isChanged = true;
                return firstVersions.getOrDefault(Interest.ofWholeView(interest.viewId()), version + 1);
            });
            subscriber.selectionVersion = Math.max(subscriber.selectionVersion, firstVersion);
        }
        sendUpdate();
    }

    /** Drops the rows that none of the subscribers has needed for a while, and sends any change. Call it regularly. */
    void update(Collection<Subscriber> subscribers) {
        if (context.getMonotonicMillis() >= nextPruneMillis) {
            nextPruneMillis = context.getMonotonicMillis() + PRUNE_INTERVAL_MILLIS;
            Set<Interest> current = new HashSet<>();
            subscribers.stream()
                    .filter(subscriber -> !subscriber.isClosed())
                    .forEach(subscriber -> current.addAll(subscriber.interests));
            isChanged |= firstVersions.keySet().retainAll(Sets.union(current, recentInterests));
            recentInterests = current;
        }
        sendUpdate();
    }

    private void sendUpdate() {
        if (isChanged && context.getMonotonicMillis() >= nextUpdateMillis) {
            isChanged = false;
            nextUpdateMillis = context.getMonotonicMillis() + MIN_UPDATE_INTERVAL_MILLIS;
            context.source().setLiveSelection(++version, Interest.createSelection(firstVersions.keySet().stream()));
        }
    }
}
