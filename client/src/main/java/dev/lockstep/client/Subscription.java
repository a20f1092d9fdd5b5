package dev.lockstep.client;

import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.connection.Connector;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.Column;
import dev.lockstep.core.LockstepException;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A running feed, which fails over between gateways and resumes from its cursor by itself. Thread-safe. */
public final class Subscription implements AutoCloseable {
    private final SubscriptionRequest request;
    private final SubscriptionListener listener;
    private final LongConsumer timestampObserver;
    private final EventLoop eventLoop;
    private final Connection connection;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private volatile @Nullable Long cursor;

    private Subscription(
            Connector connector,
            SubscriptionRequest request,
            SubscriptionListener listener,
            LongConsumer timestampObserver) {
        this.request = request;
        this.listener = listener;
        this.timestampObserver = timestampObserver;
        this.cursor = request.afterTimestamp();
        this.eventLoop = connector.selectEventLoop();
        this.connection = new Connection(connector, eventLoop, new FeedHandler());
    }

    static Subscription start(
            Connector connector,
            SubscriptionRequest request,
            SubscriptionListener listener,
            LongConsumer timestampObserver) {
        Subscription subscription = new Subscription(connector, request, listener, timestampObserver);
        subscription.connection.start();
        return subscription;
    }

    /**
     * Returns the timestamp of the last event that the listener handled. It is null before the snapshot, and while a
     * view has been in error ever since the snapshot; a failover then delivers a new snapshot.
     */
    public @Nullable Long getCursor() {
        return cursor;
    }

    /**
     * Returns a future that completes on {@link #close}, and fails if the feed cannot continue: for example with
     * {@code CURSOR_EXPIRED}, {@code VIEW_DROPPED} or an exception from the listener.
     */
    public CompletableFuture<Void> getCompletion() {
        return completion.copy();
    }

    /** Stops reading from the socket. Events that were already read are still delivered. */
    public void pause() {
        eventLoop.execute(() -> connection.setReading(false));
    }

    public void resume() {
        eventLoop.execute(() -> connection.setReading(true));
    }

    @Override
    public void close() {
        if (eventLoop.inEventLoop()) {
            connection.close();
            completion.complete(null);
        } else if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(this::close);
        }
    }

    private final class FeedHandler implements Connection.Handler {
        private List<List<Column>> schemas = List.of();
        /** False while the cursor is the one that the application supplied. */
        private boolean isCursorResumable;

        /** The pages of an incomplete timestamp, which a failover discards. */
        private final List<Message.EncodedRows> pendingParts = new ArrayList<>();

        @Override
        public void handleOpen() {
            pendingParts.clear();
            List<Message.ViewFilter> views = request.viewNames().stream()
                    .map(name -> new Message.ViewFilter(name, request.filters().get(name)))
                    .toList();
            connection.send(
                    new Message.Subscribe(views, cursor, request.minInterval().toMillis(), isCursorResumable));
        }

        @Override
        public void handleMessage(Message message) {
            switch (message) {
                case Message.FeedPage page when page.isComplete() -> deliverEvent(mergePendingParts(page));
                case Message.FeedPage page -> pendingParts.addAll(page.parts());
                case Message.FeedStart start -> schemas = start.schemas();
                default -> throw Connection.createUnexpectedMessageError(message);
            }
        }

        private Message.FeedPage mergePendingParts(Message.FeedPage page) {
            if (pendingParts.isEmpty()) {
                return page;
            }
            pendingParts.addAll(page.parts());
            List<Message.EncodedRows> parts = List.copyOf(pendingParts);
            pendingParts.clear();
            return new Message.FeedPage(
                    page.timestamp(), page.isSnapshot(), true, page.isResumable(), parts, page.errors());
        }

        private void deliverEvent(Message.FeedPage page) {
            connection.recordProgress();
            timestampObserver.accept(page.timestamp());
            try {
                listener.handleEvent(new ChangeEvent(request.viewNames(), schemas, page));
                cursor = page.isResumable() ? page.timestamp() : null;
                isCursorResumable = page.isResumable();
            } catch (RuntimeException | Error failure) {
                connection.close();
                completion.completeExceptionally(failure);
            }
        }

        @Override
        public void handleClientClose() {
            completion.complete(null);
        }

        @Override
        public void handleDisconnect(LockstepException cause) {
            if (cause.getCode().isRetryable()) {
                listener.handleReconnect(cause);
            } else {
                completion.completeExceptionally(cause);
            }
        }
    }
}
