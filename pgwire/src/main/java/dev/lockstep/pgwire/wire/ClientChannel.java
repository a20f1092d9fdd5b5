package dev.lockstep.pgwire.wire;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A blocking view of a connection, for its session's thread. Both directions are bounded: the socket is not read while
 * the session lags behind, and {@link #flush} waits while the client does.
 */
public final class ClientChannel {
    private static final int MAX_QUEUED_BYTES = 1 << 20;
    private static final int MESSAGE_OVERHEAD_BYTES = 96;
    private static final int FLUSH_THRESHOLD_BYTES = 1 << 16;
    private static final FrontendMessage TERMINATE = new FrontendMessage('X', new byte[0]);

    /** Unwinds a session whose connection has ended. */
    public static final class ClosedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ClosedException() {
            super("the connection is closed", null, false, false);
        }
    }

    private final Channel channel;
    private final BlockingQueue<FrontendMessage> messages = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final MessageBuffer output = new MessageBuffer();
    private volatile boolean isAuthenticated;

    ClientChannel(Channel channel) {
        this.channel = channel;
        runOnClose(() -> messages.add(TERMINATE));
    }

    /** Returns the next message other than Terminate. */
    public FrontendMessage readMessage() {
        FrontendMessage message = Uninterruptibles.takeUninterruptibly(messages);
        if (message.getType() == TERMINATE.getType()) {
            throw new ClosedException();
        }
        long previousBytes = queuedBytes.getAndAdd(-getCostBytes(message));
        if (previousBytes > MAX_QUEUED_BYTES && previousBytes - getCostBytes(message) <= MAX_QUEUED_BYTES) {
            channel.eventLoop().execute(this::updateAutoRead);
        }
        return message;
    }

    public MessageBuffer getOutput() {
        return output;
    }

    /** Sends the buffered messages, which must be complete. */
    public void flush() {
        if (!channel.isActive()) {
            throw new ClosedException();
        }
        if (output.getBytes().getSize() > 0) {
            ChannelFuture write = channel.writeAndFlush(output.takeBytes());
            if (!channel.isWritable()) {
                CompletableFuture<Boolean> completion = new CompletableFuture<>();
                write.addListener(result -> completion.complete(result.isSuccess()));
                if (!completion.join()) {
                    throw new ClosedException();
                }
            }
        }
    }

    public void flushIfFull() {
        if (output.getBytes().getSize() >= FLUSH_THRESHOLD_BYTES) {
            flush();
        }
    }

    /** Sends the buffered messages and then closes the connection. */
    public void close() {
        if (channel.isOpen()) {
            channel.writeAndFlush(output.takeBytes()).addListener(ChannelFutureListener.CLOSE);
        }
    }

    /** Runs {@code action} on an event loop once the connection has closed. */
    public void runOnClose(Runnable action) {
        channel.closeFuture().addListener(_ -> action.run());
    }

    /** Lifts the limits on time and message size that apply during authentication. */
    public void markAuthenticated() {
        isAuthenticated = true;
    }

    boolean isAuthenticated() {
        return isAuthenticated;
    }

    /** Runs on the event loop. */
    void enqueueMessage(FrontendMessage message) {
        queuedBytes.addAndGet(getCostBytes(message));
        messages.add(message);
        updateAutoRead();
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(queuedBytes.get() <= MAX_QUEUED_BYTES);
    }

    private static long getCostBytes(FrontendMessage message) {
        return (long) message.getBody().length + MESSAGE_OVERHEAD_BYTES;
    }
}
