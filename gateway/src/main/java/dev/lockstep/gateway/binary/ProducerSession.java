package dev.lockstep.gateway.binary;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.client.connection.Connection;
import dev.lockstep.client.protocol.Message;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.ingest.ClientStream;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ProducerEpochs;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.gateway.ingest.UnknownWriterException;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.query.Login;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection's producer, without its socket. It is confined to the connection's thread, except as a listener. */
public final class ProducerSession implements CommitListener {
    private static final long MAX_UNADMITTED_BYTES = 1 << 20;
    private static final int MESSAGE_OVERHEAD_BYTES = 512;
    private static final int MAX_DECLARED_TABLE_COUNT = 1 << 16;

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
    private final SetMultimap<Integer, Long> schemaHashesByTableId = HashMultimap.create();
    private final Int2LongMap checkedVersionsByTableId = new Int2LongOpenHashMap();

    /** The messages that wait while the catalog is refreshed, the first of which needs it. */
    private final Deque<Message> backlog = new ArrayDeque<>();

    private final AtomicLong unadmittedBytes = new AtomicLong();

    public ProducerSession(Gateway gateway, Login login, Message.OpenProducer request, Peer peer) {
        this.gateway = gateway;
        this.userName = login.userName();
        this.peer = peer;
        this.stream = gateway.getIngest()
                .openProducer(
                        ProducerIds.qualify(login.getUser(gateway.getCachedCatalog()), request.producerId()),
                        ProducerEpochs.checkId(request.epochId()),
                        request.firstSequence(),
                        new ClientStream(request.replayEndSequence()),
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
                .thenApply(history ->
                        new Message.NewestEpoch(request.requestId(), history.getEpochId(), history.getStartSequence()));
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
            case Message.DeclareTable declaration -> declareTable(declaration);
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

    private void declareTable(Message.DeclareTable declaration) {
        if (schemaHashesByTableId.size() == MAX_DECLARED_TABLE_COUNT) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "a producer may write at most %d tables", MAX_DECLARED_TABLE_COUNT);
        }
        schemaHashesByTableId.put(declaration.tableId(), declaration.schemaHash());
        checkedVersionsByTableId.remove(declaration.tableId());
    }

    /** Throws if the client has declared another table under the relation's id. A match is checked once for each catalog version. */
    private void checkDeclaration(CatalogRelation relation, Catalog catalog) {
        if (schemaHashesByTableId.containsKey(relation.id())
                && checkedVersionsByTableId.get(relation.id()) != catalog.getVersion()) {
            if (!(relation instanceof CatalogTable table)
                    || !schemaHashesByTableId.get(table.id()).stream()
                            .allMatch(hash -> isWritableAs(table, hash, catalog))) {
                throw LockstepException.format(
                        ErrorCode.HISTORY_MISMATCH,
                        "the TableDefinition with id=%d is from another cluster or a discarded history, or one of its names now denotes another table or column; call getTable again, and use a new producer",
                        relation.id());
            }
            checkedVersionsByTableId.put(relation.id(), catalog.getVersion());
        }
    }

    private static boolean isWritableAs(CatalogTable table, long schemaHash, Catalog catalog) {
        return table.definition().computeSchemaHash() == schemaHash
                || table.evolution().earlierSchemas().stream()
                        .filter(schema -> schema.schemaHash() == schemaHash)
                        .anyMatch(schema -> Objects.requireNonNullElse(catalog.findRelation(schema.tableName()), table)
                                        .id()
                                == table.id());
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
            ValidSegment segment = ValidSegment.validate(
                    ChangeSegment.wrap(append.segment()),
                    catalog,
                    userName,
                    relation -> checkDeclaration(relation, catalog));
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
        peer.endConnection(
                code.isRetryable() || code == ErrorCode.ALREADY_APPLIED
                        ? Message.Failure.of(Message.CONNECTION_REQUEST_ID, failure)
                        : new Message.Refusal(code, failure.getMessage(), coversEarlierConnections(failure)));
    }

    private static boolean coversEarlierConnections(LockstepException refusal) {
        return refusal.getCode() != ErrorCode.PRODUCER_RETIRED && !(refusal instanceof UnknownWriterException);
    }
}
