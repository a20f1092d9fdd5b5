package dev.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.RowFilter;
import dev.lockstep.query.Waiter;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.budget.QueryResources;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A feed that applies its filters on a virtual thread of its own, under its user's limits for statements. It subscribes with
 * only their keys. If it falls behind, it is a slow subscriber like any other, and continues from history.
 */
final class IsolatedFeed implements FeedSink, FeedService.Feed {
    private static final long MAX_QUEUED_BYTES = 1 << 20;
    private static final int EVENT_OVERHEAD_BYTES = 160;

    private final FeedRequest request;
    private final FeedSink sink;
    private final Waiter waiter;
    private final QueryMemory.Reservation reservation;
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Semaphore resumeSignal = new Semaphore(0);
    private volatile boolean isClosed;
    private volatile @Nullable LockstepException urgentFailure;

    // Confined to the feed's thread.
    private final List<RowFilter> filters = new ArrayList<>();
    private FeedService.@Nullable Feed source;
    private long filterBytes;

    private IsolatedFeed(FeedRequest request, FeedSink sink) {
        this.request = request;
        this.sink = sink;
        this.waiter = new Waiter(QueryResources.PROCESS, request.userName(), () -> {});
        this.reservation = waiter.openHeapReservation();
    }

    /** Starts a feed that subscribes to sharedFeeds with the keys that pass keyFilter. */
    static IsolatedFeed start(
            FeedService sharedFeeds, Predicate<FilterKey> keyFilter, FeedRequest request, FeedSink sink) {
        IsolatedFeed feed = new IsolatedFeed(request, sink);
        feed.tasks.add(() -> feed.openSource(sharedFeeds, keyFilter));
        Thread.ofVirtual().name("feed-filter").start(feed::runTasks);
        return feed;
    }

    @Override
    public void resume() {
        resumeSignal.release();
    }

    @Override
    public void close() {
        isClosed = true;
        stopThread();
    }

    @Override
    public FeedFormat getFormat() {
        return ColumnarFormat.INSTANCE;
    }

    @Override
    public boolean isWritable() {
        return queuedBytes.get() < MAX_QUEUED_BYTES;
    }

    @Override
    public void handleStart() {
        tasks.add(sink::handleStart);
    }

    @Override
    public void handleEvent(FeedEvent event) {
        long sizeBytes = event.getSizeBytes() + EVENT_OVERHEAD_BYTES;
        queuedBytes.addAndGet(sizeBytes);
        tasks.add(() -> {
            deliverEvent(event);
            if (queuedBytes.getAndAdd(-sizeBytes) >= MAX_QUEUED_BYTES) {
                requireNonNull(source).resume();
            }
        });
    }

    /** Ends the feed after the queued events, or at once if its view or its grant is gone. */
    @Override
    public void handleFailure(LockstepException failure) {
        if (failure.getCode() == ErrorCode.VIEW_DROPPED
                || failure.getCode().getCategory() == ErrorCode.Category.ACCESS) {
            urgentFailure = failure;
            stopThread();
        } else {
            tasks.add(() -> {
                throw failure;
            });
        }
    }

    private void stopThread() {
        waiter.cancelAll();
        tasks.add(() -> {});
        resumeSignal.release();
    }

    private void runTasks() {
        try (reservation) {
            while (true) {
                Runnable task = Uninterruptibles.takeUninterruptibly(tasks);
                waiter.beginStatement(0);
                waiter.runStatement(() -> {
                    task.run();
                    // Counts the time of short tasks too, since one user may have thousands of feeds.
                    WorkBudget.chargeCurrent(WorkBudget.CHECK_INTERVAL_UNITS);
                    return task;
                });
            }
        } catch (RuntimeException | StackOverflowError failure) {
            if (!isClosed) {
                sink.handleFailure(Objects.requireNonNullElse(urgentFailure, LockstepException.from(failure)));
            }
        } finally {
            if (source != null) {
                source.close();
            }
            tasks.clear();
        }
    }

    private void openSource(FeedService sharedFeeds, Predicate<FilterKey> keyFilter) {
        List<FeedView> views = new ArrayList<>();
        for (FeedView view : request.views()) {
            Expression filter = Objects.requireNonNullElse(view.filter(), Expressions.TRUE);
            filterBytes += 2 * ExpressionCosts.estimateSizeBytes(filter);
            reservation.resize(filterBytes);
            filters.add(new RowFilter(filter));
            Expression keyPredicate = FilterKeyFinder.findKeys(filter, new ValuePool()).stream()
                    .filter(keyFilter)
                    .findFirst()
                    .map(FilterKey::createPredicate)
                    .orElse(null);
            views.add(new FeedView(view.id(), view.name(), view.columns(), keyPredicate));
        }
        source = sharedFeeds.openFeed(request.withViews(views), this);
    }

    private void deliverEvent(FeedEvent event) {
        while (!sink.isWritable()) {
            resumeSignal.acquireUninterruptibly();
            waiter.beginStatement(0);
            waiter.checkCanceled();
        }
        List<FeedEvent.Part> parts = new ArrayList<>();
        for (FeedEvent.Part part : event.parts()) {
            FeedView view = request.views().get(part.viewIndex());
            long decodedBytes =
                    part.bytes().length + 2L * part.rowCount() * (view.columns().size() + 1) * Long.BYTES;
            reservation.addBytes(decodedBytes);
            Batch rows = new Batch(view.columns().size());
            ValuePool pool = new ValuePool();
            new ColumnCodec().decodeBatch(new ByteReader(part.bytes()), rows, pool);
            Batch matches = filters.get(part.viewIndex()).selectRows(rows, pool);
            reservation.addBytes(2 * matches.getSizeBytes(pool) - decodedBytes);
            EncodedRows.encodeAll(sink.getFormat(), view, event.timestamp(), matches, pool)
                    .forEach(encoded -> parts.add(encoded.toPart(part.viewIndex())));
        }
        if (event.isComplete() || !parts.isEmpty()) {
            sink.handleEvent(event.withParts(parts));
        }
        reservation.resize(filterBytes + queuedBytes.get());
    }
}
