package dev.lockstep.client.protocol;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One repeating timer for all the connections of an event loop. Connections count ticks instead of reading a clock,
 * so a pause of their own process never looks like the silence of a peer.
 */
public final class Ticker {
    public static final int TICK_MILLIS = 50;

    private static final ThreadLocal<List<Listener>> LISTENERS = new ThreadLocal<>();

    private record Listener(Channel channel, Runnable action) {
        /** Runs the action, and returns whether the channel is still on this event loop. */
        boolean handleTick() {
            if (!channel.isOpen()) {
                return false;
            }
            EventLoop eventLoop = channel.eventLoop();
            if (eventLoop.inEventLoop()) {
                action.run();
                return true;
            }
            if (!eventLoop.isShuttingDown()) {
                eventLoop.execute(() -> addListener(channel, action));
            }
            return false;
        }
    }

    private Ticker() {}

    /** Runs action on the channel's current event loop at every tick, until it closes. Call it on that loop. */
    public static void addListener(Channel channel, Runnable action) {
        if (LISTENERS.get() == null) {
            LISTENERS.set(new ArrayList<>());
            channel.eventLoop()
                    .scheduleWithFixedDelay(Ticker::runListeners, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
        LISTENERS.get().add(new Listener(channel, action));
    }

    private static void runListeners() {
        LISTENERS.get().removeIf(listener -> !listener.handleTick());
    }
}
