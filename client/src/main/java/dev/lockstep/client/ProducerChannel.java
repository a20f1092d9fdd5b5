package dev.lockstep.client;

import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.connection.Connector;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a producer's segments and keeps them until they are acknowledged. After a failover it sends all of them again
 * with their original sequence numbers, and the cluster discards the repetitions.
 */
final class ProducerChannel implements Connection.Handler {
    private static final long MAX_UNACKNOWLEDGED_BYTES = 32 << 20;

    /** Whole transactions in one segment, or one transaction in several; a future for each transaction. */
    private static final class Submission {
        final List<Message.Append> messages;
        final List<CompletableFuture<Commit>> commits;
        final long sizeBytes;
        int acknowledgedCount;

        Submission(List<Message.Append> messages, List<CompletableFuture<Commit>> commits) {
            this.messages = messages;
            this.commits = commits;
            this.sizeBytes = messages.stream()
                    .mapToLong(message -> message.segment().length)
                    .sum();
        }
    }

    private final String producerId;
    private final LongConsumer timestampObserver;
    private final EventLoop eventLoop;
    private final Connection connection;
    private final Deque<Submission> submissions = new ArrayDeque<>();
    private final List<Message.Append> openChunks = new ArrayList<>();
    private final Object capacityMonitor = new Object();
    /** The sequence number of the oldest submission's first transaction. */
    private long firstSequence;

    private volatile long unacknowledgedBytes;
    private volatile @Nullable LockstepException failure;

    ProducerChannel(Connector connector, String producerId, long firstSequence, LongConsumer timestampObserver) {
        this.producerId = producerId;
        this.firstSequence = firstSequence;
        this.timestampObserver = timestampObserver;
        this.eventLoop = connector.selectEventLoop();
        this.connection = new Connection(connector, eventLoop, this);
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
        eventLoop.execute(() -> appendSegment(new Message.Append(true, segment)));
    }

    void discardChunks() {
        eventLoop.execute(() -> {
            openChunks.clear();
            connection.send(new Message.Rollback());
        });
    }

    void sendSegment(byte[] segment, List<CompletableFuture<Commit>> commits) {
        addUnacknowledgedBytes(segment.length);
        eventLoop.execute(() -> {
            appendSegment(new Message.Append(false, segment));
            Submission submission = new Submission(List.copyOf(openChunks), commits);
            openChunks.clear();
            submissions.add(submission);
            addUnacknowledgedBytes(submission.sizeBytes - segment.length);
            if (failure != null) {
                failSubmissions(failure);
            }
        });
    }

    void close() {
        eventLoop.execute(() -> {
            connection.close();
            failSubmissions(new LockstepException(ErrorCode.OUTCOME_UNKNOWN, "the producer is closed"));
        });
    }

    private void appendSegment(Message.Append message) {
        openChunks.add(message);
        connection.send(message);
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
        for (Submission submission : submissions) {
            submission.acknowledgedCount = 0;
            submission.messages.forEach(connection::send);
        }
        openChunks.forEach(connection::send);
    }

    @Override
    public void handleMessage(Message message) {
        Submission oldest = submissions.peek();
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
            submissions.remove();
            firstSequence += oldest.commits.size();
            addUnacknowledgedBytes(-oldest.sizeBytes);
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
        for (Submission submission; (submission = submissions.poll()) != null; ) {
            submission.commits.forEach(commit -> commit.completeExceptionally(cause));
            addUnacknowledgedBytes(-submission.sizeBytes);
        }
    }
}
