package dev.lockstep.gateway.feed;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A feed that continues from its cursor in a fallback service if it exceeds the {@link OverlapBudget}. Its sink notices nothing. */
final class EvictableFeed implements FeedSink, FeedService.Feed {
    private final FeedService fallback;
    private final FeedRequest request;
    private final FeedSink sink;
    private final List<FeedService.Feed> sources = new CopyOnWriteArrayList<>();
    private volatile @Nullable Cursor cursor;
    private volatile boolean isStarted;
    private volatile boolean isClosed;

    private EvictableFeed(FeedService fallback, FeedRequest request, FeedSink sink) {
        this.fallback = fallback;
        this.request = request;
        this.sink = sink;
        this.cursor = request.cursor();
    }

    static EvictableFeed start(FeedService sharedFeeds, FeedService fallback, FeedRequest request, FeedSink sink) {
        EvictableFeed feed = new EvictableFeed(fallback, request, sink);
        feed.sources.add(sharedFeeds.openFeed(request, feed));
        return feed;
    }

    @Override
    public void resume() {
        sources.forEach(FeedService.Feed::resume);
    }

    @Override
    public void close() {
        isClosed = true;
        sources.forEach(FeedService.Feed::close);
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

    /** An eviction comes after the snapshot and between two complete events. */
    @Override
    public void handleFailure(LockstepException failure) {
        if (!(failure instanceof OverlapBudget.EvictionException)) {
            sink.handleFailure(failure);
            return;
        }
        sources.forEach(FeedService.Feed::close);
        FeedService.Feed successor = fallback.openFeed(request.withCursor(cursor), this);
        sources.add(successor);
        // A concurrent resume or close may have missed the successor.
        successor.resume();
        if (isClosed) {
            successor.close();
        }
    }
}
