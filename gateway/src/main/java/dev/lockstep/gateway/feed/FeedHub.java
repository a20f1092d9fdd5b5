package dev.lockstep.gateway.feed;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.HeapBudget;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.MemoryAccount;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.transport.StageTimer;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.OutputBudget;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;

/**
 * The gateway's feeds. A subscriber passes through {@link Admission}, a {@link SnapshotStream} unless it has a cursor,
 * and the {@link Dispatcher}. One whose sink is full leaves with nothing but its cursor, and later catches up from
 * history, so it costs no memory and never delays the others.
 */
public final class FeedHub implements FeedService {
    /** A gateway this far behind skips live timestamps, which then come from history, instead of queueing them. */
    private static final int MAX_QUEUED_TIMESTAMP_COUNT = 256;

    /** This hub, and the others that share its memory accounts and metrics. */
    private final List<FeedHub> siblings;

    private final FeedContext context;
    private final AdmissionQueue admissionQueue;
    private final SnapshotPages snapshotPages;
    private final SnapshotLeases snapshotLeases;
    private final Dispatcher dispatcher;
    private final Set<Subscriber> subscribers = new LinkedHashSet<>();
    private final Map<Subscriber, Runnable> blockedSubscribers = new HashMap<>();
    private final LiveSelection selection;
    private final AtomicInteger queuedTimestampCount = new AtomicInteger();
    private final OutputBudget queuedOutputBudget = new OutputBudget();
    private final Counter blockCounter;
    private final StageTimer fanOutTimer;
    private final FilterRouter filterRouter = new FilterRouter(this::openSharedFeed);
    private final RevocationMonitor revocations = new RevocationMonitor();
    private volatile CompletableFuture<Void> catalogApplication = CompletableFuture.completedFuture(null);
    private long discardedTimestamp;
    private boolean hasPublished;

    /** Creates a hub whose buffers may take a quarter of the heap. */
    public FeedHub(Environment environment, FeedSource source) {
        this(environment, source, Runtime.getRuntime().maxMemory() / 4);
    }

    FeedHub(Environment environment, FeedSource source, long bufferLimitBytes) {
        this(
                environment,
                source,
                new MemoryAccount("feed buffer memory", bufferLimitBytes),
                new MemoryAccount("withheld snapshot memory", bufferLimitBytes / 4),
                new CopyOnWriteArrayList<>());
    }

    private FeedHub(
            Environment environment,
            FeedSource source,
            MemoryAccount bufferAccount,
            MemoryAccount withheldAccount,
            List<FeedHub> siblings) {
        this.siblings = siblings;
        siblings.add(this);
        context = new FeedContext(
                environment, source, environment.createComputeExecutor("feed-live"), bufferAccount, withheldAccount);
        selection = new LiveSelection(context);
        snapshotPages = new SnapshotPages(context);
        snapshotLeases = new SnapshotLeases(context);
        admissionQueue = new AdmissionQueue(context, snapshotPages, this::startFeed);
        dispatcher = new Dispatcher(context, this::runWhenWritable);
        fanOutTimer = LatencyStage.FAN_OUT.createTimer(environment);
        MeterRegistry metrics = environment.getMetrics();
        registerSum("lockstep.gateway.subscribers", hub -> hub.subscribers.size());
        registerSum("lockstep.gateway.subscribers.blocked", hub -> hub.blockedSubscribers.size());
        metrics.gauge("lockstep.gateway.feed.buffer.bytes", context.bufferAccount(), MemoryAccount::getUsedBytes);
        metrics.gauge(
                "lockstep.gateway.feed.buffer.limit.bytes", context.bufferAccount(), MemoryAccount::getLimitBytes);
        registerSum("lockstep.gateway.subscribers.isolated", hub -> hub.filterRouter.getIsolatedCount());
        blockCounter = metrics.counter("lockstep.gateway.subscriber.blocks");
    }

    private void registerSum(String name, ToIntFunction<FeedHub> count) {
        if (siblings.size() > 1) {
            // The first hub has registered the gauge for all.
            return;
        }
        context.environment()
                .getMetrics()
                .gauge(name, siblings, hubs -> hubs.stream().mapToInt(count).sum());
    }

    /** Returns a hub of another source, with threads of its own. */
    public FeedHub createSibling(FeedSource source) {
        return new FeedHub(context.environment(), source, context.bufferAccount(), context.withheldAccount(), siblings);
    }

    public void joinBudget(HeapBudget budget) {
        context.bufferAccount().joinBudget(budget);
        context.withheldAccount().joinBudget(budget);
    }

    @Override
    public Feed openFeed(FeedRequest request, FeedSink sink) {
        context.liveExecutor().execute(() -> revocations.addSink(sink, request));
        return FilterRouter.addCloseListener(
                filterRouter.openFeed(request, sink),
                () -> context.liveExecutor().execute(() -> revocations.removeSink(sink)));
    }

    private Feed openSharedFeed(FeedRequest request, FeedSink sink) {
        Subscriber subscriber = new Subscriber(request, sink, context);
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
                    subscribers.remove(subscriber);
                    blockedSubscribers.remove(subscriber);
                });
            }
        };
    }

    /** Delivers the next live timestamp. The catalog that is active at it has been passed to {@link #applyCatalog}. */
    public void publishTimestamp(CompletedTimestamp completed) {
        if (queuedTimestampCount.get() < MAX_QUEUED_TIMESTAMP_COUNT) {
            queuedTimestampCount.incrementAndGet();
            long startNanos = fanOutTimer.clock().getNanos();
            CompletedTimestamp reserved = queuedOutputBudget.reserveOutput(completed);
            context.liveExecutor().execute(() -> {
                queuedTimestampCount.decrementAndGet();
                queuedOutputBudget.releaseOutput(reserved);
                hasPublished = true;
                dispatcher.publishTimestamp(reserved);
                fanOutTimer.recordSince(startNanos);
                admissionQueue.startGroup();
                selection.update(subscribers);
                snapshotLeases.renewLeases(reserved.timestamp());
            });
        }
    }

    /** Ends the feeds whose view was dropped or whose user has lost access. */
    public void applyCatalog(Catalog catalog) {
        CompletableFuture<Void> application = new CompletableFuture<>();
        catalogApplication = application;
        context.liveExecutor().execute(() -> {
            subscribers.forEach(subscriber -> checkAccess(subscriber, catalog));
            dispatcher.removeEndedSubscribers();
            revocations.applyCatalog(catalog);
            application.complete(null);
        });
    }

    /** Completes once the sinks know of the revocations in all earlier calls of {@link #applyCatalog}. */
    public CompletableFuture<Void> awaitAppliedCatalogs() {
        return catalogApplication;
    }

    /** Ends the running feeds, and refuses cursors up to {@code timestamp}, because a replay has contradicted their output. */
    public void discardCursors(long timestamp) {
        context.liveExecutor().execute(() -> {
            discardedTimestamp = timestamp;
            subscribers.stream()
                    .filter(subscriber -> hasPublished || isDiscarded(subscriber))
                    .forEach(this::requireSnapshot);
        });
    }

    private boolean isDiscarded(Subscriber subscriber) {
        Cursor cursor = subscriber.request.cursor();
        return cursor != null && discardedTimestamp > 0 && cursor.timestamp() <= discardedTimestamp;
    }

    private void requireSnapshot(Subscriber subscriber) {
        subscriber.fail(LockstepException.format(
                ErrorCode.CURSOR_EXPIRED,
                "a replay did not reproduce the output up to timestamp=%d, or a pool has lost its history; subscribe without a cursor",
                discardedTimestamp));
    }

    static void checkAccess(Subscriber subscriber, Catalog catalog) {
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
        Runnable dispatch = () -> {
            snapshotLeases.removeSubscriber(subscriber);
            dispatcher.addSubscriber(subscriber);
        };
        if (subscriber.request.cursor() == null || !subscriber.withheldSnapshots.isEmpty()) {
            snapshotLeases.addSubscriber(subscriber);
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
