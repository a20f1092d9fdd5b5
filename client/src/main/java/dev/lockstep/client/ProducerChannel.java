package dev.lockstep.client;

import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.connection.Connector;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.client.session.ProducerProtocol;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ProducerProtocol} on an event loop and a connection, and blocks its callers while it keeps too much. */
final class ProducerChannel implements Connection.Handler, ProducerProtocol.Listener {
    private static final long MAX_UNACKNOWLEDGED_BYTES = 32 << 20;

    /** A producer stays through a stall of the whole cluster, since every failover repeats work. */
    private static final long STALL_TIMEOUT_MILLIS = 5000;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Connector connector;
    private final String producerId;
    private final EventLoop eventLoop;
    private final Connection connection;
    private final ProducerProtocol protocol;
    private final Object capacityMonitor = new Object();
    private final CompletableFuture<LockstepException> end = new CompletableFuture<>();
    private final CompletableFuture<Void> epochOpening = new CompletableFuture<>();
    private long lastSendNanos = System.nanoTime();
    private boolean isSendScheduled;

    /** The size of the unfinished transaction's chunks. Guarded by the producer's lock. */
    private long openChunkBytes;

    private volatile long unacknowledgedBytes;

    ProducerChannel(Connector connector, String producerId, @Nullable Long replayFirstSequence) {
        this.connector = connector;
        this.producerId = producerId;
        this.eventLoop = connector.selectEventLoop();
        this.protocol = new ProducerProtocol(producerId, replayFirstSequence, RANDOM, this);
        this.connection = new Connection(connector, eventLoop, this);
        connection.start();
    }

    boolean isIdle() {
        return unacknowledgedBytes == 0;
    }

    /** Blocks until the epoch is open. Throws if the producer ends before that, as it does after timeout. */
    void awaitEpoch(Duration timeout) {
        boolean isOpen = LockstepClient.awaitResult(epochOpening
                .thenApply(_ -> true)
                .completeOnTimeout(false, TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS));
        if (!isOpen) {
            close();
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "no gateway opened an epoch of producer=%s within requestTimeout=%s",
                    producerId,
                    timeout);
        }
    }

    /** Returns a future of the failure that ends the producer. */
    CompletableFuture<LockstepException> getEnd() {
        return end;
    }

    /** Blocks while too much is unacknowledged, and throws the failure that has ended the producer, if any. */
    void awaitCapacity() {
        if (unacknowledgedBytes > MAX_UNACKNOWLEDGED_BYTES && !end.isDone()) {
            awaitAcknowledgments();
        }
        if (end.isDone()) {
            LockstepException cause = end.join();
            throw new LockstepException(
                    cause.getCode(), "producer=%s has ended: %s".formatted(producerId, cause.getMessage()), cause);
        }
    }

    void checkMayBlock(String operation) {
        connector.checkMayBlock(operation);
    }

    private void awaitAcknowledgments() {
        checkMayBlock("a producer with 32 MiB of unacknowledged transactions");
        try {
            synchronized (capacityMonitor) {
                while (unacknowledgedBytes > MAX_UNACKNOWLEDGED_BYTES && !end.isDone()) {
                    capacityMonitor.wait();
                }
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            throw new LockstepException(
                    ErrorCode.QUERY_CANCELED, "interrupted while waiting for acknowledgments", interrupt);
        }
    }

    void declareTable(TableDefinition table) {
        scheduleTask(() -> protocol.declareTable(table), 0);
    }

    void declareColumn(int tableId, int columnIndex) {
        scheduleTask(() -> protocol.declareColumn(tableId, columnIndex), 0);
    }

    /** Sends a chunk of a transaction that a later segment completes. */
    void sendChunk(byte[] chunk) {
        openChunkBytes += chunk.length;
        queueSegment(chunk, List.of());
    }

    void discardChunks() {
        openChunkBytes = 0;
        scheduleTask(protocol::discardChunks, 0);
    }

    void sendSegment(byte[] segment, List<CompletableFuture<Commit>> commits) {
        releaseBytes(-openChunkBytes - segment.length);
        openChunkBytes = 0;
        queueSegment(segment, commits);
    }

    void close() {
        scheduleTask(
                () -> protocol.abort(new LockstepException(ErrorCode.OUTCOME_UNKNOWN, "the producer is closed")), 0);
    }

    /** Runs task on the event loop after delayMicros. Returns false instead if the client is closed. */
    boolean scheduleTask(Runnable task, long delayMicros) {
        try {
            if (delayMicros == 0) {
                eventLoop.execute(task);
            } else {
                eventLoop.schedule(task, delayMicros, TimeUnit.MICROSECONDS);
            }
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }

    private void queueSegment(byte[] segment, List<CompletableFuture<Commit>> commits) {
        Runnable task = () -> {
            protocol.addSegment(segment, commits);
            sendWaiting();
        };
        if (!scheduleTask(task, 0)) {
            end.thenAccept(cause -> commits.forEach(commit -> commit.completeExceptionally(cause)));
        }
    }

    private void sendWaiting() {
        if (protocol.hasSendableSegment()) {
            long delayNanos = lastSendNanos + protocol.getSpacingNanos() - System.nanoTime();
            if (delayNanos <= 0) {
                lastSendNanos = System.nanoTime();
                protocol.sendWaiting();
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

    @Override
    public void sendMessage(Message message) {
        connection.send(message);
    }

    @Override
    public void handleEpochOpen(long firstSequence) {
        epochOpening.complete(null);
    }

    @Override
    public void releaseBytes(long sizeBytes) {
        synchronized (capacityMonitor) {
            unacknowledgedBytes -= sizeBytes;
            capacityMonitor.notifyAll();
        }
    }

    @Override
    public void handleEnd(LockstepException cause) {
        connection.close();
        end.complete(cause);
        epochOpening.completeExceptionally(cause);
        releaseBytes(0);
    }

    @Override
    public void handleOpen() {
        protocol.handleOpen();
    }

    @Override
    public long getStallTimeoutMillis() {
        return STALL_TIMEOUT_MILLIS;
    }

    @Override
    public void handleMessage(Message message) {
        if (message instanceof Message.Acknowledgment acknowledgment) {
            connection.recordProgress();
            connector.getHistory().recordCursor(acknowledgment.cursor());
        }
        protocol.handleMessage(message);
        sendWaiting();
    }

    @Override
    public void handleDisconnect(LockstepException cause) {
        protocol.handleDisconnect(cause);
    }

    @Override
    public void handleClientClose() {
        protocol.abort(new LockstepException(ErrorCode.OUTCOME_UNKNOWN, "the client is closed"));
    }
}
