package dev.lockstep.client.connection;

import dev.lockstep.client.protocol.FrameDecoder;
import dev.lockstep.client.protocol.Sockets;
import dev.lockstep.client.session.SeenHistory;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Opens sockets for all the connections of a client, and steers them away from gateways that have just failed. */
public final class Connector implements AutoCloseable {
    private static final long SUSPICION_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MAX_FRAME_BYTES = 256 << 20;
    private static final long CLOSE_TIMEOUT_SECONDS = 10;

    private final List<InetSocketAddress> gateways;
    private final ScramClient scramClient;
    private final @Nullable SslContext sslContext;
    private final EventLoopGroup eventLoops;
    private final AtomicInteger nextGatewayIndex =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());
    private final Map<InetSocketAddress, Long> failureNanosByGateway = new ConcurrentHashMap<>();
    private final Map<EventLoop, ReconnectQueue> reconnectQueues = new ConcurrentHashMap<>();
    private final Set<Connection> connections = new HashSet<>();
    private final SeenHistory history = new SeenHistory();
    private boolean isClosed;

    public Connector(
            List<InetSocketAddress> gateways,
            String userName,
            String password,
            @Nullable SslContext sslContext,
            int threadCount) {
        this.gateways = gateways;
        this.scramClient = new ScramClient(userName, password);
        this.sslContext = sslContext;
        this.eventLoops = Sockets.createEventLoops("lockstep-client", threadCount);
    }

    public EventLoop selectEventLoop() {
        return eventLoops.next();
    }

    public SeenHistory getHistory() {
        return history;
    }

    /** Throws on an event loop, where an operation that waits for a reply may be what prevents it. */
    public void checkMayBlock(String operation) {
        if (isInEventLoop()) {
            throw new IllegalStateException(
                    operation + " waits for a gateway, but listeners and callbacks must not block");
        }
    }

    private boolean isInEventLoop() {
        return StreamSupport.stream(eventLoops.spliterator(), false).anyMatch(EventExecutor::inEventLoop);
    }

    ReconnectQueue getReconnectQueue(EventLoop eventLoop) {
        return reconnectQueues.computeIfAbsent(eventLoop, ReconnectQueue::new);
    }

    int getGatewayCount() {
        return gateways.size();
    }

    ScramClient.Exchange startAuthentication() {
        return scramClient.new Exchange();
    }

    /** Returns the next gateway in rotation without a recent failure, or else the one that failed longest ago. */
    InetSocketAddress selectGateway() {
        int startIndex = Math.floorMod(nextGatewayIndex.getAndIncrement(), gateways.size());
        long nowNanos = System.nanoTime();
        InetSocketAddress best = gateways.get(startIndex);
        long bestAgeNanos = -1;
        for (int offset = 0; offset < gateways.size(); offset++) {
            InetSocketAddress gateway = gateways.get((startIndex + offset) % gateways.size());
            long ageNanos = getFailureAgeNanos(gateway, nowNanos);
            if (ageNanos > bestAgeNanos) {
                best = gateway;
                bestAgeNanos = ageNanos;
            }
        }
        return best;
    }

    /** Returns whether a gateway other than {@code current} has no recent failure. */
    boolean hasAlternative(InetSocketAddress current) {
        long nowNanos = System.nanoTime();
        for (InetSocketAddress gateway : gateways) {
            if (!gateway.equals(current) && getFailureAgeNanos(gateway, nowNanos) == SUSPICION_NANOS) {
                return true;
            }
        }
        return false;
    }

    /** Returns the time since the gateway's last failure, up to {@link #SUSPICION_NANOS}. */
    private long getFailureAgeNanos(InetSocketAddress gateway, long nowNanos) {
        Long failureNanos = failureNanosByGateway.get(gateway);
        return failureNanos == null ? SUSPICION_NANOS : Math.min(SUSPICION_NANOS, nowNanos - failureNanos);
    }

    void recordFailure(InetSocketAddress gateway) {
        failureNanosByGateway.put(gateway, System.nanoTime());
    }

    ChannelFuture openChannel(InetSocketAddress gateway, EventLoop eventLoop, ChannelHandler handler) {
        return new Bootstrap()
                .group(eventLoop)
                .channel(Sockets.getChannelClass())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (sslContext != null) {
                            channel.pipeline()
                                    .addLast(sslContext.newHandler(
                                            channel.alloc(), gateway.getHostString(), gateway.getPort()));
                        }
                        channel.pipeline().addLast(new FrameDecoder(MAX_FRAME_BYTES), handler);
                    }
                })
                .connect(gateway);
    }

    /** Runs action, which may queue tasks on the event loops, or throws if the client is closed. */
    public synchronized void runIfOpen(Runnable action) {
        if (isClosed) {
            throw new LockstepException(ErrorCode.UNAVAILABLE, "the client is closed");
        }
        action.run();
    }

    synchronized void addConnection(Connection connection, Runnable opener) {
        runIfOpen(opener);
        connections.add(connection);
    }

    synchronized void removeConnection(Connection connection) {
        connections.remove(connection);
    }

    /** Closes all connections and, unless it is called by a callback, waits until their futures are complete. */
    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            connections.forEach(Connection::shutDown);
            connections.clear();
        }
        var termination = eventLoops.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (!isInEventLoop()) {
            termination.awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }
}
