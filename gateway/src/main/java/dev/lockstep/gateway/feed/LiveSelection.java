package dev.lockstep.gateway.feed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.lockstep.transport.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The rows that this gateway asks the workers for. A live timestamp has a subscriber's rows if its selection version is
 * at least the subscriber's; earlier ones are read from history. Thread-safe.
 */
final class LiveSelection {
    /** Rows keep arriving for one to two of these intervals after their last subscriber has left. */
    private static final long PRUNE_INTERVAL_MILLIS = 60_000;

    /** Each update carries the whole selection, so a burst of subscribers shares one. */
    private static final long MIN_UPDATE_INTERVAL_MILLIS = 100;

    private final Clock clock;
    private final FeedSource source;
    private final Multiset<Interest> currentInterests = HashMultiset.create();

    /** For each interest, the version since which every selection has included it. */
    private final Map<Interest, Long> firstVersions = new HashMap<>();

    private Set<Interest> recentInterests = Set.of();
    private long version;
    private boolean isChanged;
    private long nextUpdateMillis = Long.MIN_VALUE;
    private long nextPruneMillis;

    LiveSelection(Clock clock, FeedSource source) {
        this.clock = clock;
        this.source = source;
        this.nextPruneMillis = clock.getMonotonicMillis() + PRUNE_INTERVAL_MILLIS;
    }

    /** Includes the subscriber's rows, and sets its selection version. */
    synchronized void addSubscriber(Subscriber subscriber) {
        currentInterests.addAll(subscriber.interests);
        for (Interest interest : subscriber.interests) {
            long firstVersion = firstVersions.computeIfAbsent(interest, _ -> {
                isChanged = true;
                return firstVersions.getOrDefault(Interest.ofWholeView(interest.viewId()), version + 1);
            });
            subscriber.selectionVersion = Math.max(subscriber.selectionVersion, firstVersion);
        }
        sendUpdate();
    }

    synchronized void removeSubscriber(Subscriber subscriber) {
        subscriber.interests.forEach(currentInterests::remove);
    }

    /** Drops the rows that no subscriber has needed for a while, and sends any change. Call it regularly. */
    synchronized void updateSelection() {
        if (clock.getMonotonicMillis() >= nextPruneMillis) {
            nextPruneMillis = clock.getMonotonicMillis() + PRUNE_INTERVAL_MILLIS;
            Set<Interest> current = Set.copyOf(currentInterests.elementSet());
            isChanged |= firstVersions.keySet().retainAll(Sets.union(current, recentInterests));
            recentInterests = current;
        }
        sendUpdate();
    }

    private void sendUpdate() {
        if (isChanged && clock.getMonotonicMillis() >= nextUpdateMillis) {
            isChanged = false;
            nextUpdateMillis = clock.getMonotonicMillis() + MIN_UPDATE_INTERVAL_MILLIS;
            source.setLiveSelection(++version, Interest.createSelection(firstVersions.keySet().stream()));
        }
    }
}
