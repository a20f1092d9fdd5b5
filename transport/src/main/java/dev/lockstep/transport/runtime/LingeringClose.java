package dev.lockstep.transport.runtime;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;

/**
 * Closes a client's connection without losing its last response. The kernel resets a socket that is closed with unread
 * input, and a reset discards what the client has not read yet. So the output ends first, and the input is read and
 * discarded until the client closes its side (RFC 9112, section 9.6).
 */
public final class LingeringClose extends ChannelDuplexHandler {
    /** The time for which a client may leave the last response unread. */
    private static final long WRITE_TIMEOUT_SECONDS = 120;

    /** The time for which a client may continue to send after the last response. */
    private static final long LINGER_TIMEOUT_SECONDS = 30;

    /** The connection is closed after this time without input. */
    private static final long IDLE_TIMEOUT_SECONDS = 2;

    private final Channel channel;
    private boolean hasOutputEnded;
    private boolean hasRecentInput;

    private LingeringClose(Channel channel) {
        this.channel = channel;
    }

    /** Closes channel after what has been written. Its handlers get no more input, and cannot write. Thread-safe. */
    public static void closeChannel(Channel channel) {
        if (channel.eventLoop().isShuttingDown()) {
            return;
        }
        channel.eventLoop().execute(() -> {
            ChannelPipeline pipeline = channel.pipeline();
            if (!channel.isActive()) {
                channel.close();
            } else if (pipeline.get(LingeringClose.class) == null) {
                ChannelHandlerContext tls = pipeline.context(SslHandler.class);
                if (tls == null) {
                    pipeline.addFirst(new LingeringClose(channel));
                } else {
                    pipeline.addAfter(tls.name(), null, new LingeringClose(channel));
                }
            }
        });
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel.config().setAutoRead(true);
        Future<?> writeTimeout = scheduleTask(channel::close, WRITE_TIMEOUT_SECONDS);
        context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> {
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            (tls == null ? channel.newSucceededFuture() : tls.closeOutbound()).addListener(_ -> {
                writeTimeout.cancel(false);
                endOutput();
            });
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        hasRecentInput = true;
        ReferenceCountUtil.release(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ReferenceCountUtil.release(message);
        // The failure of a void promise would reach a handler that closes the channel.
        if (!promise.isVoid()) {
            promise.tryFailure(new ClosedChannelException());
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && hasOutputEnded) {
            channel.close();
        }
    }

    private void endOutput() {
        hasOutputEnded = true;
        if (channel.isActive() && channel instanceof DuplexChannel socket && !socket.isInputShutdown()) {
            socket.shutdownOutput();
            Future<?> lingerTimeout = scheduleTask(channel::close, LINGER_TIMEOUT_SECONDS);
            channel.closeFuture().addListener(_ -> lingerTimeout.cancel(false));
            scheduleIdleCheck();
        } else {
            channel.close();
        }
    }

    private void scheduleIdleCheck() {
        hasRecentInput = false;
        channel.config().setAutoRead(true);
        Future<?> _ = scheduleTask(
                () -> {
                    if (hasRecentInput) {
                        scheduleIdleCheck();
                    } else {
                        channel.close();
                    }
                },
                IDLE_TIMEOUT_SECONDS);
    }

    private Future<?> scheduleTask(Runnable task, long delaySeconds) {
        return channel.eventLoop().schedule(task, delaySeconds, TimeUnit.SECONDS);
    }
}
