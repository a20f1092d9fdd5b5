package dev.lockstep.pgwire;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.pgwire.session.SessionRegistry;
import dev.lockstep.pgwire.wire.FrontendDecoder;
import dev.lockstep.query.Backend;
import dev.lockstep.query.feed.FeedService;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;

/**
 * Serves version 3.0 of the PostgreSQL protocol. Event loops only frame messages; each session runs on its own virtual
 * thread, where it may block.
 */
public final class PgwireServer implements AutoCloseable {
    private static final int MAX_EVENT_LOOP_COUNT = 4;
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final EventLoopGroup eventLoops;
    private final Channel listener;

    private PgwireServer(EventLoopGroup eventLoops, Channel listener) {
        this.eventLoops = eventLoops;
        this.listener = listener;
    }

    /** Returns once the server listens. */
    public static PgwireServer start(PgwireOptions options, Backend backend, FeedService feeds) {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
                Math.min(MAX_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors()),
                new DefaultThreadFactory("pgwire", true),
                NioIoHandler.newFactory());
        SessionRegistry sessions = new SessionRegistry(options.maxConnectionCount(), backend, feeds);
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new FrontendDecoder(options.sslContext(), sessions));
                    }
                })
                .bind(options.address())
                .awaitUninterruptibly();
        PgwireServer server = new PgwireServer(eventLoops, binding.channel());
        if (!binding.isSuccess()) {
            server.close();
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE, "cannot listen on address=" + options.address(), binding.cause());
        }
        return server;
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Closes all connections. Their open transactions roll back. */
    @Override
    public void close() {
        eventLoops
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly();
    }
}
