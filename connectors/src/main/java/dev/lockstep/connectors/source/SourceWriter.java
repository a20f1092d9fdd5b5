package dev.lockstep.connectors.source;

import static dev.lockstep.connectors.runtime.GatewayAccess.awaitResult;
import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.Drafts;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.gateway.read.SourceFreshness;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogConnector.Request;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.ConnectorTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Saves a source's transactions exactly once. Each transaction also writes the source's position and its own producer
 * sequence number to {@code lockstep.source_positions}, so one read tells an attempt where to resume in both systems.
 *
 * <p>Invariant: a transaction is applied only directly after the one whose position it follows. The sequencers apply
 * each sequence number once, and nothing of a stream after a conflict; a random attempt id makes the transactions of
 * two attempts differ, so that the loser gets one. After any failure the writer must be closed. One thread
 * owns it.
 */
public final class SourceWriter implements PositionStore, AutoCloseable {
    /** The position of a transaction that does not move the source in its upstream. */
    private static final String PART_NAME = "part";

    private static final Duration PUBLICATION_POLL_INTERVAL = Duration.ofMillis(1);

    private static final int MAX_IN_FLIGHT_COUNT = 8;

    private final GatewayAccess cluster;
    private final int sourceId;
    private final @Nullable ConnectorContext context;
    private final List<TableDefinition> tables = new ArrayList<>();
    private final long attemptId = ThreadLocalRandom.current().nextLong();
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final Acknowledgments acknowledgments;
    private final Map<String, Long> positions = new HashMap<>();

    /** The open transaction's positions, with null for a removed one. */
    private final Map<String, @Nullable Long> openPositions = new HashMap<>();

    private final Set<Integer> nonExpiringTableIds = new HashSet<>();
    private final ChangeDraft positionDraft;
    private final IngestStream stream;
    private Runnable sendCheck = () -> {};

    /** What must hold in the catalog under which a segment is saved. */
    private Consumer<Catalog> catalogCheck = _ -> {};

    private long lastSequence;
    private long chunkChangeCount;
    private long chunkSizeBytes;

    /** Reads the saved positions. */
    public static SourceWriter open(ConnectorContext context) {
        return new SourceWriter(context.getCluster(), context.getDefinition().id(), context);
    }

    /** A null context stands for a dropped source. */
    private SourceWriter(GatewayAccess cluster, int sourceId, @Nullable ConnectorContext context) {
        this.cluster = cluster;
        this.sourceId = sourceId;
        this.context = context;
        cluster.readRows(
                "SELECT name, value, sequence FROM %s WHERE source_id = %d"
                        .formatted(ConnectorTable.POSITIONS.getTableName(), sourceId),
                row -> {
                    positions.put(requireNonNull(row[0]), Long.parseLong(row[1]));
                    lastSequence = Math.max(lastSequence, Long.parseLong(row[2]));
                });
        acknowledgments = new Acknowledgments(Map.copyOf(positions));
        positionDraft = cluster.createDraft(ConnectorTable.POSITIONS, builder);
        if (context != null) {
            context.getRelations(CatalogTable.class).forEach(table -> tables.add(table.definition()));
        }
        stream = cluster.gateway()
                .getIngest()
                .openProducer(GatewayAccess.getClusterName(sourceId), lastSequence + 1, acknowledgments);
    }

    /** Deletes a dropped source's positions with its next sequence number, which no attempt can use afterwards. */
    public static void fenceSource(GatewayAccess cluster, int sourceId) {
        try (SourceWriter writer = new SourceWriter(cluster, sourceId, null)) {
            String producerId = GatewayAccess.getClusterName(sourceId);
            boolean isFenced = writer.positions.isEmpty()
                    && awaitResult(cluster.gateway().getIngest().getLastSequence(producerId)) > 0;
            if (!isFenced) {
                writer.positions.keySet().forEach(writer::removePosition);

                writer.builder.commitTransaction();
                writer.saveCommitted();
            }
        }
    }

    /**
     * Returns the builder of the open transaction. The caller checks the values, as {@link ChangeDraft} does, and calls
     * {@link #sendIfFull} after each change.
     */
    public ChangeSegmentBuilder getBuilder() {
        return builder;
    }

    /** Sets what runs before committed transactions are sent, and prevents that by throwing. */
    public void setSendCheck(Runnable check) {
        sendCheck = check;
    }

    /** Makes the open transaction and all later ones fail if the table has a retention when they are saved. */
    public void requireNoRetention(int tableId) {
        if (nonExpiringTableIds.add(tableId)) {
            catalogCheck = catalogCheck.andThen(catalog -> {
                CatalogTable table = catalog.getTable(tableId);
                if (table.retention() != null) {
                    throw LockstepException.format(
                            ErrorCode.UNAVAILABLE,
                            "table \"%s\" has got a retention since its changes were prepared",
                            table.name());
                }
            });
        }
    }

    /** Makes the unsent transactions and all later ones fail if the source has another revision than definition when they are saved. */
    public void requireUnaltered(CatalogConnector definition) {
        catalogCheck = catalogCheck.andThen(catalog -> {
            CatalogConnector current = catalog.findConnector(definition.name());
            if (current == null
                    || current.id() != definition.id()
                    || current.getRevision(Request.RETRY) != definition.getRevision(Request.RETRY)) {
                throw new LockstepException(ErrorCode.UNAVAILABLE, "the connector was altered or dropped");
            }
        });
    }

    @Override
    public @Nullable Long getPosition(String name) {
        return positions.get(name);
    }

    /** Returns all positions as of the last committed transaction. */
    public Map<String, Long> getPositions() {
        return Collections.unmodifiableMap(positions);
    }

    /** Returns the saved positions, including those of this package, and reports the lag that they imply. */
    public Map<String, Long> getSavedPositions() {
        Map<String, Long> savedPositions = acknowledgments.getSavedPositions();
        if (context != null) {
            context.reportCurrentAsOf(savedPositions.getOrDefault(SourceFreshness.POSITION_NAME, 0L));
        }
        return savedPositions;
    }

    /** Returns the sequence number of the open transaction. */
    public long getSequence() {
        return lastSequence + 1;
    }

    @Override
    public void putPosition(String name, long value) {
        Drafts.insertRow(positionDraft, (long) sourceId, name, value, getSequence(), attemptId);
        openPositions.put(name, value);
    }

    @Override
    public void removePosition(String name) {
        Drafts.deleteRow(positionDraft, (long) sourceId, name);
        openPositions.put(name, null);
    }

    @Override
    public void commitTransaction(String positionName, long position) {
        putPosition(positionName, position);
        openPositions.forEach((name, value) -> positions.compute(name, (_, _) -> value));
        openPositions.clear();
        builder.commitTransaction();
        lastSequence++;
        if (chunkSizeBytes > 0 || builder.isFull()) {
            sendCommitted();
        }
    }

    /**
     * Commits the claim that the transactions so far include all that the upstream had committed when timestamp was
     * published. The source's lag and the freshness bounds of reads rest on it.
     */
    public void commitCurrentAsOf(long timestamp) {
        if (timestamp > positions.getOrDefault(SourceFreshness.POSITION_NAME, 0L)) {
            commitTransaction(SourceFreshness.POSITION_NAME, timestamp);
        }
    }

    /**
     * Commits and sends one part of a bulk change, once the previous part is published. No timestamp therefore has more
     * than one part, however slow the workers are.
     */
    public void commitPart() {
        acknowledgments.awaitSegmentCount(0);
        while (cluster.gateway().getPublishedTimestamp() < acknowledgments.getSavedTimestamp()) {
            checkActive();
            LockSupport.parkNanos(PUBLICATION_POLL_INTERVAL.toNanos());
        }
        commitTransaction(PART_NAME, getSequence());
        sendCommitted();
    }

    /** Returns whether the chunks of the open transaction have reached changeCount changes or sizeBytes. */
    public boolean hasReachedSize(long changeCount, long sizeBytes) {
        return chunkChangeCount >= changeCount || chunkSizeBytes >= sizeBytes;
    }

    public void rollBackTransaction() {
        builder.rollBackTransaction();
        openPositions.clear();
        if (chunkSizeBytes > 0) {
            stream.discardChunks();
            chunkChangeCount = 0;
            chunkSizeBytes = 0;
        }
    }

    /** Discards the open transaction and the committed ones that are not sent yet, and removes the send check. */
    public void discardUnsent() {
        rollBackTransaction();
        lastSequence -= builder.getTransactionCount();
        builder.buildSegment();
        positions.clear();
        positions.putAll(acknowledgments.getSentPositions());
        sendCheck = () -> {};
    }

    /** @throws LockstepException with LIMIT_EXCEEDED if the last change does not fit a chunk, after which the caller rolls back */
    public void sendIfFull() {
        if (builder.isFull()) {
            sendCommitted();
        }
        // A large change must not share its chunk with the next one.
        if (builder.isFull()) {
            int changeCount = builder.getChangeCount();
            ValidSegment chunk = createSegment(1, builder.buildChunk());
            if (chunk.bytes().length > ChangeSegmentBuilder.MAX_SEGMENT_BYTES) {
                throw LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED,
                        "one change exceeds the limit of %d encoded bytes",
                        ChangeSegmentBuilder.MAX_SEGMENT_BYTES);
            }
            chunkChangeCount += changeCount;
            chunkSizeBytes += chunk.bytes().length;
            awaitResult(stream.appendChunk(chunk));
            acknowledgments.awaitSegmentCount(MAX_IN_FLIGHT_COUNT);
        }
    }

    /** Returns whether no segment is in flight. */
    public boolean isIdle() {

        return acknowledgments.isComplete();
    }

    /** Sends the committed transactions unless that would wait for earlier ones. */
    public void sendIfIdle() {
        if (isIdle()) {
            sendCommitted();
        }
    }

    /** Returns when all committed transactions are saved. */
    public void saveCommitted() {
        sendCommitted();
        awaitSent();
    }

    /** Returns when the transactions that were sent are saved. */
    public void awaitSent() {
        acknowledgments.awaitSegmentCount(0);
    }

    @Override
    public void close() {
        stream.close();
    }

    private void sendCommitted() {
        if (builder.getTransactionCount() == 0) {
            return;
        }
        sendCheck.run();
        ValidSegment segment = createSegment(builder.getTransactionCount(), builder.buildSegment());
        acknowledgments.awaitSegmentCount(MAX_IN_FLIGHT_COUNT - 1);
        chunkChangeCount = 0;
        chunkSizeBytes = 0;
        acknowledgments.addSegment(segment.transactionCount(), Map.copyOf(positions));
        awaitResult(stream.appendSegment(segment));
    }

    private ValidSegment createSegment(int transactionCount, ChangeSegment segment) {
        checkActive();
        ValidSegment validSegment = new ValidSegment(segment.getBytes(), transactionCount, tables);
        // The cached catalog may not show the drop yet, so the segment is also checked against the one of its commit.
        return context == null
                ? validSegment
                : validSegment.withSource(sourceId).withCatalogCheck(catalogCheck);
    }

    private void checkActive() {
        if (context != null) {
            context.checkActive(cluster.gateway().getCachedCatalog());
        }
    }
}
