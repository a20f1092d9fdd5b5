package dev.lockstep.client.connection;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.protocol.FrameEncoder;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.client.protocol.Sockets;
import dev.lockstep.client.protocol.Ticker;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated connection to some gateway, which moves to another when its gateway closes, falls silent or stops
 * publishing timestamps. Confined to one event loop.
 */
public final class Connection {
    /** Above a sequencer election, during which every gateway stalls alike. */
    private static final long STALL_TIMEOUT_MILLIS = 1000;

    /** A handshake that takes longer waits for the network, and no longer counts against the {@link ReconnectQueue}'s limit. */
    private static final long MAX_QUEUE_HOLD_MILLIS = 200;

    /** The protocol that runs on the connection. */
    public interface Handler {
        /** Called after each successful authentication; the gateway knows nothing of earlier connections. */
        void handleOpen();

        /** Handles a message. A {@link LockstepException} disconnects, and is fatal unless it is retryable. */
        void handleMessage(Message message);

        /** Reports a lost connection or failed attempt. Another attempt follows if the cause is retryable. */
        void handleDisconnect(LockstepException cause);

        /** Reports that the client has been closed. No other call follows. */
        void handleClientClose();

        /** Returns how long a responsive gateway may publish no timestamp before the connection tries another. */
        default long getStallTimeoutMillis() {
            return STALL_TIMEOUT_MILLIS;
        }

        /** Returns whether the connection may reconnect after the others, because its user has asked for delayed results. */
        default boolean toleratesDelay() {
            return false;
        }

        /** Returns whether leaving a responsive gateway loses nothing that cannot be repeated. */
        default boolean isRepeatable() {
            return true;
        }
    }

    private final Connector connector;
    private final EventLoop eventLoop;
    private final Handler handler;
    private final FailureDetector detector = new FailureDetector();
    private @Nullable Attempt attempt;
    private boolean isReading = true;
    private boolean isClosed;

    public Connection(Connector connector, EventLoop eventLoop, Handler handler) {
        this.connector = connector;
        this.eventLoop = eventLoop;
        this.handler = handler;
    }

    public static LockstepException createUnexpectedMessageError(Message message) {
        return LockstepException.format(
                ErrorCode.PROTOCOL_VIOLATION,
                "unexpected message of type=%s",
                message.getClass().getSimpleName());
    }

    /** Starts connecting, or throws if the client is closed. Thread-safe. */
    public void start() {
        connector.addConnection(this, () -> eventLoop.execute(() -> open(connector.selectGateway(), () -> {})));
    }

    /** Closes the connection because the client is closed. Thread-safe. */
    void shutDown() {
        eventLoop.execute(() -> {
            close();
            handler.handleClientClose();
        });
    }

    /** Runs {@code handshakeListener} at least once, when the attempt is authenticated or has ended. */
    private void open(InetSocketAddress gateway, Runnable handshakeListener) {
        if (isClosed) {
            handshakeListener.run();
        } else {
            Attempt next = new Attempt(gateway, handshakeListener);
            attempt = next;
            next.connect();
        }
    }

    /** The gateway is selected before any wait, during which the suspicion of the failed one could expire. */
    private void reconnect() {
        InetSocketAddress gateway = connector.selectGateway();
        if (handler.toleratesDelay()) {
            connector.getReconnectQueue(eventLoop).submitHandshake(() -> {
                CompletableFuture<Void> handshake = new CompletableFuture<>();
                open(gateway, () -> handshake.complete(null));
                return handshake.orTimeout(MAX_QUEUE_HOLD_MILLIS, TimeUnit.MILLISECONDS);
            });
        } else {
            open(gateway, () -> {});
        }
    }

    public boolean isOpen() {
        return attempt != null && attempt.authentication == null;
    }

    /** Sends message if the connection is open. Otherwise the handler repeats it in {@link Handler#handleOpen}. */
    public void send(Message message) {
        if (attempt != null && isOpen()) {
            attempt.writeMessage(message);
        }
    }

    /** Notes that the gateway has done useful work. */
    public void recordProgress() {
        detector.recordProgress();
    }

    public void setReading(boolean isReading) {
        this.isReading = isReading;
        if (attempt != null && attempt.channel != null && isOpen()) {
            attempt.channel.config().setAutoRead(isReading);
        }
    }

    public void close() {
        isClosed = true;
        connector.removeConnection(this);
        if (attempt != null) {
            attempt.abandon();
        }
    }

    private void scheduleAttempt() {
        long delayMillis = detector.drawBackoffMillis(connector.getGatewayCount());
        if (!eventLoop.isShuttingDown()) {
            eventLoop.schedule(this::reconnect, delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    /** One socket, from its connect call to its failure. */
    private final class Attempt extends SimpleChannelInboundHandler<Message> {
        private final InetSocketAddress gateway;
        private final Runnable handshakeListener;
        private ScramClient.@Nullable Exchange authentication = connector.startAuthentication();
        private @Nullable Channel channel;
        private boolean isGatewayVerified;

        Attempt(InetSocketAddress gateway, Runnable handshakeListener) {
            this.handshakeListener = handshakeListener;
            this.gateway = gateway;
        }

        void connect() {
            ChannelFuture connected = connector.openChannel(gateway, eventLoop, this);
            channel = connected.channel();
            connected.addListener(result -> {
                if (result.isSuccess()) {
                    writeMessage(requireNonNull(authentication)
                            .createHello(connector.getHistory().getPosition()));
                } else {
                    fail(Sockets.toLockstepException(result.cause()));
                }
            });
            if (attempt == this) {
                Ticker.addListener(connected.channel(), this::checkSilence);
            }
        }

        void writeMessage(Message message) {
            Channel target = requireNonNull(channel);
            target.writeAndFlush(FrameEncoder.encodeFrame(message, target.alloc()), target.voidPromise());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Message message) {
            if (attempt != this) {
                return;
            }
            if (message instanceof Message.Failure failure && failure.requestId() == Message.CONNECTION_REQUEST_ID) {
                fail(failure.toException());
            } else if (message instanceof Message.Heartbeat heartbeat) {
                checkStall(heartbeat.stallMillis());
            } else if (message instanceof Message.Position position && isGatewayVerified) {
                handlePosition(position);
            } else if (authentication == null) {
                handler.handleMessage(message);
            } else {
                authenticate(authentication, message);
            }
        }

        private void authenticate(ScramClient.Exchange exchange, Message message) {
            if (!(message instanceof Message.Authentication step)) {
                throw new LockstepException(ErrorCode.PROTOCOL_VIOLATION, "the gateway skipped authentication");
            }
            String reply = exchange.handleServerMessage(step.scramMessage());
            if (reply != null) {

                writeMessage(new Message.Authentication(reply));
            } else {
                isGatewayVerified = true;
            }
        }

        private void handlePosition(Message.Position position) {
            connector.getHistory().recordPosition(position);
            if (authentication != null) {
                authentication = null;
                handshakeListener.run();
                setReading(isReading);
                handler.handleOpen();
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (attempt == this) {
                detector.recordInput();
            }
        }

        /** A gateway that has just taken over many clients is slow to answer, yet better than the one that they left. */
        private boolean canFailOver() {
            return connector.hasAlternative(gateway) && handler.isRepeatable();
        }

        private void checkSilence() {
            detector.recordTick(isReading || authentication != null);
            if (detector.isSilent(true) && detector.isSilent(canFailOver())) {
                failUnavailable("sent nothing for " + detector.getSilenceMillis() + " ms");
            }
        }

        private void checkStall(long stallMillis) {
            if (stallMillis > detector.scaleByFailures(handler.getStallTimeoutMillis()) && canFailOver()) {
                failUnavailable("published no timestamp for " + stallMillis + " ms");
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            failUnavailable("closed the connection");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(Sockets.toLockstepException(cause));
        }

        private void failUnavailable(String reason) {
            fail(LockstepException.format(
                    ErrorCode.UNAVAILABLE, "gateway %s:%d %s", gateway.getHostString(), gateway.getPort(), reason));
        }

        private void fail(LockstepException cause) {
            if (attempt != this) {
                return;
            }
            abandon();
            if (cause.getCode().isRetryable()) {
                connector.recordFailure(gateway);
                detector.recordFailure();
                scheduleAttempt();
            } else {
                close();
            }
            handler.handleDisconnect(cause);
        }

        void abandon() {
            attempt = null;
            handshakeListener.run();
            requireNonNull(channel).close();
        }
    }
}
