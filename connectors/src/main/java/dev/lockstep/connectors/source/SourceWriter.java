package dev.lockstep.connectors.source;

import static dev.lockstep.connectors.runtime.GatewayAccess.awaitResult;
import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.SegmentSummary;
import dev.lockstep.change.SegmentValidator;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.Drafts;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.ingest.CommitListener;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.ConnectorTable;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Saves a source's transactions exactly once. Each transaction also writes the source's position and its own producer
 * sequence number to {@code lockstep.source_positions}, so one read tells an attempt where to resume in both systems.
 *
 * <p>Invariant: a transaction is applied only directly after the one whose position it follows. The sequencers apply
 * each sequence number once; a random attempt id makes the transactions of two attempts differ, so that the loser
 * gets a conflict; and one segment is in flight at a time, since the segment after a conflict could fit the sequence.
 * After any failure the writer must be closed. One thread owns it.
 */
public final class SourceWriter implements AutoCloseable {
    private final GatewayAccess cluster;
    private final int sourceId;
    private final Runnable activityCheck;
    private final long attemptId = ThreadLocalRandom.current().nextLong();
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final SegmentValidator validator = SegmentValidator.forBoundStatements();
    private final Acknowledgments acknowledgments = new Acknowledgments();
    private final Map<String, Long> positions = new HashMap<>();
    private final ChangeDraft positionDraft;
    private final IngestStream stream;
    private Map<String, Long> sentPositions;
    private Map<String, Long> savedPositions;
    private long lastSequence;
    private boolean hasOpenChunks;

    /** Reads the saved positions. */
    public static SourceWriter open(ConnectorContext context) {
        GatewayAccess cluster = context.getCluster();
        return new SourceWriter(
                cluster,
                context.getDefinition().id(),
                () -> context.checkActive(cluster.gateway().getCachedCatalog()));
    }

    private SourceWriter(GatewayAccess cluster, int sourceId, Runnable activityCheck) {
        this.cluster = cluster;
        this.sourceId = sourceId;
        this.activityCheck = activityCheck;
        cluster.readRows(
                "SELECT name, value, sequence FROM %s WHERE source_id = %d"
                        .formatted(ConnectorTable.POSITIONS.getTableName(), sourceId),
                row -> {
                    positions.put(requireNonNull(row[0]), Long.parseLong(row[1]));
                    lastSequence = Math.max(lastSequence, Long.parseLong(row[2]));
                });
        savedPositions = Map.copyOf(positions);
        sentPositions = savedPositions;
        positionDraft = cluster.createDraft(ConnectorTable.POSITIONS, builder);
        stream = cluster.gateway()
                .getIngest()
                .openProducer(GatewayAccess.getClusterName(sourceId), lastSequence + 1, acknowledgments);
    }

    /** Deletes a dropped source's positions with its next sequence number, which no attempt can use afterwards. */
    public static void fenceSource(GatewayAccess cluster, int sourceId) {
        try (SourceWriter writer = new SourceWriter(cluster, sourceId, () -> {})) {
            String producerId = GatewayAccess.getClusterName(sourceId);
            boolean isFenced = writer.positions.isEmpty()
                    && awaitResult(cluster.gateway().getIngest().getLastSequence(producerId)) > 0;
            if (!isFenced) {
                writer.positions
                        .keySet()
                        .forEach(name -> Drafts.deleteRow(writer.positionDraft, (long) sourceId, name));
                writer.builder.commitTransaction();
                writer.saveCommitted();
            }
        }
    }

    /** Returns the builder of the open transaction. {@link #sendIfFull} must follow each change. */
    public ChangeSegmentBuilder getBuilder() {
        return builder;
    }

    /** Returns a position as of the last committed transaction, which may not be saved yet. */
    public @Nullable Long getPosition(String name) {
        return positions.get(name);
    }

    /** Returns positions that are known to be saved. */
    public Map<String, Long> getSavedPositions() {
        return acknowledgments.isComplete() ? sentPositions : savedPositions;
    }

    /** Returns the sequence number of the open transaction. */
    public long getSequence() {
        return lastSequence + 1;
    }

    /** Adds a value to the open transaction, which must be committed before anything more is sent. */
    public void putPosition(String name, long value) {
        Drafts.insertRow(positionDraft, (long) sourceId, name, value, getSequence(), attemptId);
    }

    /** Closes the open transaction, which takes the source to a position. */
    public void commitTransaction(String positionName, long position) {
        putPosition(positionName, position);
        positions.put(positionName, position);
        builder.commitTransaction();
        lastSequence++;
        if (hasOpenChunks || builder.isFull()) {
            sendCommitted();
        }
    }

    public void rollBackTransaction() {
        builder.rollBackTransaction();
        if (hasOpenChunks) {
            stream.discardChunks();
            hasOpenChunks = false;
        }
    }

    public void sendIfFull() {
        if (!builder.isFull()) {
            return;
        }
        if (builder.getTransactionCount() > 0) {
            sendCommitted();
        } else {
            hasOpenChunks = true;
            awaitResult(stream.appendChunk(validateSegment(builder.buildChunk())));
            acknowledgments.checkFailure();
        }
    }

    /** Sends the committed transactions unless that would wait for earlier ones. */
    public void sendIfIdle() {
        acknowledgments.checkFailure();
        if (acknowledgments.isComplete()) {
            sendCommitted();
        }
    }

    /** Returns when all committed transactions are saved. */
    public void saveCommitted() {
        sendCommitted();
        acknowledgments.awaitCompletion();
    }

    @Override
    public void close() {
        stream.close();
    }

    private void sendCommitted() {
        if (builder.getTransactionCount() == 0) {
            return;
        }
        ValidSegment segment = validateSegment(builder.buildSegment());
        acknowledgments.awaitCompletion();
        savedPositions = sentPositions;
        sentPositions = Map.copyOf(positions);
        hasOpenChunks = false;
        acknowledgments.expectTransactions(segment.transactionCount());
        stream.appendSegment(segment);
    }

    private ValidSegment validateSegment(ChangeSegment segment) {
        activityCheck.run();
        Catalog catalog = cluster.gateway().getCachedCatalog();
        IntFunction<TableDefinition> tables = id -> catalog.getTable(id).definition();
        SegmentSummary summary = validator.validate(segment, tables);
        return new ValidSegment(
                segment.getBytes(),
                summary.transactionCount(),
                summary.tableIds().stream().map(tables::apply).toList());
    }

    /** Counts down the transactions of the segment in flight. */
    private static final class Acknowledgments implements CommitListener {
        private volatile CompletableFuture<Boolean> completion = CompletableFuture.completedFuture(true);
        private int remainingCount;

        synchronized void expectTransactions(int transactionCount) {
            checkFailure();
            remainingCount = transactionCount;
            completion = new CompletableFuture<>();
        }

        boolean isComplete() {
            return completion.state() == Future.State.SUCCESS;
        }

        void awaitCompletion() {
            awaitResult(completion);
        }

        void checkFailure() {
            if (completion.isCompletedExceptionally()) {
                awaitCompletion();
            }
        }

        @Override
        public synchronized void handleCommit(int transactionCount, long timestamp, int firstIndex) {
            remainingCount -= transactionCount;
            if (remainingCount == 0) {
                completion.complete(true);
            }
        }

        @Override
        public synchronized void handleFailure(LockstepException failure) {
            completion.completeExceptionally(failure);
            completion = CompletableFuture.failedFuture(failure);
        }
    }
}
