package dev.lockstep.gateway.http;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.RequestTickets;
import dev.lockstep.gateway.connection.BlockingWriter;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.connection.PortProtocol;
import dev.lockstep.transport.runtime.LingeringClose;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;

/** The HTTP port. Netty decodes the protocol, and each connection's requests run in order on one virtual thread. */
public final class HttpService implements PortProtocol {
    private static final int MAX_REQUEST_LINE_BYTES = 64 << 10;
    private static final int MAX_HEADER_BYTES = 32 << 10;
    private static final int MAX_CHUNK_BYTES = 64 << 10;
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(1);

    private final HttpRouter router;

    public HttpService(
            ConnectionContext context,
            List<String> allowedOrigins,
            MetricsSource metricsSource,
            RequestTickets tickets) {

        this.router = new HttpRouter(context, allowedOrigins, metricsSource, tickets);
    }

    @Override
    public void serveChannel(Channel channel) {
        HttpInbox inbox = initializePipeline(channel);
        Thread.startVirtualThread(() -> serveConnection(channel, inbox));
    }

    @Override
    public void refuseChannel(Channel channel, LockstepException refusal) {
        HttpInbox inbox = initializePipeline(channel);
        Thread.startVirtualThread(() -> {
            if (inbox.takeItem(REFUSAL_TIMEOUT) instanceof HttpInbox.Head(HttpRequest request)) {
                HttpExchange exchange = new HttpExchange(channel, request, inbox, new LongAccumulator(Math::max, 0));
                exchange.setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
                HttpRouter.sendFailure(exchange, request.uri().split("\\?", 2)[0], refusal);
            }
            inbox.discardInput();
            LingeringClose.closeChannel(channel);
        });
    }

    private static HttpInbox initializePipeline(Channel channel) {
        HttpInbox inbox = new HttpInbox(channel);
        // A client may end its input and still await the response.
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES);
        // The inbox bounds the pipelined requests by back-pressure, whereas the codec would close the connection.
        channel.pipeline().addLast(new HttpServerCodec(limits, Integer.MAX_VALUE), inbox);
        return inbox;
    }

    private void serveConnection(Channel channel, HttpInbox inbox) {
        LongAccumulator seenTimestamp = new LongAccumulator(Math::max, 0);
        try {
            boolean isOpen = true;
            while (isOpen && inbox.takeItem(IDLE_TIMEOUT) instanceof HttpInbox.Head(HttpRequest request)) {
                isOpen = serveRequest(new HttpExchange(channel, request, inbox, seenTimestamp));
            }
        } finally {
            inbox.discardInput();
            LingeringClose.closeChannel(channel);
        }
    }

    /** Returns whether the connection can take another request. */
    private boolean serveRequest(HttpExchange exchange) {
        if (exchange.request.decoderResult().isFailure()) {
            Throwable cause = exchange.request.decoderResult().cause();
            ErrorCode code =
                    cause instanceof TooLongFrameException ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.INVALID_REQUEST;
            exchange.setHeader(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
            exchange.sendFailure(new LockstepException(code, "malformed HTTP request: " + cause.getMessage()));
            return false;
        }
        try {
            long maxDiscardedBytes = router.routeRequest(exchange);
            boolean isBodyWithheld = HttpUtil.is100ContinueExpected(exchange.request) && !exchange.body.isStarted();
            // Many clients read the response only after their whole upload, which a close would reset.
            boolean isBodyRead =
                    !isBodyWithheld && exchange.channel.isActive() && exchange.body.discardRemaining(maxDiscardedBytes);
            if (isBodyRead && !exchange.channel.isWritable()) {
                BlockingWriter.writeAndWait(exchange.channel, Unpooled.EMPTY_BUFFER);
            }
            return isBodyRead && exchange.isKeepAlive();
        } catch (IOException | LockstepException _) {
            return false;
        }
    }
}
