package dev.lockstep.client;

import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.connection.Connector;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.client.session.FeedProtocol;
import dev.lockstep.client.session.SeenHistory;
import dev.lockstep.core.LockstepException;
import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A running feed, which fails over between gateways and resumes from its cursor by itself. Thread-safe. */
public final class Subscription implements AutoCloseable {
    private final FeedProtocol protocol;
    private final SubscriptionListener listener;
    private final boolean mergesTimestamps;
    private final SeenHistory history;
    private final EventLoop eventLoop;
    private final Connection connection;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    private Subscription(Connector connector, SubscriptionRequest request, SubscriptionListener listener) {
        this.protocol = new FeedProtocol(request, this::deliverEvent);
        this.listener = listener;
        this.mergesTimestamps = request.minInterval().isPositive();
        this.history = connector.getHistory();

        this.eventLoop = connector.selectEventLoop();
        this.connection = new Connection(connector, eventLoop, new FeedHandler());
    }

    static Subscription start(Connector connector, SubscriptionRequest request, SubscriptionListener listener) {
        Subscription subscription = new Subscription(connector, request, listener);
        subscription.connection.start();
        return subscription;
    }

    /**
     * Returns the cursor of the last event that the listener handled. It is null before the snapshot, and while a
     * view has been in error ever since the snapshot; a failover then delivers a new snapshot.
     */
    public @Nullable String getCursor() {
        return Objects.toString(protocol.getCursor(), null);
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

    private boolean deliverEvent(ChangeEvent event) {
        connection.recordProgress();
        return callListener(() -> listener.handleEvent(event));
    }

    /** Returns false if call throws, which ends the feed. */
    private boolean callListener(Runnable call) {
        try {
            call.run();
            return true;
        } catch (RuntimeException | Error failure) {
            connection.close();
            completion.completeExceptionally(failure);
            return false;
        }
    }

    private final class FeedHandler implements Connection.Handler {
        @Override
        public void handleOpen() {
            connection.send(protocol.handleOpen());
        }

        @Override
        public void handleMessage(Message message) {
            if (message instanceof Message.FeedPage page && page.isComplete()) {
                history.recordCursor(page.cursor());
            }
            protocol.handleMessage(message);
        }

        @Override
        public boolean toleratesDelay() {
            return mergesTimestamps;
        }

        @Override
        public void handleClientClose() {
            completion.complete(null);
        }

        @Override
        public void handleDisconnect(LockstepException cause) {
            if (cause.getCode().isRetryable()) {
                callListener(() -> listener.handleReconnect(cause));
            } else {
                completion.completeExceptionally(protocol.describeEnd(cause));
            }
        }
    }
}
