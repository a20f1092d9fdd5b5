package dev.lockstep.gateway.feed;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.worker.output.CompletedTimestamp;
import io.micrometer.core.instrument.Counter;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * The feeds that one live thread serves. A subscriber passes through {@link Admission}, a {@link SnapshotStream} unless it has a cursor,
 * and the {@link Dispatcher}. One whose sink is full leaves with nothing but its cursor, and later catches up from
 * history, so it costs no memory and never delays the others.
 */
final class FeedLane implements FeedService {
    /** A gateway this far behind skips live timestamps, which then come from history, instead of queueing them. */
    private static final int MAX_QUEUED_TIMESTAMP_COUNT = 256;

    private final FeedContext context;
    private final AdmissionQueue admissionQueue;
    private final SnapshotPages snapshotPages;
    private final Dispatcher dispatcher;
    private final Set<Subscriber> subscribers = new LinkedHashSet<>();
    private final Map<Subscriber, Runnable> blockedSubscribers = new HashMap<>();
    private final LiveSelection selection;
    private final AtomicInteger queuedTimestampCount = new AtomicInteger();
    private final Counter blockCounter;
    private final LongConsumer deliveryListener;
    private long discardedTimestamp;
    private boolean hasPublished;

    /** After each timestamp's events, passes the clock's value at its arrival to deliveryListener. */
    FeedLane(FeedContext context, LiveSelection selection, LongConsumer deliveryListener) {
        this.context = context;
        this.selection = selection;
        this.deliveryListener = deliveryListener;
        snapshotPages = new SnapshotPages(context);
        admissionQueue = new AdmissionQueue(context, snapshotPages, this::startFeed);
        dispatcher = new Dispatcher(context, this::runWhenWritable);
        blockCounter = context.environment().getMetrics().counter("lockstep.gateway.subscriber.blocks");
    }

    int getSubscriberCount() {
        return subscribers.size();
    }

    int getBlockedCount() {
        return blockedSubscribers.size();
    }

    @Override
    public Feed openFeed(FeedRequest request, FeedSink sink) {
        Subscriber subscriber = new Subscriber(request, sink);
        context.liveExecutor().execute(() -> addSubscriber(subscriber));
        return new Feed() {
            @Override
            public void resume() {
                context.liveExecutor().execute(() -> resumeSubscriber(subscriber));
            }

            @Override
            public void close() {
                subscriber.close();
                context.liveExecutor().execute(() -> {
                    if (subscribers.remove(subscriber)) {
                        selection.removeSubscriber(subscriber);
                    }
                    blockedSubscribers.remove(subscriber);
                });
            }
        };
    }

    void publishTimestamp(CompletedTimestamp completed) {
        if (queuedTimestampCount.get() < MAX_QUEUED_TIMESTAMP_COUNT) {
            queuedTimestampCount.incrementAndGet();
            long startNanos = context.environment().getClock().getNanos();
            context.liveExecutor().execute(() -> {
                queuedTimestampCount.decrementAndGet();
                hasPublished = true;
                dispatcher.publishTimestamp(completed);
                deliveryListener.accept(startNanos);
                admissionQueue.startGroup();
            });
        }
    }

    void applyCatalog(Catalog catalog) {
        context.liveExecutor().execute(() -> subscribers.forEach(subscriber -> checkAccess(subscriber, catalog)));
    }

    void discardCursors(long timestamp) {
        context.liveExecutor().execute(() -> {
            discardedTimestamp = timestamp;
            subscribers.stream()
                    .filter(subscriber -> hasPublished || isDiscarded(subscriber))
                    .forEach(this::requireSnapshot);
        });
    }

    private boolean isDiscarded(Subscriber subscriber) {
        Long cursor = subscriber.request.afterTimestamp();
        return cursor != null && discardedTimestamp > 0 && cursor <= discardedTimestamp;
    }

    private void requireSnapshot(Subscriber subscriber) {
        subscriber.fail(LockstepException.format(
                ErrorCode.CURSOR_EXPIRED,
                "a replay did not reproduce the output up to timestamp=%d; subscribe without a cursor",
                discardedTimestamp));
    }

    private static void checkAccess(Subscriber subscriber, Catalog catalog) {
        try {
            Admission.checkAccess(subscriber, catalog);
        } catch (LockstepException refusal) {
            subscriber.fail(refusal);
        }
    }

    private void addSubscriber(Subscriber subscriber) {
        if (isDiscarded(subscriber)) {
            requireSnapshot(subscriber);
            return;
        }
        subscribers.add(subscriber);
        selection.addSubscriber(subscriber);
        admissionQueue.addSubscriber(subscriber);
    }

    private void startFeed(Subscriber subscriber, List<FeedEvent.ViewError> errors) {
        subscriber.start();
        Runnable dispatch = () -> dispatcher.addSubscriber(subscriber);
        if (subscriber.request.afterTimestamp() == null) {
            new SnapshotStream(context, snapshotPages, subscriber, errors, this::runWhenWritable, dispatch).start();
        } else {
            dispatch.run();
        }
    }

    private void runWhenWritable(Subscriber subscriber, Runnable continuation) {
        if (subscriber.isClosed()) {
            return;
        }
        if (subscriber.isWritable()) {
            continuation.run();
        } else {
            blockCounter.increment();
            blockedSubscribers.put(subscriber, continuation);
        }
    }

    private void resumeSubscriber(Subscriber subscriber) {
        Runnable continuation = blockedSubscribers.remove(subscriber);
        if (continuation != null) {
            runWhenWritable(subscriber, continuation);
        }
    }
}
