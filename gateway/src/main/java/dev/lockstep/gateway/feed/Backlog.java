package dev.lockstep.gateway.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Subscribers that wait to catch up, on one of a fixed number of threads. They leave in groups that have a similar lag
 * and need similar rows, each of which reads history once. Confined to the live thread.
 */
final class Backlog {
    private static final long MAX_GATHER_MILLIS = 2000;
    private static final long SLICE_MILLIS = 1000;
    private static final long GATHERED_SLICE_MILLIS = 5000;

    /** Subscribers of every timestamp mostly take whole views, which are the bulk of the work, so they are spread. */
    private static final int UNMERGED_PARTITION_COUNT = 3;

    /** A thread that one group holds until it calls {@link #release}. */
    final class Lease {
        final Executor executor = freeExecutors.remove();
        private final long startMillis = context.getMonotonicMillis();

        /** Returns whether the group has used up its time slice while other subscribers wait for a thread. */
        boolean isExpired() {
            return freeExecutors.isEmpty()
                    && !waiting.isEmpty()
                    && context.getMonotonicMillis() - startMillis > sliceMillis;
        }

        /** Frees the thread, and queues the subscribers that are still behind. */
        void release(List<Subscriber> unfinished) {
            freeExecutors.add(executor);
            unfinished.forEach(Backlog.this::addSubscriber);
        }
    }

    private final FeedContext context;
    private final long quietMillis;
    private final long sliceMillis;
    private final Deque<Executor> freeExecutors = new ArrayDeque<>();
    private final List<Subscriber> waiting = new ArrayList<>();
    private long firstArrivalMillis;
    private long lastArrivalMillis;

    /** Collects subscribers until none has arrived for quietMillis. */
    Backlog(FeedContext context, long quietMillis, String threadName, int threadCount) {
        this.context = context;
        this.quietMillis = quietMillis;
        this.sliceMillis = quietMillis == 0 ? SLICE_MILLIS : GATHERED_SLICE_MILLIS;
        for (int index = 0; index < threadCount; index++) {
            freeExecutors.add(context.createExecutor(threadName + "-" + index));
        }
    }

    void addSubscriber(Subscriber subscriber) {
        lastArrivalMillis = context.getMonotonicMillis();
        firstArrivalMillis = waiting.isEmpty() ? lastArrivalMillis : firstArrivalMillis;
        waiting.add(subscriber);
    }

    /** Starts the groups that are due. Call it regularly. */
    void startGroups(long livePosition, BiConsumer<List<Subscriber>, Lease> starter) {
        long nowMillis = context.getMonotonicMillis();
        boolean isGathered =
                nowMillis - lastArrivalMillis >= quietMillis || nowMillis - firstArrivalMillis >= MAX_GATHER_MILLIS;
        while (isGathered && !waiting.isEmpty() && !freeExecutors.isEmpty()) {
            starter.accept(takeGroup(livePosition), new Lease());
        }
    }

    /** Takes the longest-waiting subscriber, and those of its partition that are within a factor of two of its lag. */
    private List<Subscriber> takeGroup(long livePosition) {
        Subscriber first = waiting.getFirst();
        long firstLagMillis = getLagMillis(first, livePosition);
        List<Subscriber> group = new ArrayList<>();
        waiting.removeIf(subscriber -> {
            long lagMillis = getLagMillis(subscriber, livePosition);
            return getPartition(subscriber) == getPartition(first)
                    && lagMillis <= 2 * firstLagMillis
                    && 2 * lagMillis >= firstLagMillis
                    && group.add(subscriber);
        });
        return group;
    }

    private static int getPartition(Subscriber subscriber) {
        return subscriber.request.isMerged() ? 0 : subscriber.views.getLast().id() % UNMERGED_PARTITION_COUNT;
    }

    private static long getLagMillis(Subscriber subscriber, long livePosition) {
        return Math.max(RecentHistory.WINDOW_MILLIS, livePosition - subscriber.getStartTimestamp());
    }
}
