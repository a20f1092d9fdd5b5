package dev.lockstep.gateway.feed;

import dev.lockstep.query.Snapshot;
import dev.lockstep.query.feed.FeedEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Admits subscribers in groups that share one strict timestamp, so that they also share their snapshots. A lone
 * subscriber is admitted at once; the busier the snapshot reads, the larger the groups. Confined to the live thread.
 */
final class AdmissionQueue {
    private static final long MIN_GROUP_SPACING_MILLIS = 100;
    private static final long MAX_GROUP_SPACING_MILLIS = 2000;
    /** Fewer recent subscribers than this are not worth delaying. */
    private static final int MIN_SPACED_COUNT = 8;

    private final FeedContext context;
    private final Admission admission;
    private final SnapshotPages pages;
    private final BiConsumer<Subscriber, List<FeedEvent.ViewError>> admittedHandler;
    private final List<Subscriber> waiting = new ArrayList<>();
    private long groupStartMillis;
    private int recentCount;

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
        if (subscriber.request.afterTimestamp() != null) {
            admitGroup(List.of(subscriber));
        } else {
            waiting.add(subscriber);
            startGroup();
        }
    }

    /** Admits the waiting subscribers if they are due. Call it regularly. */
    void startGroup() {
        long elapsedMillis = context.getMonotonicMillis() - groupStartMillis;
        recentCount = elapsedMillis >= MIN_GROUP_SPACING_MILLIS ? 0 : recentCount;
        boolean isDeferred =
                recentCount >= MIN_SPACED_COUNT || (pages.isSaturated() && elapsedMillis < MAX_GROUP_SPACING_MILLIS);
        if (!waiting.isEmpty() && !isDeferred) {
            groupStartMillis = context.getMonotonicMillis();
            recentCount += waiting.size() > 1 ? MIN_SPACED_COUNT : 1;
            admitGroup(List.copyOf(waiting));
            waiting.clear();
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
            pages.prefetchSharedViews(
                    group.stream().filter(subscriber -> !subscriber.isClosed()).toList(), snapshot.timestamp());
        }
        for (int index = 0; index < group.size(); index++) {
            if (!group.get(index).isClosed()) {
                admittedHandler.accept(group.get(index), outcomes.get(index).join());
            }
        }
    }
}
