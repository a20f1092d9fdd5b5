package dev.lockstep.gateway.connection;

import static java.util.Objects.requireNonNull;

import dev.lockstep.gateway.Gateway;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * The handler of a listening channel that gives each connection a timestamp from before its handshake. A connection waits in the
 * kernel's backlog for as long as the gateway is paused, so a timestamp only counts once a later poll has found the backlog empty.
 * The state is confined to the listening channel's event loop.
 */
public final class BacklogMonitor extends ChannelInboundHandlerAdapter {
    private static final AttributeKey<Long> OPEN_TIMESTAMP =
            AttributeKey.valueOf(BacklogMonitor.class, "openTimestamp");

    /** Bounds the lag while the sequencers issue timestamps that are not published. */
    private static final long SAMPLE_INTERVAL_MILLIS = 100;

    private final Gateway gateway;
    private long confirmedTimestamp;
    private long offeredTimestamp;
    private long acceptAttemptCount;
    private boolean isPolling;

    /** Call it before the port is bound. */
    public BacklogMonitor(Gateway gateway) {
        this.gateway = gateway;
        this.confirmedTimestamp = gateway.getSeenTimestamp();
    }

    /** Returns a timestamp that was committed before the accepted channel was opened. */
    public static long getOpenTimestamp(Channel channel) {
        return requireNonNull(channel.attr(OPEN_TIMESTAMP).get(), "the listening channel has no BacklogMonitor");
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Channel listener = context.channel();
        LongConsumer publicationListener = timestamp -> {
            try {
                listener.eventLoop().execute(() -> offerTimestamp(listener, timestamp));
            } catch (RejectedExecutionException _) {
                // The server is closing, and accepts no more connections.
            }
        };
        gateway.addPublicationListener(publicationListener);
        Future<?> sampling = listener.eventLoop()
                .scheduleWithFixedDelay(
                        () -> offerTimestamp(listener, gateway.getSeenTimestamp()),
                        0,
                        SAMPLE_INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS);
        listener.closeFuture().addListener(_ -> {
            gateway.removePublicationListener(publicationListener);
            sampling.cancel(false);
        });
        context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        acceptAttemptCount++;
        ((Channel) accepted).attr(OPEN_TIMESTAMP).set(confirmedTimestamp);
        context.fireChannelRead(accepted);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        acceptAttemptCount++;
        context.fireExceptionCaught(cause);
    }

    private void offerTimestamp(Channel listener, long timestamp) {
        offeredTimestamp = Math.max(offeredTimestamp, timestamp);
        pollBacklog(listener);
    }

    private void pollBacklog(Channel listener) {
        // Netty turns autoRead off for a second after a failed accept, and does not poll the channel meanwhile.
        if (isPolling
                || offeredTimestamp <= confirmedTimestamp
                || !listener.config().isAutoRead()) {
            return;
        }
        isPolling = true;
        long timestamp = offeredTimestamp;
        long previousAttemptCount = acceptAttemptCount;
        // Unlike execute, schedule defers the task to the event loop's next iteration, which begins with a poll.
        listener.eventLoop()
                .schedule(
                        () -> {
                            isPolling = false;
                            if (acceptAttemptCount == previousAttemptCount) {
                                confirmedTimestamp = timestamp;
                            }
                            pollBacklog(listener);
                        },
                        0,
                        TimeUnit.NANOSECONDS);
    }
}
