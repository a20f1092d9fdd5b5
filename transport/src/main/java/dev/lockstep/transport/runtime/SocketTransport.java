package dev.lockstep.transport.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;

/** Selects Netty's epoll transport where it is available, and NIO elsewhere. */
public final class SocketTransport {
    private SocketTransport() {}

    public static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static Class<? extends ServerChannel> getServerChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    public static Class<? extends Channel> getChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /** Probes a connection that has been idle for {@code interval}, which also keeps tunnels and firewalls open for it. */
    static void enableKeepAlive(Channel channel, Duration interval) {
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (Epoll.isAvailable()) {
            channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, Math.toIntExact(interval.toSeconds()));
        }
    }

    /** Closes {@code channel} when sent data stays unacknowledged, instead of after 15 minutes of TCP retransmissions. */
    static void setAcknowledgmentTimeout(Channel channel, Duration timeout) {
        if (Epoll.isAvailable()) {
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, Math.toIntExact(timeout.toMillis()));
        }
    }
}
