package dev.lockstep.client;

import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.connection.Connector;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a producer's segments and keeps them until they are acknowledged. After a failover it sends all of them again
 * with their original sequence numbers, and the cluster discards the repetitions.
 */
final class ProducerChannel implements Connection.Handler {
    private static final long MAX_UNACKNOWLEDGED_BYTES = 32 << 20;

    /** A producer stays through a stall of the whole cluster, since every failover repeats work. */
    private static final long STALL_TIMEOUT_MILLIS = 5000;

    private final String producerId;
    private final LongConsumer timestampObserver;
    private final EventLoop eventLoop;
    private final Connection connection;
    private final SendWindow window;
    private final Object capacityMonitor = new Object();
    /** The sequence number of the oldest submission's first transaction. */
    private long firstSequence;

    private long lastSendNanos = System.nanoTime();
    private boolean isSendScheduled;

    private volatile long unacknowledgedBytes;
    private volatile @Nullable LockstepException failure;

    ProducerChannel(Connector connector, String producerId, long firstSequence, LongConsumer timestampObserver) {
        this.producerId = producerId;
        this.firstSequence = firstSequence;
        this.timestampObserver = timestampObserver;
        this.eventLoop = connector.selectEventLoop();
        this.connection = new Connection(connector, eventLoop, this);
        this.window = new SendWindow(connection::send);
        eventLoop.execute(connection::open);
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    boolean isIdle() {
        return unacknowledgedBytes == 0;
    }

    /** Blocks while too much is unacknowledged, and throws the failure that has ended the producer, if any. */
    void awaitCapacity() {
        if (unacknowledgedBytes > MAX_UNACKNOWLEDGED_BYTES) {
            awaitAcknowledgments();
        }
        LockstepException cause = failure;
        if (cause != null) {
            throw new LockstepException(
                    cause.getCode(), "producer=%s has ended: %s".formatted(producerId, cause.getMessage()), cause);
        }
    }

    private void awaitAcknowledgments() {
        try {
            synchronized (capacityMonitor) {
                while (unacknowledgedBytes > MAX_UNACKNOWLEDGED_BYTES && failure == null) {
                    capacityMonitor.wait();
                }
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new LockstepException(
                    ErrorCode.QUERY_CANCELED, "interrupted while waiting for acknowledgments", interrupt);
        }
    }

    /** Sends a chunk of a transaction that a later segment completes. */
    void sendChunk(byte[] segment) {
        eventLoop.execute(() -> {
            window.addChunk(segment, List.of());
            sendWaiting();
        });
    }

    void discardChunks() {
        eventLoop.execute(window::discardOpenSubmission);
    }

    void sendSegment(byte[] segment, List<CompletableFuture<Commit>> commits) {
        addUnacknowledgedBytes(segment.length);
        eventLoop.execute(() -> {
            addUnacknowledgedBytes(window.addChunk(segment, commits).sizeBytes - segment.length);
            sendWaiting();
        });
    }

    void close() {
        eventLoop.execute(() -> {
            connection.close();
            failSubmissions(new LockstepException(ErrorCode.OUTCOME_UNKNOWN, "the producer is closed"));
        });
    }

    private void sendWaiting() {
        if (failure != null) {
            failSubmissions(failure);
        } else if (connection.isOpen() && window.hasWaitingSubmission()) {
            long delayNanos = lastSendNanos + window.getSpacingNanos() - System.nanoTime();
            if (delayNanos <= 0) {
                lastSendNanos = System.nanoTime();
                window.sendWaiting();
            } else if (!isSendScheduled) {
                isSendScheduled = true;
                eventLoop.schedule(this::sendAfterSpacing, delayNanos, TimeUnit.NANOSECONDS);
            }
        }
    }

    private void sendAfterSpacing() {
        isSendScheduled = false;
        sendWaiting();
    }

    private void addUnacknowledgedBytes(long byteCount) {
        synchronized (capacityMonitor) {
            unacknowledgedBytes += byteCount;
            capacityMonitor.notifyAll();
        }
    }

    @Override
    public void handleOpen() {
        connection.send(new Message.OpenProducer(producerId, firstSequence));
        window.rewind();
        window.sendWaiting();
    }

    @Override
    public long getStallTimeoutMillis() {
        return STALL_TIMEOUT_MILLIS;
    }

    @Override
    public void handleMessage(Message message) {
        SendWindow.Submission oldest = window.findOldestInFlight();
        if (oldest == null || !(message instanceof Message.Acknowledgment acknowledgment)) {
            throw Connection.createUnexpectedMessageError(message);
        }
        connection.recordProgress();
        timestampObserver.accept(acknowledgment.timestamp());
        for (int offset = 0; offset < acknowledgment.transactionCount(); offset++) {
            int index = oldest.acknowledgedCount++;
            oldest.commits
                    .get(index)
                    .complete(new Commit(
                            firstSequence + index, acknowledgment.timestamp(), acknowledgment.firstIndex() + offset));
        }
        if (oldest.acknowledgedCount == oldest.commits.size()) {
            window.removeOldestInFlight();
            firstSequence += oldest.commits.size();
            addUnacknowledgedBytes(-oldest.sizeBytes);
            sendWaiting();
        }
    }

    @Override
    public void handleDisconnect(LockstepException cause) {
        if (!cause.getCode().isRetryable()) {
            failSubmissions(cause);
        } else if (eventLoop.isShuttingDown()) {
            failSubmissions(new LockstepException(ErrorCode.OUTCOME_UNKNOWN, "the client is closed"));
        }
    }

    private void failSubmissions(LockstepException cause) {
        failure = cause;
        for (SendWindow.Submission submission : window.removeAll()) {
            submission.commits.forEach(commit -> commit.completeExceptionally(cause));
            addUnacknowledgedBytes(submission.commits.isEmpty() ? 0 : -submission.sizeBytes);
        }
    }
}
