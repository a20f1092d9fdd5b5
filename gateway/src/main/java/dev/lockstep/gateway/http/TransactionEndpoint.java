package dev.lockstep.gateway.http;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.json.JsonTransactionReader;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ProducerIds;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** {@code POST /v1/transactions} and {@code GET /v1/producers/ID}. */
record TransactionEndpoint(Gateway gateway) {
    static final String PRODUCERS_PATH = "/v1/producers/";

    void describeProducer(HttpExchange exchange, Principal principal) {
        String producerId =
                ProducerIds.qualify(principal.userName(), exchange.getPath().substring(PRODUCERS_PATH.length()));
        exchange.sendJson(Map.of(
                "last_sequence", gateway.getIngest().getLastSequence(producerId).join()));
    }

    void saveTransactions(HttpExchange exchange, Principal principal) {
        TransactionReply reply = new TransactionReply(exchange);
        IngestStream stream = openStream(exchange, principal, reply);
        try {
            Upload upload = new Upload(gateway.fetchCatalog().join(), principal.userName(), stream);
            upload.readLines(exchange.body, reply);
            reply.awaitCompletion();
        } finally {
            stream.close();
        }
    }

    private IngestStream openStream(HttpExchange exchange, Principal principal, CommitListener listener) {
        exchange.checkParameterNames(name -> name.equals("producer") || name.equals("sequence"));
        String producerId = exchange.getParameters().get("producer");
        Long sequence =
                HttpExchange.parseInteger("sequence", exchange.getParameters().get("sequence"));
        if (producerId != null && sequence != null) {
            return gateway.getIngest()
                    .openProducer(ProducerIds.qualify(principal.userName(), producerId), sequence, listener);
        }
        if (producerId != null || sequence != null) {
            throw new LockstepException(ErrorCode.INVALID_REQUEST, "producer and sequence must be given together");
        }
        return gateway.getIngest().openStream(listener);
    }

    /** Parses one request's lines into segments. */
    private final class Upload {
        private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        private final String userName;
        private final IngestStream stream;
        private Catalog catalog;
        private CompletableFuture<Void> capacity = CompletableFuture.completedFuture(null);
        private long sentTransactionCount;
        private boolean hasOpenChunks;

        Upload(Catalog catalog, String userName, IngestStream stream) {
            this.catalog = catalog;
            this.userName = userName;
            this.stream = stream;
        }

        /** Stops at the first invalid line, and tells reply what to expect. */
        void readLines(RequestBody body, TransactionReply reply) {
            JsonTransactionReader reader =
                    new JsonTransactionReader(builder, this::resolveTable, this::sendFullBuilder);
            long lineNumber = 1;
            try {
                for (; !reply.hasEnded() && body.startLine(); lineNumber++) {
                    if (reader.readTransaction(body)) {
                        builder.commitTransaction();
                    }
                    if (hasOpenChunks || builder.isFull() || body.isDrained()) {
                        sendCommitted();
                    }
                }
                sendCommitted();
                reply.setExpectedCount(sentTransactionCount);
            } catch (LockstepException | CompletionException | IOException cause) {
                refuseLine(
                        lineNumber,
                        cause instanceof IOException
                                ? new LockstepException(ErrorCode.INVALID_REQUEST, String.valueOf(cause.getMessage()))
                                : LockstepException.from(cause));
            }
        }

        private void refuseLine(long lineNumber, LockstepException cause) {
            LockstepException refusal =
                    new LockstepException(cause.getCode(), "line " + lineNumber + ": " + cause.getMessage(), cause);
            try {
                builder.rollBackTransaction();
                sendCommitted();
            } catch (LockstepException earlierRefusal) {
                refusal = earlierRefusal;
            }
            stream.refuseNext(refusal);
        }

        private TargetTable resolveTable(String name) {
            String foldedName = name.toLowerCase(Locale.ROOT);
            if (catalog.findRelation(name) == null && catalog.findRelation(foldedName) == null) {
                catalog = gateway.fetchCatalog().join();
            }
            String resolvedName =
                    catalog.findRelation(name) == null && catalog.findRelation(foldedName) != null ? foldedName : name;
            TableDefinition table = ValidSegment.getWritableTable(catalog, userName, resolvedName);
            return new TargetTable(table, catalog.getTable(table.id()).defaults());
        }

        private void sendFullBuilder() {
            if (builder.getTransactionCount() > 0) {
                sendCommitted();
            } else {
                hasOpenChunks = true;
                sendSegment(builder.buildChunk(), stream::appendChunk);
            }
        }

        private void sendCommitted() {
            int transactionCount = builder.getTransactionCount();
            if (transactionCount > 0) {
                hasOpenChunks = false;
                sendSegment(builder.buildSegment(), stream::appendSegment);
                sentTransactionCount += transactionCount;
            }
        }

        /** Waits for the capacity after the previous segment, so parsing overlaps with the hand-over. */
        private void sendSegment(ChangeSegment segment, Function<ValidSegment, CompletableFuture<Void>> appender) {
            ValidSegment valid = ValidSegment.validate(segment, gateway.getCachedCatalog(), userName);
            capacity.join();
            capacity = appender.apply(valid);
        }
    }
}
