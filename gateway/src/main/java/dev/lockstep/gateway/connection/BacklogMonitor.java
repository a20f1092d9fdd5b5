package dev.lockstep.gateway.connection;

import static java.util.Objects.requireNonNull;

import dev.lockstep.gateway.FenceAnnouncer;
import dev.lockstep.gateway.Gateway;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * The handler of a listening channel that gives each connection a timestamp from before its handshake. A connection waits in the
 * kernel's backlog for as long as the gateway is paused, so a timestamp only counts once a later poll has found the backlog empty.
 * The same holds for an announced fence, which no timestamp may follow yet. The state is confined to the listening channel's event loop.
 */
public final class BacklogMonitor extends ChannelInboundHandlerAdapter {
    /**
     * What was committed before a connection was opened.
     *
     * @param fenceTimestamps the newest announced fence of each producer, unless it is below {@code timestamp}
     */
    public record OpenPosition(long timestamp, Map<String, Long> fenceTimestamps) {}

    private record Announcement(FenceAnnouncer.Fence fence, CompletableFuture<Void> confirmation) {}

    private static final AttributeKey<OpenPosition> OPEN_POSITION =
            AttributeKey.valueOf(BacklogMonitor.class, "openPosition");

    /** Bounds the fences of a gateway that gets no timestamps. */
    private static final int MAX_FENCE_COUNT = 1_024;

    /** Bounds the lag while the sequencers issue timestamps that are not published. */
    private static final long SAMPLE_INTERVAL_MILLIS = 100;

    private final Gateway gateway;
    private final FenceAnnouncer fences;
    private final Queue<Announcement> announcements = new ArrayDeque<>();
    private OpenPosition confirmed;
    private long offeredTimestamp;
    private long acceptAttemptCount;
    private boolean isPolling;

    /** Call it before the port is bound. */
    public BacklogMonitor(Gateway gateway, FenceAnnouncer fences) {
        this.gateway = gateway;
        this.fences = fences;
        this.confirmed = new OpenPosition(gateway.getSeenTimestamp(), Map.of());
    }

    public static OpenPosition getOpenPosition(Channel channel) {
        return requireNonNull(channel.attr(OPEN_POSITION).get(), "the listening channel has no BacklogMonitor");
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Channel listener = context.channel();
        LongConsumer publicationListener =
                timestamp -> ChannelTasks.tryExecute(listener, () -> offerTimestamp(listener, timestamp));
        Function<FenceAnnouncer.Fence, CompletableFuture<Void>> fenceListener = fence -> offerFence(listener, fence);
        fences.addListener(fenceListener);
        gateway.addPublicationListener(publicationListener);
        Future<?> sampling = listener.eventLoop()
                .scheduleWithFixedDelay(
                        () -> offerTimestamp(listener, gateway.getSeenTimestamp()),
                        0,
                        SAMPLE_INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS);
        listener.closeFuture().addListener(_ -> {
            gateway.removePublicationListener(publicationListener);
            fences.removeListener(fenceListener);
            sampling.cancel(false);
        });
        context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        acceptAttemptCount++;
        ((Channel) accepted).attr(OPEN_POSITION).set(confirmed);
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

    private CompletableFuture<Void> offerFence(Channel listener, FenceAnnouncer.Fence fence) {
        CompletableFuture<Void> confirmation = new CompletableFuture<>();
        ChannelTasks.tryExecute(listener, () -> {
            if (announcements.size() + confirmed.fenceTimestamps.size() < MAX_FENCE_COUNT) {
                announcements.add(new Announcement(fence, confirmation));
                pollBacklog(listener);
            } else {
                confirmation.complete(null);
            }
        });
        return confirmation;
    }

    private void confirmPosition(long timestamp, int announcementCount) {
        List<Announcement> polled =
                Stream.generate(announcements::remove).limit(announcementCount).toList();
        Map<String, Long> fenceTimestamps = new HashMap<>(confirmed.fenceTimestamps);
        polled.forEach(announced ->
                fenceTimestamps.merge(announced.fence.producerId(), announced.fence.timestamp(), Math::max));
        fenceTimestamps.values().removeIf(fenceTimestamp -> fenceTimestamp < timestamp);
        confirmed = new OpenPosition(timestamp, Map.copyOf(fenceTimestamps));
        polled.forEach(announced -> announced.confirmation.complete(null));
    }

    private void pollBacklog(Channel listener) {
        // Netty turns autoRead off for a second after a failed accept, and does not poll the channel meanwhile.
        if (isPolling
                || (offeredTimestamp <= confirmed.timestamp && announcements.isEmpty())
                || !listener.config().isAutoRead()) {
            return;
        }
        isPolling = true;
        long timestamp = Math.max(offeredTimestamp, confirmed.timestamp);
        int announcementCount = announcements.size();
        long previousAttemptCount = acceptAttemptCount;
        // Unlike execute, schedule defers the task to the event loop's next iteration, which begins with a poll.
        listener.eventLoop()
                .schedule(
                        () -> {
                            isPolling = false;
                            if (acceptAttemptCount == previousAttemptCount) {
                                confirmPosition(timestamp, announcementCount);
                            }
                            pollBacklog(listener);
                        },
                        0,
                        TimeUnit.NANOSECONDS);
    }
}
