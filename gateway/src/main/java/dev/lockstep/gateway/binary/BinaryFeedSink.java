package dev.lockstep.gateway.binary;

import com.google.common.collect.Streams;
import dev.lockstep.client.protocol.FrameEncoder;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.connection.ChannelFeedSink;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.feed.ColumnarFormat;
import dev.lockstep.gateway.feed.FeedViews;
import dev.lockstep.gateway.read.CursorValidator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.transport.runtime.LingeringClose;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A feed as frames of the binary protocol. */
final class BinaryFeedSink extends ChannelFeedSink {
    private final List<FeedView> views;

    private BinaryFeedSink(BinaryConnection connection, List<FeedView> views) {
        super(connection.channel, connection.context.queuedFeedBytes());
        this.views = views;
    }

    /** Opens the feed. Filters are bound on a virtual thread, because folding their constants can take any time. */
    static void subscribe(BinaryConnection connection, Snapshot strict, Message.Subscribe request) {
        connection.runWhenDone(
                CompletableFuture.supplyAsync(
                        () -> ConnectionContext.runStatement(
                                connection.getUserName(),
                                connection.channel,
                                () -> bindViews(connection, strict, request)),
                        Thread::startVirtualThread),
                views -> startFeed(connection, views, request));
    }

    private static List<FeedView> bindViews(BinaryConnection connection, Snapshot strict, Message.Subscribe request) {
        if (request.cursor() != null) {
            CursorValidator.checkImported(
                    connection.context.gateway().getHistory(), request.cursor().timestamp(), strict.timestamp());
        }
        Catalog catalog = strict.catalog();
        Streams.forEachPair(
                request.viewIds().stream(),
                request.views().stream(),
                (viewId, view) -> FeedViews.getNamedView(catalog, viewId, view.viewName()));
        return request.views().stream()
                .map(view -> FeedViews.bindView(
                        catalog, connection.getUserName(), view.viewName(), view.predicate(), request.cursor() != null))
                .toList();
    }

    private static void startFeed(BinaryConnection connection, List<FeedView> views, Message.Subscribe request) {
        connection.feedViewIds = views.stream().map(FeedView::id).toList();
        new BinaryFeedSink(connection, views)
                .openFeed(
                        connection.context.gateway().getFeeds(),
                        connection.context.gateway()::awaitRecentCatalog,
                        new FeedRequest(
                                connection.getUserName(),
                                views,
                                request.cursor(),
                                request.minIntervalMillis(),
                                connection.getLogin().catalogVersion()));
    }

    @Override
    public FeedFormat getFormat() {
        return ColumnarFormat.INSTANCE;
    }

    @Override
    protected void encodeStart(ByteWriter writer) {
        FrameEncoder.writeFrame(
                new Message.FeedStart(
                        views.stream().map(FeedView::columns).toList(),
                        views.stream().map(FeedView::id).toList()),
                writer);
    }

    @Override
    protected void encodeEvent(FeedEvent event, ByteWriter writer) {
        List<Message.EncodedRows> parts = new ArrayList<>(event.parts().size());
        for (FeedEvent.Part part : event.parts()) {
            parts.add(new Message.EncodedRows(part.viewIndex(), part.rowCount(), part.bytes()));
        }
        List<Message.ViewFailure> errors = event.errors().isEmpty()
                ? List.of()
                : event.errors().stream()
                        .map(error -> new Message.ViewFailure(error.viewIndex(), error.code(), error.message()))
                        .toList();
        FrameEncoder.writeFrame(
                new Message.FeedPage(event.getCursor(), event.isSnapshot(), event.isComplete(), parts, errors), writer);
    }

    @Override
    protected void encodeFailure(LockstepException failure, ByteWriter writer) {
        FrameEncoder.writeFrame(Message.Failure.of(Message.CONNECTION_REQUEST_ID, failure), writer);
    }

    @Override
    protected void closeChannel() {
        LingeringClose.closeChannel(channel);
    }
}
