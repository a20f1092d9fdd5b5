package dev.lockstep.transport.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Network;
import dev.lockstep.transport.Scheduler;
import dev.lockstep.transport.tls.ClusterCertificates;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Network} over TCP, with one authenticated connection for each peer and lane, and optionally mutual TLS. */
final class SocketNetwork implements Network {
    private static final Logger LOGGER = LoggerFactory.getLogger(SocketNetwork.class);
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final Duration ACKNOWLEDGMENT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(20);
    private static final int MAX_UNAUTHENTICATED_COUNT = 2_048;
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(256 << 10, 512 << 10);

    private record LinkKey(Address address, Lane lane) {}

    private final EventLoop loop;
    private final EventLoopScheduler scheduler;
    private final boolean isLoopbackOnly;
    private final @Nullable SslContext serverTls;
    private final @Nullable SslContext clientTls;
    private final Handshake.Identity identity;
    private final Map<LinkKey, PeerLink> links = new ConcurrentHashMap<>();
    private final Set<Channel> unauthenticatedChannels = new LinkedHashSet<>();
    private final Counter sentBytes;
    private final Counter sentMessages;
    private final Counter droppedMessages;
    private volatile Receiver receiver = (_, _) -> {};
    private volatile Set<Address> aliases = Set.of();
    private long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;

    SocketNetwork(NodeOptions options, EventLoop loop, EventLoopScheduler scheduler, MeterRegistry metrics)
            throws IOException {
        ClusterCertificates certificates = options.certificates();
        this.loop = loop;
        this.scheduler = scheduler;
        this.isLoopbackOnly = certificates == null && !options.allowPlaintext();
        this.serverTls = certificates == null ? null : certificates.createPeerServerContext();
        this.clientTls = certificates == null ? null : certificates.createPeerClientContext();
        this.sentBytes = metrics.counter("lockstep.network.sent.bytes");
        this.sentMessages = metrics.counter("lockstep.network.sent.messages");
        this.droppedMessages = metrics.counter("lockstep.network.dropped.messages");
        Channel listener = bindListener(
                resolveAddress(new Address(options.bindHost(), options.address().port())));
        Address address =
                new Address(options.address().host(), ((InetSocketAddress) listener.localAddress()).getPort());
        this.identity = Handshake.Identity.create(address, options.secret());
        scheduler.execute(() -> listener.config().setAutoRead(true));
    }

    @Override
    public Address getLocalAddress() {
        return identity.address();
    }

    @Override
    public void setReceiver(Receiver newReceiver) {
        receiver = newReceiver;
    }

    @Override
    public void sendMessage(Address destination, Lane lane, byte[] message) {
        checkArgument(
                message.length <= MAX_MESSAGE_BYTES,
                "sizeBytes=%s exceeds limit=%s",
                message.length,
                MAX_MESSAGE_BYTES);
        if (destination.equals(getLocalAddress())) {
            scheduler.execute(() -> deliverMessage(destination, message));
        } else if (getLink(destination, lane).offerMessage(message)) {
            sentMessages.increment();
            sentBytes.increment(message.length);
        } else {
            droppedMessages.increment();
        }
    }

    @Override
    public long getQueuedBytes(Address destination, Lane lane) {
        PeerLink link = links.get(new LinkKey(destination, lane));
        return link == null ? 0 : link.getQueuedBytes();
    }

    @Override
    public void setAliases(Set<Address> newAliases) {
        if (!newAliases.equals(aliases)) {
            aliases = Set.copyOf(newAliases);
            scheduler.execute(() -> links.values().forEach(PeerLink::closeMisdirectedConnections));
        }
    }

    boolean isAlias(Address address) {
        return aliases.contains(address);
    }

    Handshake.Identity getIdentity() {
        return identity;
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    PeerLink getLink(Address address, Lane lane) {
        return links.computeIfAbsent(new LinkKey(address, lane), key -> new PeerLink(this, key.address(), key.lane()));
    }

    void deliverMessage(Address source, byte[] message) {
        scheduler.runGuarded(() -> receiver.receiveMessage(source, message));
    }

    void finishHandshake(Channel channel) {
        unauthenticatedChannels.remove(channel);
    }

    /** Logs why a connection failed, but not more often than every few seconds. */
    void reportProblem(Object peer, String problem) {
        if (System.nanoTime() - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
            lastWarningNanos = System.nanoTime();
            LOGGER.warn("The connection with peer={} failed: {}", peer, problem);
        }
    }

    /** Resolves the host off the event loop, and again for each dial, since a replaced machine may keep its name. */
    void dialPeer(PeerLink link) {
        Thread.startVirtualThread(() -> {
            try {
                InetSocketAddress target = resolveAddress(link.getAddress());
                scheduler.execute(() -> connectPeer(link, target));
            } catch (IOException failure) {
                scheduler.execute(() -> {
                    reportProblem(link.getAddress(), failure.toString());
                    link.failDial();
                });
            }
        });
    }

    private InetSocketAddress resolveAddress(Address address) throws IOException {
        InetAddress host = InetAddress.getAllByName(address.host())[0];
        if (isLoopbackOnly && !host.isLoopbackAddress()) {
            throw new IOException("host=%s is beyond loopback, which requires the cluster's TLS certificates"
                    .formatted(address.host()));
        }
        return new InetSocketAddress(host, address.port());
    }

    /** The listener accepts nothing until its auto-read is enabled, after the local address is known. */
    private Channel bindListener(InetSocketAddress address) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(loop)
                .channel(SocketTransport.getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(createInitializer(null))
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on address=%s: %s"
                            .formatted(address, binding.cause().getMessage()),
                    binding.cause());
        }
        return binding.channel();
    }

    private void connectPeer(PeerLink link, InetSocketAddress target) {
        ChannelFuture connection = new Bootstrap()
                .group(loop)
                .channel(SocketTransport.getChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(createInitializer(link))
                .connect(target);
        if (connection.isDone() && !connection.channel().isRegistered()) {
            link.failDial();
        }
    }

    private ChannelInitializer<Channel> createInitializer(@Nullable PeerLink dialingLink) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                configureChannel(channel, dialingLink == null ? serverTls : clientTls);
                new PeerConnection(SocketNetwork.this, channel, dialingLink).installHandlers();
                unauthenticatedChannels.add(channel);
                if (unauthenticatedChannels.size() > MAX_UNAUTHENTICATED_COUNT) {
                    unauthenticatedChannels.iterator().next().close();
                }
            }
        };
    }

    private static void configureChannel(Channel channel, @Nullable SslContext tls) {
        channel.config()
                .setWriteBufferWaterMark(WATER_MARK)
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, 256 << 10).maxMessagesPerRead(4));
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        SocketTransport.enableKeepAlive(channel, KEEP_ALIVE_INTERVAL);
        SocketTransport.setAcknowledgmentTimeout(channel, ACKNOWLEDGMENT_TIMEOUT);
        if (tls != null) {
            SslHandler handler = tls.newHandler(channel.alloc());
            handler.setCloseNotifyFlushTimeoutMillis(100);
            channel.pipeline().addLast(handler);
        }
    }
}
