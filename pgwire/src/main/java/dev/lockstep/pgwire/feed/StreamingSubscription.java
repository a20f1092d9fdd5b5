package dev.lockstep.pgwire.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.pgwire.format.RowEncoder;
import dev.lockstep.pgwire.wire.ClientChannel;
import dev.lockstep.query.SqlSession;
import dev.lockstep.query.feed.ChannelFeedSink;
import dev.lockstep.query.feed.FeedEvent;
import dev.lockstep.query.feed.FeedFormat;
import dev.lockstep.query.feed.FeedRequest;
import dev.lockstep.query.feed.FeedService;
import dev.lockstep.sql.statement.Statement;
import java.util.concurrent.CompletableFuture;

/** A SUBSCRIBE whose rows need no FETCH. The connection's event loop sends them while the session's thread waits. */
public final class StreamingSubscription extends ChannelFeedSink {
    private final ClientChannel client;
    private final SqlSession session;
    private final FeedRequest request;
    private final RowFeedFormat format;
    private final RowEncoder encoder;
    private final Runnable startHandler;
    private final boolean hasFingerprints;
    private final ValuePool pool = new ValuePool();
    private final Batch closingRows;
    private final CompletableFuture<LockstepException> end = new CompletableFuture<>();
    private long lastTimestamp;

    /** {@code startHandler} writes to the client's output once the feed is accepted. */
    public StreamingSubscription(
            Statement.Subscribe statement,
            SqlSession session,
            ClientChannel client,
            RowEncoder encoder,
            Runnable startHandler) {
        super(client.getChannel());
        this.client = client;
        this.session = session;
        this.request = Subscription.createRequest(statement, session);
        this.format = new RowFeedFormat(
                FeedRows.forStatement(statement), session.getSettings().getTimeZone(), encoder);
        this.encoder = encoder;
        this.startHandler = startHandler;
        this.hasFingerprints = statement.hasFingerprints();
        this.closingRows = new Batch(format.layout().columns().size());
    }

    /** Sends rows until the statement is canceled, the feed fails or the connection closes. */
    public void streamRows(FeedService feeds) {
        client.flush();
        channel.eventLoop().execute(() -> openFeed(feeds, request));
        try {
            throw session.getWaiter().await(end);
        } finally {
            CompletableFuture.runAsync(this::closeFeed, channel.eventLoop()).join();
            session.observeTimestamp(lastTimestamp);
        }
    }

    @Override
    public FeedFormat getFormat() {
        return format;
    }

    @Override
    protected void encodeStart(ByteWriter writer) {
        startHandler.run();
        moveOutput(writer);
    }

    @Override
    protected void encodeEvent(FeedEvent event, ByteWriter writer) {
        lastTimestamp = event.timestamp();
        event.parts().forEach(part -> writer.writeRaw(part.bytes()));
        if (event.isComplete()) {
            closingRows.clear();
            format.layout().appendClosingRows(event, hasFingerprints, request.views(), pool, closingRows);
            encoder.writeRows(closingRows, pool, client.getOutput());
            moveOutput(writer);
        }
    }

    @Override
    protected void encodeFailure(LockstepException failure, ByteWriter writer) {
        end.complete(failure);
    }

    /** The session continues after the statement. */
    @Override
    protected void handleEnd() {}

    private void moveOutput(ByteWriter writer) {
        ByteWriter output = client.getOutput().getBytes();
        writer.writeRaw(output.getArray(), 0, output.getSize());
        output.clear();
    }
}
