package dev.lockstep.simulation;

import dev.lockstep.core.Cursor;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.feed.ColumnarFormat;
import dev.lockstep.gateway.feed.FeedViews;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.query.feed.FeedSink;
import dev.lockstep.query.feed.FeedView;
import java.util.List;

/** Follows one whole view, and counts the rows that it is sent. */
final class RecordingSink implements FeedSink {
    final FeedService.Feed feed;
    boolean isWritable = true;
    int rowCount;
    long cursor;
    LockstepException failure;

    RecordingSink(Gateway gateway, String viewName, Cursor afterCursor) {
        FeedView view = FeedViews.bindView(gateway.getCachedCatalog(), Gateway.SUPERUSER_NAME, viewName, null, false);
        feed = gateway.getFeeds()
                .openFeed(new FeedRequest(Gateway.SUPERUSER_NAME, List.of(view), afterCursor, 0), this);
    }

    @Override
    public FeedFormat getFormat() {
        return ColumnarFormat.INSTANCE;
    }

    @Override
    public boolean isWritable() {
        return isWritable;
    }

    @Override
    public void handleStart() {}

    @Override
    public void handleEvent(FeedEvent event) {
        rowCount += event.parts().stream().mapToInt(FeedEvent.Part::rowCount).sum();
        cursor = event.timestamp();
    }

    @Override
    public void handleFailure(LockstepException cause) {
        failure = cause;
    }
}
