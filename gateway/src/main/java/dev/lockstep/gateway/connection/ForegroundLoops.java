package dev.lockstep.gateway.connection;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.util.AttributeKey;
import java.util.concurrent.CompletableFuture;

/**
 * The event loops of the connections for which latency matters. A connection starts on other loops, where feeds that merge
 * timestamps also stay, so that neither a storm of handshakes nor a burst of merged events delays these.
 */
public final class ForegroundLoops {
    private static final AttributeKey<EventLoopGroup> TARGET = AttributeKey.valueOf("lockstep.foreground");

    private ForegroundLoops() {}

    public static void setTarget(Channel channel, EventLoopGroup eventLoops) {
        channel.attr(TARGET).set(eventLoops);
    }

    /** Moves the channel to its target, if it still has one. Nothing may be written to it until the result completes. */
    public static CompletableFuture<Void> moveChannel(Channel channel) {
        EventLoopGroup target = channel.attr(TARGET).getAndSet(null);
        if (target == null) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        // Either step fails only for a channel that is closed, or that it closes.
        channel.deregister().addListener(_ -> target.register(channel).addListener(_ -> result.complete(null)));
        return result;
    }
}
