package dev.lockstep.gateway.feed;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A feed that continues from its cursor in a fallback service if it exceeds the {@link OverlapBudget}. Its sink notices nothing. */
final class EvictableFeed implements FeedSink, FeedService.Feed {
    /** In {@link Cursor#lagMillisByViewId}, asks for a new withheld snapshot. No cursor's text has this value. */
    static final long LAG_OF_MISSING_VIEW = -1;

    private final FeedService fallback;
    private final FeedRequest request;
    private final FeedSink sink;
    private final List<FeedService.Feed> sources = new CopyOnWriteArrayList<>();
    private volatile @Nullable Cursor cursor;

    /** The views that have been in error ever since the snapshot. */
    private volatile List<Integer> missingViewIds = List.of();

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
            missingViewIds = event.isResumable()
                    ? List.of()
                    : event.errors().stream()
                            .map(error -> request.views().get(error.viewIndex()).id())
                            .filter(viewId -> event.isSnapshot() || missingViewIds.contains(viewId))
                            .toList();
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
        FeedService.Feed successor = fallback.openFeed(request.withCursor(createSuccessorCursor()), this);
        sources.add(successor);
        // A concurrent resume or close may have missed the successor.
        successor.resume();
        if (isClosed) {
            successor.close();
        }
    }

    private @Nullable Cursor createSuccessorCursor() {
        Cursor last = cursor;
        if (last == null || missingViewIds.isEmpty()) {
            return last;
        }
        Map<Integer, Long> lagMillisByViewId = new TreeMap<>(last.lagMillisByViewId());
        missingViewIds.forEach(viewId -> lagMillisByViewId.put(viewId, LAG_OF_MISSING_VIEW));
        return new Cursor(last.timestamp(), last.lineageId(), true, last.suspendedViewIds(), lagMillisByViewId);
    }
}
