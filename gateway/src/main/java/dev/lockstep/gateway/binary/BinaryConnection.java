package dev.lockstep.gateway.binary;

import static java.util.Objects.requireNonNull;

import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.protocol.FrameDecoder;
import dev.lockstep.client.protocol.FrameEncoder;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.client.protocol.Ticker;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.access.Authenticator;
import dev.lockstep.gateway.connection.ChannelTasks;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.ScramVerifier;
import dev.lockstep.query.Login;
import dev.lockstep.query.auth.ScramExchange;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.transport.runtime.LingeringClose;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One connection of the binary protocol: authentication, heartbeats and dispatch. Confined to its event loop. */
final class BinaryConnection extends ChannelDuplexHandler implements ProducerSession.Peer {
    /** The largest frame that a client may send. */
    private static final int MAX_FRAME_BYTES = 16 << 20;

    /** A producer's frame holds a segment, whose own limit the stream checks. */
    private static final int MAX_PRODUCER_FRAME_BYTES = 2 * MAX_FRAME_BYTES + (2 << 20);

    private static final int MAX_UNAUTHENTICATED_FRAME_BYTES = 2048;
    private static final int HEARTBEAT_IDLE_MILLIS = 300;
    private static final int MIN_REPORTED_OUTAGE_MILLIS = 1000;
    private static final int AUTHENTICATION_TIMEOUT_MILLIS = 10_000;

    /** Legal transitions are in declaration order, and from any state to FAILED. */
    private enum State {
        AWAITING_HELLO,
        LOADING_CATALOG,
        AWAITING_PROOF,
        AUTHENTICATED,
        STREAMING,
        FAILED
    }

    final ConnectionContext context;
    final Channel channel;

    /** Empty unless the connection has a feed. */
    List<Integer> feedViewIds = List.of();

    private final FrameDecoder decoder = new FrameDecoder(MAX_UNAUTHENTICATED_FRAME_BYTES);
    private State state = State.AWAITING_HELLO;
    private Login login = new Login("", 0);
    private @Nullable ScramVerifier verifier;
    private @Nullable ScramExchange scram;

    /** Runs after the authentication, so that only a user learns about the cluster's history. */
    private @Nullable Supplier<Message.Position> positionCheck;

    private @Nullable ProducerSession producer;
    private @Nullable RequestSession requests;
    private int idleMillis;
    private int outageReportMillis;
    private int unauthenticatedMillis;

    private BinaryConnection(ConnectionContext context, Channel channel) {
        this.context = context;
        this.channel = channel;
    }

    static void initializeChannel(ConnectionContext context, Channel channel) {
        BinaryConnection connection = new BinaryConnection(context, channel);
        channel.pipeline().addLast(connection.decoder, connection);
        Ticker.addListener(channel, connection::handleTick);
    }

    String getUserName() {
        return login.userName();
    }

    Login getLogin() {
        return login;
    }

    /** Returns the user, or throws unless it is still the one who logged in. */
    CatalogUser getUser() {
        return login.getUser(context.gateway().getCachedCatalog());
    }

    @Override
    public void sendMessage(Message message) {
        channel.writeAndFlush(FrameEncoder.encodeFrame(message, channel.alloc()), channel.voidPromise());
    }

    @Override
    public void fetchCatalog(Consumer<Catalog> continuation) {
        runWhenDone(context.gateway().fetchCatalog(), continuation);
    }

    /** Passes the result of future to continuation on the event loop. Any failure ends the connection. */
    <T> void runWhenDone(CompletableFuture<T> future, Consumer<T> continuation) {
        future.thenAcceptAsync(
                        result -> {
                            if (state != State.FAILED) {
                                continuation.accept(result);
                            }
                        },
                        channel.eventLoop())
                .exceptionallyAsync(
                        failure -> {
                            failConnection(ConnectionContext.describeFailure(failure));
                            return null;
                        },
                        channel.eventLoop());
    }

    void failConnection(LockstepException failure) {
        sendLastMessage(Message.Failure.of(Message.CONNECTION_REQUEST_ID, failure));
    }

    @Override
    public void endConnection(Message lastMessage) {
        ChannelTasks.tryExecute(channel, () -> sendLastMessage(lastMessage));
    }

    private void sendLastMessage(Message message) {
        if (state != State.FAILED) {
            state = State.FAILED;
            sendMessage(message);
            updateReading();
            LingeringClose.closeChannel(channel);
        }
    }

    /** Also pauses the input of a client that does not read its replies. */
    @Override
    public void updateReading() {
        if (channel.eventLoop().inEventLoop()) {
            channel.config()
                    .setAutoRead(state == State.FAILED
                            || (channel.isWritable() && (producer == null || producer.isReadyForInput())));
        } else {
            ChannelTasks.tryExecute(channel, this::updateReading);
        }
    }

    @Override
    public void write(ChannelHandlerContext handlerContext, Object message, ChannelPromise promise) {
        idleMillis = 0;
        handlerContext.write(message, promise);
    }

    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object received) {
        Message message = (Message) received;
        switch (state) {
            case AWAITING_HELLO, LOADING_CATALOG, AWAITING_PROOF -> authenticate(message);
            case AUTHENTICATED, STREAMING -> dispatchMessage(message);
            case FAILED -> {}
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
        if (producer != null || requests != null) {
            updateReading();
        }
        handlerContext.fireChannelWritabilityChanged();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
        Throwable root = cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
        if (root instanceof IOException) {
            channel.close();
        } else if (root instanceof LockstepException malformed && malformed.getCode() == ErrorCode.DATA_CORRUPTED) {
            failConnection(new LockstepException(ErrorCode.PROTOCOL_VIOLATION, malformed.getMessage()));
        } else {
            failConnection(ConnectionContext.describeFailure(root));
        }
    }

    private void authenticate(Message message) {
        if (state == State.AWAITING_HELLO && message instanceof Message.Hello hello) {

            state = State.LOADING_CATALOG;
            runWhenDone(context.gateway().fetchConfirmedSnapshot(), strict -> {
                positionCheck = () ->
                        ClientPositions.checkPosition(context.gateway().getHistory(), strict.timestamp(), hello.seen());
                sendChallenge(strict.catalog(), hello);
            });
        } else if (state == State.AWAITING_PROOF && message instanceof Message.Authentication proof) {
            String serverFinal = requireNonNull(scram).createServerFinal(proof.scramMessage());
            if (!Objects.equals(
                    verifier, Authenticator.findVerifier(context.gateway().getCachedCatalog(), getUserName()))) {
                throw LockstepException.format(
                        ErrorCode.UNAVAILABLE,
                        "user \"%s\" was changed during the login; connect again",
                        getUserName());
            }
            sendMessage(new Message.Authentication(serverFinal));
            sendMessage(requireNonNull(positionCheck).get());
            positionCheck = null;
            scram = null;
            state = State.AUTHENTICATED;
            decoder.setMaxFrameBytes(MAX_FRAME_BYTES);
            reserveFramesFor(getUserName());
        } else {
            throw new LockstepException(ErrorCode.AUTHENTICATION_FAILED, "the connection must authenticate first");
        }
    }

    private void reserveFramesFor(String holderName) {
        QueryMemory.Reservation frameBuffer = ConnectionContext.openReservation(holderName);
        decoder.setPartialFrameListener(frameBuffer::resize);
        channel.closeFuture().addListener(_ -> frameBuffer.close());
    }

    private void sendChallenge(Catalog catalog, Message.Hello hello) {
        if (catalog.getVersion() == 0) {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "the cluster is starting");
        }
        login = new Login(hello.userName(), catalog.getVersion());
        verifier = Authenticator.findVerifier(catalog, hello.userName());
        scram = new ScramExchange(hello.userName(), verifier);
        sendMessage(new Message.Authentication(scram.createServerFirst(hello.scramMessage())));
        state = State.AWAITING_PROOF;
    }

    private void dispatchMessage(Message message) {
        if (producer != null) {
            producer.handleMessage(message);
        } else if (state == State.STREAMING) {
            throw Connection.createUnexpectedMessageError(message);
        } else if (context.gateway().getCachedCatalog().hasNewerUser(getUserName(), login.catalogVersion())) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE, "user \"%s\" was recreated; connect again", getUserName());
        } else if (message instanceof Message.OpenProducer open) {
            // A share of its own keeps the same user's queries from refusing a producer.
            reserveFramesFor(getUserName() + " (producer)");
            decoder.setMaxFrameBytes(MAX_PRODUCER_FRAME_BYTES);
            state = State.STREAMING;
            consolidateFlushes();
            ProducerSession session = new ProducerSession(context.gateway(), login, open, this);
            producer = session;
            channel.closeFuture().addListener(_ -> session.close());
        } else if (message instanceof Message.Subscribe subscribe) {
            state = State.STREAMING;
            runWhenDone(
                    context.gateway().fetchConfirmedSnapshot(),
                    strict -> BinaryFeedSink.subscribe(this, strict, subscribe));
        } else {
            if (requests == null) {
                consolidateFlushes();
                requests = new RequestSession(this);
            }
            requests.handleRequest(message);
        }
    }

    /** Replies come in bursts, one for each timestamp, and a burst then takes one system call. */
    private void consolidateFlushes() {
        channel.pipeline()
                .addBefore(
                        channel.pipeline().context(decoder).name(),
                        null,
                        new FlushConsolidationHandler(
                                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
    }

    private void handleTick() {
        idleMillis += Ticker.TICK_MILLIS;
        long outageMillis = context.gateway().getOutageMillis(feedViewIds);
        // A busy connection learns of an outage too, since its replies may all be errors.
        outageReportMillis = outageMillis > MIN_REPORTED_OUTAGE_MILLIS ? outageReportMillis + Ticker.TICK_MILLIS : 0;
        if (Math.max(idleMillis, outageReportMillis) > HEARTBEAT_IDLE_MILLIS
                && state != State.AWAITING_HELLO
                && state != State.FAILED
                && channel.isWritable()) {
            outageReportMillis = 0;
            sendMessage(new Message.Heartbeat(outageMillis));
        }
        // The feed's sink holds its events meanwhile, so the client should resume on another gateway.
        if (state == State.STREAMING
                && producer == null
                && context.gateway().getSequencerOutageMillis() > CatalogCache.MAX_AGE_MILLIS) {
            failConnection(new LockstepException(
                    ErrorCode.UNAVAILABLE, "the gateway does not reach the sequencers, so its grants may be outdated"));
        }
        // The quorum read of LOADING_CATALOG has its own timeout.
        if ((state == State.AWAITING_HELLO || state == State.AWAITING_PROOF)
                && (unauthenticatedMillis += Ticker.TICK_MILLIS) > AUTHENTICATION_TIMEOUT_MILLIS) {
            channel.close();
        }
    }
}
