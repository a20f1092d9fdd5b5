package dev.lockstep.gateway.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Subscribers that wait to catch up, on one of a fixed number of threads. They leave in groups that have a similar lag
 * and need similar rows, each of which reads history once. Confined to the live thread.
 */
final class Backlog {
    private static final long MAX_GATHER_MILLIS = 2000;

    /** Subscribers of every timestamp mostly take whole views, which are the bulk of the work, so they are spread. */
    private static final int UNMERGED_PARTITION_COUNT = 3;

    /** Starts a group on executor, and runs finishHandler on the live thread once executor is free again. */
    interface GroupStarter {
        void startGroup(List<Subscriber> group, Executor executor, Runnable finishHandler);
    }

    private final FeedContext context;
    private final long quietMillis;
    private final Deque<Executor> freeExecutors = new ArrayDeque<>();
    private final List<Subscriber> waiting = new ArrayList<>();
    private long firstArrivalMillis;
    private long lastArrivalMillis;

    /** Collects subscribers until none has arrived for quietMillis. */
    Backlog(FeedContext context, long quietMillis, String threadName, int threadCount) {
        this.context = context;
        this.quietMillis = quietMillis;
        for (int index = 0; index < threadCount; index++) {
            freeExecutors.add(context.environment().createComputeExecutor(threadName + "-" + index));
        }
    }

    void addSubscriber(Subscriber subscriber) {
        lastArrivalMillis = context.getMonotonicMillis();
        firstArrivalMillis = waiting.isEmpty() ? lastArrivalMillis : firstArrivalMillis;
        waiting.add(subscriber);
    }

    /** Starts the groups that are due. Call it regularly. */
    void startGroups(long livePosition, GroupStarter starter) {
        long nowMillis = context.getMonotonicMillis();
        boolean isGathered =
                nowMillis - lastArrivalMillis >= quietMillis || nowMillis - firstArrivalMillis >= MAX_GATHER_MILLIS;
        while (isGathered && !waiting.isEmpty() && !freeExecutors.isEmpty()) {
            Executor executor = freeExecutors.remove();
            starter.startGroup(takeGroup(livePosition), executor, () -> freeExecutors.add(executor));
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
        return subscriber.request.minIntervalMillis() > 0
                ? UNMERGED_PARTITION_COUNT
                : subscriber.views.getLast().id() % UNMERGED_PARTITION_COUNT;
    }

    private static long getLagMillis(Subscriber subscriber, long livePosition) {
        return Math.max(RecentHistory.WINDOW_MILLIS, livePosition - subscriber.getStartTimestamp());
    }
}
