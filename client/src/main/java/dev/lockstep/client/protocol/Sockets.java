package dev.lockstep.client.protocol;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLHandshakeException;

/** Selects Netty's epoll transport where it is available, and NIO elsewhere. */
public final class Sockets {
    private Sockets() {}

    public static EventLoopGroup createEventLoops(String threadName, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName, true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    public static Class<? extends Channel> getChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerChannel> getServerChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    /** Converts an exception from a channel's pipeline. One that has no error code is a retryable network failure. */
    public static LockstepException toLockstepException(Throwable cause) {
        if (cause instanceof DecoderException && cause.getCause() != null) {
            return toLockstepException(cause.getCause());
        }
        if (cause instanceof SSLHandshakeException && cause.getCause() instanceof CertificateException) {
            return new LockstepException(
                    ErrorCode.AUTHENTICATION_FAILED,
                    "the gateway's certificate is not trusted: "
                            + cause.getCause().getMessage(),
                    cause);
        }
        return cause instanceof LockstepException failure
                ? failure
                : new LockstepException(ErrorCode.UNAVAILABLE, "connection failed: " + cause, cause);
    }
}
