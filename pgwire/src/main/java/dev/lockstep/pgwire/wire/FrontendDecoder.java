package dev.lockstep.pgwire.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.runtime.LingeringClose;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frames a client's messages, and handles the requests that precede the startup message: TLS and cancellation. */
public final class FrontendDecoder extends ByteToMessageDecoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(FrontendDecoder.class);
    private static final int MAX_MESSAGE_BYTES = 64 << 20;
    private static final int MAX_UNAUTHENTICATED_MESSAGE_BYTES = 10_000;
    private static final int AUTHENTICATION_TIMEOUT_SECONDS = 60;

    /** As in PostgreSQL. libpq may read no more of a record, and its asynchronous API then waits on the socket for the rest. */
    private static final int MAX_TLS_RECORD_BYTES = 8 << 10;

    private static final int CANCEL_REQUEST = 80_877_102;
    private static final int SSL_REQUEST = 80_877_103;
    private static final int GSS_ENCRYPTION_REQUEST = 80_877_104;

    private final @Nullable SslContext sslContext;
    private final SessionAcceptor acceptor;
    private final Set<Integer> answeredRequests = new HashSet<>();
    private @Nullable ClientChannel client;
    private boolean isClosing;

    /** The rest of a message for which there was no memory. */
    private long discardedBytes;

    public FrontendDecoder(@Nullable SslContext sslContext, SessionAcceptor acceptor) {
        this.sslContext = sslContext;
        this.acceptor = acceptor;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        Future<?> timeout = context.executor()
                .schedule(() -> closeIfUnauthenticated(context), AUTHENTICATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        context.channel().closeFuture().addListener(_ -> timeout.cancel(false));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedOutput) {
        try {
            for (FrontendMessage message; !isClosing && (message = readMessage(input)) != null; ) {
                if (client != null) {
                    client.enqueueMessage(message);
                } else {
                    handleInitialMessage(context, message, input.isReadable());
                }
            }
        } catch (LockstepException failure) {
            isClosing = true;
            MessageBuffer output = new MessageBuffer();
            output.writeError("FATAL", failure);
            context.writeAndFlush(output.takeBytes()).addListener(_ -> LingeringClose.closeChannel(context.channel()));
            if (client != null) {
                client.markFailed();
            }
        }
        if (isClosing) {
            input.skipBytes(input.readableBytes());
        }
    }

    /** The superclass would request more input here, which defeats {@link ClientChannel}'s backpressure. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        discardSomeReadBytes();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("closing the connection from {}", context.channel().remoteAddress(), cause);
        context.close();
    }

    private @Nullable FrontendMessage readMessage(ByteBuf input) {
        int skippedBytes = (int) Math.min(discardedBytes, input.readableBytes());
        input.skipBytes(skippedBytes);
        discardedBytes -= skippedBytes;
        int typeBytes = client == null ? 0 : 1;
        if (input.readableBytes() < typeBytes + Integer.BYTES) {
            return null;
        }
        long bodyBytes = input.getUnsignedInt(input.readerIndex() + typeBytes) - Integer.BYTES;
        int limit = isAuthenticated() ? MAX_MESSAGE_BYTES : MAX_UNAUTHENTICATED_MESSAGE_BYTES;
        if (bodyBytes < 0 || bodyBytes > limit) {
            throw FrontendMessage.createViolation(
                    "message length=%d is outside the limit of %d bytes".formatted(bodyBytes, limit));
        }
        try {
            if (client != null) {
                client.reserveIncomingBytes(bodyBytes);
            }
        } catch (LockstepException refusal) {
            discardedBytes = Integer.BYTES + bodyBytes;
            return FrontendMessage.createRefused((char) input.readUnsignedByte(), refusal);
        }
        if (input.readableBytes() < typeBytes + Integer.BYTES + bodyBytes) {
            return null;
        }
        char type = client == null ? FrontendMessage.STARTUP : (char) input.readUnsignedByte();
        byte[] body = new byte[(int) bodyBytes];
        input.skipBytes(Integer.BYTES).readBytes(body);
        return new FrontendMessage(type, body);
    }

    private void handleInitialMessage(ChannelHandlerContext context, FrontendMessage message, boolean hasMoreInput) {
        int code = message.readInt();
        switch (code) {
            case CANCEL_REQUEST -> {
                acceptor.cancelStatement(message.readInt(), message.readInt());
                isClosing = true;
                context.close();
            }
            case SSL_REQUEST, GSS_ENCRYPTION_REQUEST -> {
                // Bytes that arrive with the request are clear text, and must not pass as encrypted.
                if (hasMoreInput || !answeredRequests.add(code)) {
                    throw FrontendMessage.createViolation("unexpected data during encryption negotiation");
                }
                answerEncryptionRequest(context, code == SSL_REQUEST ? sslContext : null);
            }
            default -> startSession(context, new FrontendMessage(FrontendMessage.STARTUP, message.getBody()));
        }
    }

    private static void answerEncryptionRequest(ChannelHandlerContext context, @Nullable SslContext offeredContext) {
        context.writeAndFlush(Unpooled.copiedBuffer(offeredContext == null ? "N" : "S", US_ASCII));
        if (offeredContext != null) {
            SslHandler handler = offeredContext.newHandler(context.alloc());
            handler.setWrapDataSize(MAX_TLS_RECORD_BYTES);
            context.pipeline().addFirst(handler);
        }
    }

    private void startSession(ChannelHandlerContext context, FrontendMessage startup) {
        if (sslContext != null && !answeredRequests.contains(SSL_REQUEST)) {
            throw new LockstepException(
                    ErrorCode.AUTHENTICATION_FAILED, "this server requires TLS; connect with sslmode=require");
        }
        client = new ClientChannel(context.channel());
        client.enqueueMessage(startup);
        acceptor.startSession(client);
    }

    private void closeIfUnauthenticated(ChannelHandlerContext context) {
        if (!isAuthenticated()) {
            context.close();
        }
    }

    private boolean isAuthenticated() {
        return client != null && client.isAuthenticated();
    }
}
