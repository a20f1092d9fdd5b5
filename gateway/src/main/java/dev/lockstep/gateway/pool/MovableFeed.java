package dev.lockstep.gateway.pool;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import org.jspecify.annotations.Nullable;

/** A feed that continues from its cursor in another hub when one of its views changes its pool. Its subscriber does not notice. Thread-safe. */
final class MovableFeed implements FeedSink, FeedService.Feed {
    private final PoolFeeds feeds;
    private final FeedRequest request;
    private final FeedSink sink;
    private volatile @Nullable Cursor cursor;
    private volatile boolean isStarted;
    private FeedService.@Nullable Feed current;
    private boolean isClosed;

    MovableFeed(PoolFeeds feeds, FeedRequest request, FeedSink sink) {
        this.feeds = feeds;
        this.request = request;
        this.sink = sink;
        this.cursor = request.cursor();
    }

    synchronized void attachToHub(FeedService hub) {
        FeedService.Feed previous = current;
        if (!isClosed) {
            // The hub may be the same one, which identifies a feed by its sink.
            if (previous != null) {
                previous.close();
            }
            current = hub.openFeed(request.withCursor(cursor), this);
        }
    }

    @Override
    public synchronized void resume() {
        if (current != null) {
            current.resume();
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (current != null) {
            current.close();
        }
    }

    @Override
    public FeedFormat getFormat() {
        return sink.getFormat();
    }

    @Override
    public boolean isWritable() {
        return sink.isWritable();
    }

    @Override
    public void handleStart() {
        if (!isStarted) {
            isStarted = true;
            sink.handleStart();
        }
    }

    @Override
    public void handleEvent(FeedEvent event) {
        if (event.isComplete()) {
            cursor = event.getCursor();
        }
        sink.handleEvent(event);
    }

    @Override
    public void handleFailure(LockstepException failure) {
        if (failure.getCode() == ErrorCode.VIEW_MOVED) {
            feeds.routeFeed(this, request.withCursor(cursor));
        } else {
            sink.handleFailure(failure);
        }
    }

    @Override
    public void handleRevocation(LockstepException refusal) {
        sink.handleRevocation(refusal);
    }
}
