package dev.lockstep.pgwire.wire;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.core.AbortedException;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.transport.runtime.LingeringClose;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A blocking view of a connection, for its session's thread. Both directions are bounded: the socket is not read while
 * the session lags behind, and {@link #flush} waits while the client does.
 */
public final class ClientChannel {
    private static final int MAX_QUEUED_BYTES = 1 << 20;
    private static final int MESSAGE_OVERHEAD_BYTES = 96;

    private static final int CONNECTION_BYTES = 16 << 10;

    /** A message is copied from the socket's buffer, and again when it is decoded. */
    private static final int COPIES_PER_MESSAGE = 3;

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
    private final CompletableFuture<Void> end = new CompletableFuture<>();
    private volatile boolean isAuthenticated;

    // Guarded by this.
    private QueryMemory.@Nullable Reservation reservation;
    private long incomingBytes;
    private long currentMessageBytes;
    private long reservedBytes;

    ClientChannel(Channel channel) {
        this.channel = channel;
        channel.closeFuture().addListener(_ -> end.complete(null));
        runOnClose(() -> messages.add(TERMINATE));
    }

    /** Returns the next message other than Terminate. */
    public FrontendMessage readMessage() {
        releaseCurrentMessage();
        FrontendMessage message = Uninterruptibles.takeUninterruptibly(messages);
        if (message.getType() == TERMINATE.getType()) {
            throw new ClosedException();
        }
        long previousBytes = queuedBytes.getAndAdd(-getCostBytes(message));
        if (previousBytes > MAX_QUEUED_BYTES && previousBytes - getCostBytes(message) <= MAX_QUEUED_BYTES) {
            channel.eventLoop().execute(this::updateAutoRead);
        }
        currentMessageBytes = message.getSizeBytes();
        return message;
    }

    public MessageBuffer getOutput() {
        return output;
    }

    /** Sends the buffered messages, which must be complete and have all their tags. */
    public void flush() {
        CommandTag lastTag = output.findLastDeferredTag();
        checkState(lastTag == null || lastTag.findText() != null, "the outcome of a write is open");
        if (end.isDone()) {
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
        if (output.isFull()) {
            flush();
        }
    }

    /** Sends the buffered messages and then closes the connection. */
    public void close() {
        releaseReservation();
        if (channel.isOpen()) {
            channel.writeAndFlush(output.takeBytes()).addListener(_ -> LingeringClose.closeChannel(channel));
        }
    }

    /** Runs {@code action} once the connection has closed or failed. It must not block. */
    public void runOnClose(Runnable action) {
        end.thenRun(action);
    }

    /** Ends the session after a fatal error, while the socket may stay open for its unread input. */
    void markFailed() {
        end.complete(null);
    }

    /** Lifts the limits on time and message size that apply during authentication. */
    public void markAuthenticated() {
        isAuthenticated = true;
    }

    /** Counts the connection and its input in {@code newReservation}, until {@link #close}. */
    public synchronized void setReservation(QueryMemory.Reservation newReservation) {
        reservation = newReservation;
        setReservedBytes(reservedBytes);
    }

    /** Reserves memory for the message that is arriving, or throws a {@link LockstepException}. */
    synchronized void reserveIncomingBytes(long sizeBytes) {
        setReservedBytes(reservedBytes - incomingBytes + sizeBytes);
        incomingBytes = sizeBytes;
    }

    private synchronized void releaseCurrentMessage() {
        setReservedBytes(reservedBytes - currentMessageBytes);
        currentMessageBytes = 0;
    }

    private synchronized void releaseReservation() {
        if (reservation != null) {
            reservation.close();
            reservation = null;
        }
    }

    /** Small messages leave the size unchanged, and so take no shared lock. */
    private void setReservedBytes(long sizeBytes) {
        try {
            if (reservation != null) {
                reservation.resize(Math.max(CONNECTION_BYTES, COPIES_PER_MESSAGE * sizeBytes));
            }
            reservedBytes = sizeBytes;
        } catch (AbortedException refusal) {
            throw refusal.getReason();
        }
    }

    boolean isAuthenticated() {
        return isAuthenticated;
    }

    /** Runs on the event loop. */
    synchronized void enqueueMessage(FrontendMessage message) {
        incomingBytes = 0;
        queuedBytes.addAndGet(getCostBytes(message));
        messages.add(message);
        updateAutoRead();
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(queuedBytes.get() <= MAX_QUEUED_BYTES);
    }

    private static long getCostBytes(FrontendMessage message) {
        return (long) message.getSizeBytes() + MESSAGE_OVERHEAD_BYTES;
    }
}
