package dev.lockstep.gateway.server;

import com.google.common.annotations.VisibleForTesting;
import dev.lockstep.client.protocol.Sockets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.RequestTickets;
import dev.lockstep.gateway.binary.BinaryService;
import dev.lockstep.gateway.connection.ConnectionContext;
import dev.lockstep.gateway.connection.PortProtocol;
import dev.lockstep.gateway.http.HttpService;
import dev.lockstep.gateway.http.MetricsSource;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves a {@link Gateway} on its HTTP port and on the Java client's binary port. */
public final class GatewayServer implements AutoCloseable {
    /** The connections above the limit that get an error instead of a bare close. */
    private static final int MAX_REFUSED_CONNECTION_COUNT = 256;
    /** Holds a reconnection storm, so that no connection waits a second for a SYN retransmission. */
    private static final int ACCEPT_BACKLOG = 8192;

    private final GatewayOptions options;
    private final EventLoopGroup eventLoops;
    private final int httpPort;
    private final int clientPort;

    private GatewayServer(
            Gateway gateway, GatewayOptions options, MetricsSource metricsSource, RequestTickets tickets) {
        this.options = options;
        this.eventLoops = Sockets.createEventLoops("gateway-io", options.ioThreadCount());
        ConnectionContext context = new ConnectionContext(gateway);
        try {
            clientPort = bindPort(options.clientAddress(), new BinaryService(context));
            httpPort = bindPort(
                    options.httpAddress(), new HttpService(context, options.allowedOrigins(), metricsSource, tickets));
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    /** Binds both ports. */
    public static GatewayServer start(
            Gateway gateway, GatewayOptions options, MetricsSource metricsSource, RequestTickets tickets) {
        return new GatewayServer(gateway, options, metricsSource, tickets);
    }

    public int getHttpPort() {
        return httpPort;
    }

    public int getClientPort() {
        return clientPort;
    }

    @VisibleForTesting
    public EventLoopGroup getEventLoops() {
        return eventLoops;
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private int bindPort(InetSocketAddress address, PortProtocol protocol) {
        AtomicInteger connectionCount = new AtomicInteger();
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoops)
                .channel(Sockets.getServerChannelClass())
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptChannel(channel, connectionCount, protocol);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE,
                    "cannot listen on address=%s: %s"
                            .formatted(address, bound.cause().getMessage()),
                    bound.cause());
        }
        return ((InetSocketAddress) bound.channel().localAddress()).getPort();
    }

    private void acceptChannel(Channel channel, AtomicInteger connectionCount, PortProtocol protocol) {
        channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
        int count = connectionCount.incrementAndGet();
        if (options.sslContext() != null) {
            channel.pipeline().addLast(options.sslContext().newHandler(channel.alloc()));
        }
        if (count <= options.maxConnectionCount()) {
            protocol.serveChannel(channel);
        } else if (count - options.maxConnectionCount() <= MAX_REFUSED_CONNECTION_COUNT) {
            protocol.refuseChannel(
                    channel,
                    LockstepException.format(
                            ErrorCode.OVERLOADED,
                            "the port has reached its limit of %d connections",
                            options.maxConnectionCount()));
        } else {
            channel.close();
        }
    }
}
