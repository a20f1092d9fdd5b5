package dev.lockstep.gateway.feed;

import dev.lockstep.query.Snapshot;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.transport.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Admits subscribers in groups that share one strict timestamp, so that they also share their snapshots. A lone
 * subscriber is admitted at once; a burst is collected until it pauses and earlier reads have drained. Confined to the live thread.
 */
final class AdmissionQueue {
    private static final long QUIET_MILLIS = 100;
    private static final long MAX_GATHER_MILLIS = 1000;
    private static final long MAX_DRAIN_WAIT_MILLIS = 10_000;
    /** Fewer subscribers in quick succession than this are not a burst. */
    private static final int MIN_BURST_COUNT = 4;

    private final FeedContext context;
    private final Admission admission;
    private final SnapshotPages pages;
    private final BiConsumer<Subscriber, List<FeedEvent.ViewError>> admittedHandler;
    private final List<Subscriber> waiting = new ArrayList<>();
    private long firstArrivalMillis;
    private long lastArrivalMillis;
    private int burstCount;
    private boolean isCheckScheduled;

    /** Passes each admitted subscriber, with the errors of its views at its cursor, to admittedHandler. */
    AdmissionQueue(
            FeedContext context,
            SnapshotPages pages,
            BiConsumer<Subscriber, List<FeedEvent.ViewError>> admittedHandler) {
        this.context = context;
        this.admission = new Admission(context.source());
        this.pages = pages;
        this.admittedHandler = admittedHandler;
    }

    void addSubscriber(Subscriber subscriber) {
        if (subscriber.request.cursor() != null) {
            admitGroup(List.of(subscriber));
        } else {
            long nowMillis = context.getMonotonicMillis();
            burstCount = nowMillis - lastArrivalMillis < QUIET_MILLIS ? Math.min(MIN_BURST_COUNT, burstCount + 1) : 1;
            firstArrivalMillis = waiting.isEmpty() ? nowMillis : firstArrivalMillis;
            lastArrivalMillis = nowMillis;
            waiting.add(subscriber);
            startGroup();
        }
    }

    /** Admits the waiting subscribers if they are due, or else calls itself again later. */
    void startGroup() {
        long nowMillis = context.getMonotonicMillis();
        long waitMillis = nowMillis - firstArrivalMillis;
        boolean isGathering = burstCount >= MIN_BURST_COUNT
                && nowMillis - lastArrivalMillis < QUIET_MILLIS
                && waitMillis < MAX_GATHER_MILLIS;
        if (!waiting.isEmpty() && !isGathering && (!pages.isSaturated() || waitMillis >= MAX_DRAIN_WAIT_MILLIS)) {
            admitGroup(List.copyOf(waiting));
            waiting.clear();
        } else if (!waiting.isEmpty() && !isCheckScheduled) {
            isCheckScheduled = true;
            Scheduler scheduler = context.environment().getScheduler();
            scheduler.execute(() -> scheduler.schedule(
                    Duration.ofMillis(QUIET_MILLIS),
                    () -> context.liveExecutor().execute(() -> {
                        isCheckScheduled = false;
                        startGroup();
                    })));
        }
    }

    private void admitGroup(List<Subscriber> group) {
        context.whenComplete(
                context.source().acquireStrictSnapshot(),
                snapshot -> {
                    List<CompletableFuture<List<FeedEvent.ViewError>>> outcomes = group.stream()
                            .map(subscriber -> admission.admitSubscriber(subscriber, snapshot))
                            .toList();
                    context.whenComplete(
                            CompletableFuture.allOf(outcomes.toArray(CompletableFuture[]::new)),
                            _ -> finishGroup(group, outcomes, snapshot),
                            _ -> finishGroup(group, outcomes, snapshot));
                },
                failure -> group.forEach(subscriber -> subscriber.fail(failure)));
    }

    private void finishGroup(
            List<Subscriber> group, List<CompletableFuture<List<FeedEvent.ViewError>>> outcomes, Snapshot snapshot) {
        for (int index = 0; index < group.size(); index++) {
            if (outcomes.get(index).isCompletedExceptionally()) {
                group.get(index).fail(outcomes.get(index).exceptionNow());
            }
        }
        if (group.size() > 1) {
            pages.prefetchFirstPages(
                    group.stream().filter(subscriber -> !subscriber.isClosed()).toList(), snapshot.timestamp());
        }
        for (int index = 0; index < group.size(); index++) {
            if (!group.get(index).isClosed()) {
                admittedHandler.accept(group.get(index), outcomes.get(index).join());
            }
        }
    }
}
