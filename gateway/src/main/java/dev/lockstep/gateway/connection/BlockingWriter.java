package dev.lockstep.gateway.connection;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.concurrent.TimeUnit;

/** Lets a virtual thread write to a channel at the pace of the peer. */
public final class BlockingWriter {
    private static final long WRITE_TIMEOUT_SECONDS = 60;

    private BlockingWriter() {}

    /** Writes message and waits until the socket has taken it. Throws UNAVAILABLE if the peer is gone or stuck. */
    public static void writeAndWait(Channel channel, Object message) {
        ChannelFuture written = channel.writeAndFlush(message);
        if (!written.awaitUninterruptibly(WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS) || !written.isSuccess()) {
            channel.close();
            throw new LockstepException(ErrorCode.UNAVAILABLE, "the client has stopped reading", written.cause());
        }
    }
}
