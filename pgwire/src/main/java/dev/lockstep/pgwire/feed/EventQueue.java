package dev.lockstep.pgwire.feed;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.Waiter;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.QueuedParts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The bounded buffer between a feed and a session's thread. When it is full, the feed pauses. */
final class EventQueue implements FeedSink, AutoCloseable {
    private static final int MAX_QUEUED_BYTES = 1 << 18;
    private static final int EVENT_OVERHEAD_BYTES = 128;

    private final FeedFormat format;
    private final Deque<FeedEvent> events = new ArrayDeque<>();
    private FeedService.@Nullable Feed feed;
    private long queuedBytes;
    private String userName = "";
    private boolean isClosed;
    private boolean isStarted;
    private @Nullable FeedEvent takenEvent;
    private @Nullable LockstepException failure;

    /** Completes at the next change of state. */
    private CompletableFuture<Boolean> change = new CompletableFuture<>();

    EventQueue(FeedFormat format) {
        this.format = format;
    }

    /** Opens the feed, and waits until it has started or was refused. */
    void openFeed(FeedService service, FeedRequest request, Waiter waiter) {
        userName = request.userName();
        feed = service.openFeed(request, this);
        try {
            waitUntil(() -> isStarted, waiter);
        } catch (RuntimeException refusal) {
            close();
            throw refusal;
        }
    }

    /** Waits for the next event. A failure of the feed is thrown after the events that preceded it, unless it ends the access. */
    FeedEvent takeEvent(Waiter waiter) {
        waitUntil(() -> !events.isEmpty(), waiter);
        FeedEvent event;
        boolean resumesFeed;
        synchronized (this) {
            checkAccess();
            boolean wasWritable = isWritable();
            event = events.remove();
            releaseTakenEvent();
            takenEvent = event;
            queuedBytes -= event.getSizeBytes() + EVENT_OVERHEAD_BYTES;
            resumesFeed = !wasWritable && isWritable();
        }
        if (resumesFeed) {
            requireNonNull(feed).resume();
        }
        return event;
    }

    /** Throws the feed's failure if it ends the user's access. */
    synchronized void checkAccess() {
        if (isRevoked()) {
            throw requireNonNull(failure);
        }
    }

    private boolean isRevoked() {
        return failure != null && failure.getCode().getCategory() == ErrorCode.Category.ACCESS;
    }

    synchronized boolean isEmpty() {
        return events.isEmpty();
    }

    @Override
    public FeedFormat getFormat() {
        return format;
    }

    @Override
    public synchronized boolean isWritable() {
        return failure == null && queuedBytes < MAX_QUEUED_BYTES;
    }

    @Override
    public synchronized void handleStart() {
        isStarted = true;
        change.complete(true);
    }

    @Override
    public synchronized void handleEvent(FeedEvent event) {
        if (isClosed || failure != null) {
            return;
        }
        LockstepException refusal = QueuedParts.PROCESS.tryRetainEvent(event, userName);
        if (refusal != null) {
            handleFailure(refusal);
            return;
        }
        events.add(event);
        queuedBytes += event.getSizeBytes() + EVENT_OVERHEAD_BYTES;
        change.complete(true);
    }

    @Override
    public synchronized void handleFailure(LockstepException feedFailure) {
        if (!isRevoked()) {
            failure = feedFailure;
        }
        change.complete(true);
    }

    @Override
    public void handleRevocation(LockstepException refusal) {
        handleFailure(refusal);
    }

    @Override
    public void close() {
        if (feed != null) {
            feed.close();
        }
        releaseEvents();
    }

    private synchronized void releaseEvents() {
        isClosed = true;
        events.forEach(event -> QueuedParts.PROCESS.releaseEvent(event, userName));
        events.clear();
        releaseTakenEvent();
    }

    /** The session may block on its socket with the event that it took last, so that counts until it takes another. */
    private void releaseTakenEvent() {
        if (takenEvent != null) {
            QueuedParts.PROCESS.releaseEvent(takenEvent, userName);
            takenEvent = null;
        }
    }

    /** {@code condition} runs under the lock. */
    private void waitUntil(BooleanSupplier condition, Waiter waiter) {
        while (true) {
            waiter.checkCanceled();
            CompletableFuture<Boolean> nextChange = new CompletableFuture<>();
            synchronized (this) {
                if (condition.getAsBoolean()) {
                    return;
                }
                if (failure != null) {
                    throw failure;
                }
                change = nextChange;
            }
            waiter.await(nextChange);
        }
    }
}
