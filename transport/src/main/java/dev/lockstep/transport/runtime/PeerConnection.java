package dev.lockstep.transport.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Network;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One TCP connection to a peer: first the {@link Handshake}, then messages in both directions. */
final class PeerConnection extends SimpleChannelInboundHandler<byte[]> {
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(15);

    private final SocketNetwork network;
    private final Channel channel;
    private final FrameReader frameReader = new FrameReader(Handshake.MAX_FRAME_BYTES);
    private final Handshake handshake;
    private final Cancellable handshakeTimer;
    private @Nullable PeerLink link;
    private Handshake.@Nullable Hello peer;

    /** {@code dialingLink} is null for an accepted connection. */
    PeerConnection(SocketNetwork network, Channel channel, @Nullable PeerLink dialingLink) {
        this.network = network;
        this.channel = channel;
        this.link = dialingLink;
        this.handshake = new Handshake(network.getIdentity(), this::writeHandshakeFrame);
        this.handshakeTimer = network.getScheduler().schedule(HANDSHAKE_TIMEOUT, channel::close);
    }

    void installHandlers() {
        channel.pipeline().addLast(frameReader, this);
        channel.closeFuture().addListener(_ -> handleClose());
    }

    Channel getChannel() {
        return channel;
    }

    Address getPeerAddress() {
        return requireNonNull(peer).address();
    }

    long getPeerProcessId() {
        return requireNonNull(peer).processId();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (link != null) {
            handshake.startDialing(link.getLane());
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, byte[] frame) {
        if (peer != null) {
            network.deliverMessage(requireNonNull(link).getAddress(), frame);
            return;
        }
        Handshake.Hello hello = handshake.receiveFrame(frame);
        if (hello != null) {
            // A host name may still resolve to an IP address that another node has received.
            checkArgument(
                    link == null || link.acceptsPeer(hello.address()),
                    "the node there has address=%s",
                    hello.address());
            peer = hello;
            handshakeTimer.cancel();
            network.finishHandshake(channel);
            frameReader.setMaxFrameBytes(Network.MAX_MESSAGE_BYTES);
            link = link != null ? link : network.getLink(peer.address(), peer.lane());
            link.addConnection(this);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (link != null && channel.isWritable()) {
            link.scheduleFlush();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (channel.isOpen() && (peer == null || !(cause instanceof IOException))) {
            network.reportProblem(channel.remoteAddress(), cause.toString());
        }
        channel.close();
    }

    private void writeHandshakeFrame(byte[] frame) {
        channel.writeAndFlush(channel.alloc().buffer().writeInt(frame.length).writeBytes(frame));
    }

    private void handleClose() {
        handshakeTimer.cancel();
        network.finishHandshake(channel);
        if (link != null && peer != null) {
            link.removeConnection(this);
        } else if (link != null) {
            link.failDial();
        }
    }
}
