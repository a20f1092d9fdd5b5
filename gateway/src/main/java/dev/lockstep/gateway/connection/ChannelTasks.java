package dev.lockstep.gateway.connection;

import io.netty.channel.Channel;
import java.util.concurrent.RejectedExecutionException;

/** Passes tasks to a channel's event loop from threads on which an exception would halt the node. */
public final class ChannelTasks {
    private ChannelTasks() {}

    /** Returns false instead of running task if the server has shut down, which closes the channel. */
    public static boolean tryExecute(Channel channel, Runnable task) {
        try {
            channel.eventLoop().execute(task);
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }
}
