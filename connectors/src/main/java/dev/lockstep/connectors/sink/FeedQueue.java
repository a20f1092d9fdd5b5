package dev.lockstep.connectors.sink;

import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.feed.ColumnarFormat;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bounded buffer between a feed and a sink's thread. When it is full, the feed pauses. */
final class FeedQueue implements FeedSink, AutoCloseable {
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int EVENT_OVERHEAD_BYTES = 128;

    private final FeedService.Feed feed;
    private List<FeedEvent> events = new ArrayList<>();
    private long queuedBytes;
    private @Nullable LockstepException failure;

    FeedQueue(FeedService service, FeedRequest request) {
        feed = service.openFeed(request, this);
    }

    /** Waits up to timeout for an event, and returns all that have arrived. A failure is thrown after the events before it. */
    synchronized List<FeedEvent> takeEvents(Duration timeout) throws InterruptedException {
        IntervalTimer timer = new IntervalTimer(timeout);
        while (events.isEmpty() || Thread.currentThread().isInterrupted()) {
            if (failure != null) {
                throw failure;
            }
            if (timer.restartIfElapsed()) {
                return List.of();
            }
            wait(timeout.toMillis());
        }
        List<FeedEvent> taken = events;
        events = new ArrayList<>();
        queuedBytes = 0;
        feed.resume();
        return taken;
    }

    @Override
    public FeedFormat getFormat() {
        return ColumnarFormat.INSTANCE;
    }

    @Override
    public synchronized boolean isWritable() {
        return queuedBytes < MAX_QUEUED_BYTES;
    }

    @Override
    public void handleStart() {}

    @Override
    public synchronized void handleEvent(FeedEvent event) {
        events.add(event);
        queuedBytes += event.getSizeBytes() + EVENT_OVERHEAD_BYTES;
        notifyAll();
    }

    @Override
    public synchronized void handleFailure(LockstepException feedFailure) {
        failure = feedFailure;
        notifyAll();
    }

    @Override
    public void close() {
        feed.close();
    }
}
