package dev.lockstep.transport.runtime;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Network;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The outgoing queue of one peer and lane. It writes to the first connection that either side has opened, and dials
 * when it has messages but no connection. Messages queued during one turn of the event loop share a system call.
 */
final class PeerLink {
    private static final Duration REDIAL_DELAY = Duration.ofMillis(50);
    private static final int MAX_BUFFER_BYTES = 256 << 10;

    private final SocketNetwork network;
    private final Address address;
    private final Lane lane;
    private final Queue<byte[]> messages = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
    private final List<PeerConnection> connections = new ArrayList<>();
    private boolean isDialing;

    /** How much of the first message's payload is written, or -1 if not even its length prefix is. */
    private int writtenBytes = -1;

    PeerLink(SocketNetwork network, Address address, Lane lane) {
        this.network = network;
        this.address = address;
        this.lane = lane;
    }

    Address getAddress() {
        return address;
    }

    Lane getLane() {
        return lane;
    }

    long getQueuedBytes() {
        return queuedBytes.get();
    }

    /** Returns false if the queue is full. Thread-safe. */
    boolean offerMessage(byte[] message) {
        if (queuedBytes.get() >= Network.MAX_QUEUED_BYTES) {
            return false;
        }
        queuedBytes.addAndGet(Integer.BYTES + (long) message.length);
        messages.add(message);
        scheduleFlush();
        return true;
    }

    void scheduleFlush() {
        if (isFlushScheduled.compareAndSet(false, true)) {
            network.getScheduler().execute(this::flushMessages);
        }
    }

    /** Also closes the connections to the peer's earlier process, which a power loss leaves half open. */
    void addConnection(PeerConnection connection) {
        for (PeerConnection earlier : List.copyOf(connections)) {
            if (earlier.getPeerProcessId() != connection.getPeerProcessId()) {
                removeConnection(earlier);
                earlier.getChannel().close();
            }
        }
        connections.add(connection);
        isDialing = false;
        scheduleFlush();
    }

    /** Returns whether the node at {@code peerAddress} may receive this link's messages. */
    boolean acceptsPeer(Address peerAddress) {
        return peerAddress.equals(address) || network.isAlias(address);
    }

    void closeMisdirectedConnections() {
        List.copyOf(connections).stream()
                .filter(connection -> !acceptsPeer(connection.getPeerAddress()))
                .forEach(connection -> connection.getChannel().close());
    }

    void removeConnection(PeerConnection connection) {
        if (connections.indexOf(connection) == 0) {
            writtenBytes = -1;
        }
        connections.remove(connection);
        scheduleFlush();
    }

    /** Drops the queued messages, which would be stale by the time that the peer is back. */
    void failDial() {
        if (connections.isEmpty()) {
            while (!messages.isEmpty()) {
                removeFirstMessage();
            }
        }
        network.getScheduler().schedule(REDIAL_DELAY, () -> {
            isDialing = false;
            scheduleFlush();
        });
    }

    private void flushMessages() {
        isFlushScheduled.set(false);
        if (!connections.isEmpty()) {
            Channel channel = connections.getFirst().getChannel();
            while (!messages.isEmpty() && channel.isWritable()) {
                ByteBuf buffer = channel.alloc().ioBuffer((int) Math.min(queuedBytes.get(), MAX_BUFFER_BYTES));
                fillBuffer(buffer);
                channel.write(buffer, channel.voidPromise());
            }
            channel.flush();
        } else if (!isDialing && !messages.isEmpty()) {
            isDialing = true;
            network.dialPeer(this);
        }
    }

    private void fillBuffer(ByteBuf buffer) {
        for (byte[] message = messages.peek();
                message != null && buffer.isWritable(Integer.BYTES);
                message = messages.peek()) {
            if (writtenBytes < 0) {
                buffer.writeInt(message.length);
                writtenBytes = 0;
            }
            int count = Math.min(buffer.writableBytes(), message.length - writtenBytes);
            buffer.writeBytes(message, writtenBytes, count);
            writtenBytes += count;
            if (writtenBytes == message.length) {
                removeFirstMessage();
            }
        }
    }

    private void removeFirstMessage() {
        queuedBytes.addAndGet(-Integer.BYTES - (long) messages.remove().length);
        writtenBytes = -1;
    }
}
