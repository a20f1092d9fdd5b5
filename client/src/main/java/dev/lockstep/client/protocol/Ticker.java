package dev.lockstep.client.protocol;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One repeating timer for all the connections of an event loop. Connections count ticks instead of reading a clock,
 * so a pause of their own process never looks like the silence of a peer.
 */
public final class Ticker {
    public static final int TICK_MILLIS = 50;

    private static final ThreadLocal<Set<Runnable>> LISTENERS = new ThreadLocal<>();

    private Ticker() {}

    /** Runs task at every tick until channel closes, whose pipeline gets its exceptions. Call it on the channel's event loop. */
    public static void addListener(Channel channel, Runnable task) {
        // An exception would cancel the timer of all connections.
        Runnable listener = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error failure) {
                channel.pipeline().fireExceptionCaught(failure);
            }
        };
        Set<Runnable> listeners = getListeners(channel.eventLoop());
        listeners.add(listener);
        // Removal is a task of its own, because a listener may close its channel during the iteration.
        channel.closeFuture().addListener(_ -> channel.eventLoop().execute(() -> listeners.remove(listener)));
    }

    private static Set<Runnable> getListeners(EventLoop eventLoop) {
        if (LISTENERS.get() == null) {
            Set<Runnable> listeners = new LinkedHashSet<>();
            LISTENERS.set(listeners);
            eventLoop.scheduleWithFixedDelay(
                    () -> listeners.forEach(Runnable::run), TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
        return LISTENERS.get();
    }
}
