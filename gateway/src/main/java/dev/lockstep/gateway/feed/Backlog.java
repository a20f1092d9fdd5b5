package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    /** Subscribers that may share a group. They gather without regard to the arrivals in other partitions. */
    private static final class Partition {
        final List<Subscriber> waiting = new ArrayList<>();
        final long firstArrivalMillis;
        long lastArrivalMillis;

        Partition(long firstArrivalMillis) {
            this.firstArrivalMillis = firstArrivalMillis;
        }
    }

    private final FeedContext context;
    private final long quietMillis;
    private final Deque<Executor> freeExecutors = new ArrayDeque<>();

    /** The partitions with subscribers, in the order of their turns. */
    private final Map<Integer, Partition> partitions = new LinkedHashMap<>();

    /** Collects subscribers until none has arrived for quietMillis. */
    Backlog(FeedContext context, long quietMillis, String threadName, int threadCount) {
        this.context = context;
        this.quietMillis = quietMillis;
        for (int index = 0; index < threadCount; index++) {
            freeExecutors.add(context.environment().createComputeExecutor(threadName + "-" + index));
        }
    }

    void addSubscriber(Subscriber subscriber) {
        long nowMillis = context.getMonotonicMillis();
        Partition partition = partitions.computeIfAbsent(getPartition(subscriber), _ -> new Partition(nowMillis));
        partition.lastArrivalMillis = nowMillis;
        partition.waiting.add(subscriber);
    }

    /** Starts the groups that are due. The partitions take turns. Call it regularly. */
    void startGroups(long livePosition, GroupStarter starter) {
        while (!freeExecutors.isEmpty() && !partitions.isEmpty()) {
            Integer index = Iterables.getFirst(
                    Maps.filterValues(partitions, this::isGathered).keySet(), null);
            if (index == null) {
                return;
            }
            Partition partition = requireNonNull(partitions.remove(index));
            List<Subscriber> group = takeGroup(partition.waiting, livePosition);
            if (!partition.waiting.isEmpty()) {
                partitions.put(index, partition);
            }
            Executor executor = freeExecutors.remove();
            starter.startGroup(group, executor, () -> freeExecutors.add(executor));
        }
    }

    private boolean isGathered(Partition partition) {
        long nowMillis = context.getMonotonicMillis();
        return nowMillis - partition.lastArrivalMillis >= quietMillis
                || nowMillis - partition.firstArrivalMillis >= MAX_GATHER_MILLIS;
    }

    /** Takes the longest-waiting subscriber, and those that are within a factor of two of its lag. */
    private static List<Subscriber> takeGroup(List<Subscriber> waiting, long livePosition) {
        long firstLagMillis = getLagMillis(waiting.getFirst(), livePosition);
        List<Subscriber> group = new ArrayList<>();
        waiting.removeIf(subscriber -> {
            long lagMillis = getLagMillis(subscriber, livePosition);
            return lagMillis <= 2 * firstLagMillis && 2 * lagMillis >= firstLagMillis && group.add(subscriber);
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
