package dev.lockstep.gateway.binary;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.ingest.ClientStream;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.FinalRefusalException;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ProducerEpochs;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.query.Login;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection's producer, without its socket. It is confined to the connection's thread, except as a listener. */
public final class ProducerSession implements CommitListener {
    private static final long MAX_UNADMITTED_BYTES = 1 << 20;
    private static final int MESSAGE_OVERHEAD_BYTES = 512;

    /** The connection that carries a session. */
    public interface Peer {
        /** Sends a message to the client. Thread-safe. */
        void sendMessage(Message message);

        /** Sends a last message, and ignores further input. Thread-safe. */
        void endConnection(Message lastMessage);

        /** Runs continuation on the connection's thread with an up-to-date catalog. A failure ends the connection. */
        void fetchCatalog(Consumer<Catalog> continuation);

        /** Pauses or resumes the input as {@link #isReadyForInput} requires. Thread-safe. */
        void updateReading();
    }

    private final Gateway gateway;
    private final String userName;
    private final Peer peer;
    private final IngestStream stream;
    private final DeclaredTables declaredTables = new DeclaredTables();

    /** The messages that wait while the catalog is refreshed, the first of which needs it. */
    private final Deque<Message> backlog = new ArrayDeque<>();

    private final AtomicLong unadmittedBytes = new AtomicLong();

    public ProducerSession(Gateway gateway, Login login, Message.OpenProducer request, Peer peer) {
        this.gateway = gateway;
        this.userName = login.userName();
        this.peer = peer;
        CatalogUser user = login.getUser(gateway.getCachedCatalog());
        if (hashOwner(user) != request.ownerHash()) {
            throw LockstepException.format(
                    ErrorCode.PRODUCER_RETIRED,
                    "user \"%s\" was dropped after the producer was created; create a new producer",
                    userName);
        }
        this.stream = gateway.getIngest()
                .openProducer(
                        ProducerIds.qualify(user, request.producerId()),
                        ProducerEpochs.checkId(request.epochId()),
                        request.firstSequence(),
                        new ClientStream(request.replayEndSequence(), declaredTables::getGivenColumns),
                        this);
        stream.setLoginVersion(login.catalogVersion());
    }

    /** Serves the request that precedes a producer's first session. Thread-safe. */
    public static CompletableFuture<Message> openEpoch(Gateway gateway, CatalogUser user, Message.OpenEpoch request) {
        return gateway.getIngest()
                .getEpochs()
                .compareAndOpenEpoch(
                        ProducerIds.qualify(user, request.producerId()),
                        request.epochId(),
                        request.expectedEpochId(),
                        request.firstSequence())
                .thenApply(history -> new Message.NewestEpoch(
                        request.requestId(), history.getEpochId(), history.getStartSequence(), hashOwner(user)));
    }

    /** A user who is created again has other producers, whose history says nothing about the earlier user's transactions. */
    private static long hashOwner(CatalogUser user) {
        return Hashing.combine(Hashing.SEED, user.nonce());
    }

    /** Handles the client's next message. An exception ends the connection. */
    public void handleMessage(Message message) {
        if (!backlog.isEmpty()) {
            backlog.add(message);
            return;
        }
        switch (message) {
            case Message.Append append -> {
                if (tryAppend(append, gateway.getCachedCatalog()) != null) {
                    backlog.add(append);
                    peer.updateReading();
                    peer.fetchCatalog(catalog -> processBacklog(append, catalog));
                }
            }
            case Message.DeclareTable declaration -> declaredTables.addDeclaration(declaration);
            case Message.DeclareColumn declaration -> declaredTables.addDeclaration(declaration);
            case Message.Rollback _ -> stream.discardChunks();
            default -> throw Connection.createUnexpectedMessageError(message);
        }
    }

    /** Returns false while the stream's window is full or the catalog is being refreshed. */
    public boolean isReadyForInput() {
        return backlog.isEmpty() && unadmittedBytes.get() < MAX_UNADMITTED_BYTES;
    }

    public void close() {
        stream.close();
    }

    /** A refusal under the cached catalog may be due to a new table or grant, so only a fresh catalog's is final. */
    private void processBacklog(Message.Append append, Catalog catalog) {
        List<Message> followingMessages = backlog.stream().skip(1).toList();
        backlog.clear();
        LockstepException refusal = tryAppend(append, catalog);
        if (refusal != null && isMalformed(refusal)) {
            stream.refuseNext(refusal);
        } else if (refusal != null) {
            awaitCapacity(
                    append, stream.appendRefused(ChangeSegment.wrap(append.segment()), !append.isPartial(), refusal));
        }
        followingMessages.forEach(this::handleMessage);
        peer.updateReading();
    }

    private static boolean isMalformed(LockstepException refusal) {
        return refusal.getCode() == ErrorCode.PROTOCOL_VIOLATION || refusal.getCode() == ErrorCode.LIMIT_EXCEEDED;
    }

    private @Nullable LockstepException tryAppend(Message.Append append, Catalog catalog) {
        try {
            ValidSegment valid = ValidSegment.validate(
                    ChangeSegment.wrap(append.segment()),
                    catalog,
                    userName,
                    relation -> declaredTables.checkTable(relation.id(), catalog));
            ValidSegment segment = valid.withCatalogCheck(declaredTables.createCheck(valid.tables()));
            awaitCapacity(append, append.isPartial() ? stream.appendChunk(segment) : stream.appendSegment(segment));
            return null;
        } catch (LockstepException refusal) {
            return refusal;
        }
    }

    private void awaitCapacity(Message.Append append, CompletableFuture<Void> capacity) {
        int sizeBytes = append.segment().length + MESSAGE_OVERHEAD_BYTES;
        if (unadmittedBytes.addAndGet(sizeBytes) >= MAX_UNADMITTED_BYTES) {
            peer.updateReading();
        }
        capacity.thenRun(() -> {
            if (unadmittedBytes.getAndAdd(-sizeBytes) >= MAX_UNADMITTED_BYTES) {
                peer.updateReading();
            }
        });
    }

    @Override
    public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
        peer.sendMessage(new Message.Acknowledgment(transactionCount, gateway.createCursor(timestamp), firstIndex));
    }

    @Override
    public void handleEarlierCommit(int transactionCount) {
        peer.sendMessage(new Message.AlreadyApplied(transactionCount));
    }

    @Override
    public void handleFailure(LockstepException failure) {
        ErrorCode code = failure.getCode();
        boolean isFinal = failure instanceof FinalRefusalException;
        peer.endConnection(
                !isFinal && (code.isRetryable() || code == ErrorCode.ALREADY_APPLIED)
                        ? Message.Failure.of(Message.CONNECTION_REQUEST_ID, failure)
                        : new Message.Refusal(code, failure.getMessage(), isFinal));
    }
}
