package dev.lockstep.gateway.binary;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A connection's producer. It stops reading from the socket while the stream's window is full. */
final class ProducerSession implements CommitListener {
    private static final long MAX_UNADMITTED_BYTES = 1 << 20;
    private static final int MESSAGE_OVERHEAD_BYTES = 512;

    private final BinaryConnection connection;
    private final IngestStream stream;
    /** The messages that wait while the catalog is refreshed, the first of which needs it. */
    private final Deque<Message> backlog = new ArrayDeque<>();

    private final AtomicLong unadmittedBytes = new AtomicLong();

    private boolean isRefused;

    ProducerSession(BinaryConnection connection, Message.OpenProducer request) {
        this.connection = connection;
        this.stream = connection
                .context
                .gateway()
                .getIngest()
                .openProducer(
                        ProducerIds.qualify(connection.getUserName(), request.producerId()),
                        request.firstSequence(),
                        this);
        connection.channel.closeFuture().addListener(_ -> stream.close());
    }

    void handleMessage(Message message) {
        if (isRefused) {
            return;
        }
        if (backlog.isEmpty()
                && tryProcess(message, connection.context.gateway().getCachedCatalog()) == null) {
            return;
        }
        backlog.add(message);
        if (backlog.size() == 1) {
            updateReading();
            connection.fetchCatalog(this::processBacklog);
        }
    }

    /** A refusal under the cached catalog may be due to a new table or grant, so only a fresh catalog's is final. */
    private void processBacklog(Catalog catalog) {
        List<Message> messages = List.copyOf(backlog);
        backlog.clear();
        LockstepException refusal = tryProcess(messages.getFirst(), catalog);
        if (refusal != null) {
            isRefused = true;
            stream.refuseNext(refusal);
        }
        messages.subList(1, messages.size()).forEach(this::handleMessage);
        updateReading();
    }

    private @Nullable LockstepException tryProcess(Message message, Catalog catalog) {
        try {
            switch (message) {
                case Message.Append append -> appendSegment(append, catalog);
                case Message.Rollback _ -> stream.discardChunks();
                default -> throw Connection.createUnexpectedMessageError(message);
            }
            return null;
        } catch (LockstepException refusal) {
            return refusal;
        }
    }

    private void appendSegment(Message.Append append, Catalog catalog) {
        ValidSegment segment =
                ValidSegment.validate(ChangeSegment.wrap(append.segment()), catalog, connection.getUserName());
        int sizeBytes = append.segment().length + MESSAGE_OVERHEAD_BYTES;
        unadmittedBytes.addAndGet(sizeBytes);
        updateReading();
        (append.isPartial() ? stream.appendChunk(segment) : stream.appendSegment(segment))
                .thenRun(() -> releaseBytes(sizeBytes));
    }

    /** Runs on any thread, and wakes the connection's only if its reading may be paused. */
    private void releaseBytes(int sizeBytes) {
        if (unadmittedBytes.getAndAdd(-sizeBytes) >= MAX_UNADMITTED_BYTES) {
            connection.channel.eventLoop().execute(this::updateReading);
        }
    }

    void updateReading() {
        connection
                .channel
                .config()
                .setAutoRead(backlog.isEmpty()
                        && unadmittedBytes.get() < MAX_UNADMITTED_BYTES
                        && connection.channel.isWritable());
    }

    @Override
    public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
        connection.sendMessage(new Message.Acknowledgment(transactionCount, timestamp, firstIndex));
    }

    @Override
    public void handleFailure(LockstepException failure) {
        connection.channel.eventLoop().execute(() -> connection.failConnection(failure));
    }
}
