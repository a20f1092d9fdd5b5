package dev.lockstep.gateway.feed;

import com.google.common.collect.Iterables;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The last few pages of history in which a subscriber's sink became full. Without them, a subscriber whose queue is smaller
 * than a page would read that page again for each queueful, and never catch up. Confined to the live thread.
 */
final class InterruptedPages {
    private static final long MAX_SIZE_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32);

    private record Entry(List<CompletedTimestamp> page, long sizeBytes, Set<Subscriber> subscribers) {}

    private final Deque<Entry> entries = new ArrayDeque<>();

    void addSubscriber(Subscriber subscriber, List<CompletedTimestamp> page) {
        Entry entry = Iterables.find(entries, other -> other.page == page, null);
        if (entry == null) {
            entry = new Entry(
                    page,
                    page.stream().mapToLong(CompletedTimestamp::getSizeBytes).sum(),
                    new HashSet<>());
            entries.add(entry);
            while (entries.stream().mapToLong(Entry::sizeBytes).sum() > MAX_SIZE_BYTES) {
                entries.remove();
            }
        }
        entry.subscribers.add(subscriber);
    }

    /** Returns the timestamps of the subscriber's page that follow its start timestamp, or none if the page is gone. */
    List<CompletedTimestamp> takeRemainder(Subscriber subscriber) {
        Entry entry = Iterables.find(entries, other -> other.subscribers.contains(subscriber), null);
        if (entry == null) {
            return List.of();
        }
        entry.subscribers.remove(subscriber);
        entries.removeIf(other -> other.subscribers.isEmpty());
        long start = subscriber.getStartTimestamp();
        return entry.page.getFirst().previousTimestamp() > start
                ? List.of()
                : entry.page.stream()
                        .filter(completed -> completed.timestamp() > start)
                        .toList();
    }
}
