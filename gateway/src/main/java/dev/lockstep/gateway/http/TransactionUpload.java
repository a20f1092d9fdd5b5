package dev.lockstep.gateway.http;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.json.JsonTransactionReader;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.ingest.DroppedTables;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.sequencer.SequencedEntry;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Parses one request's lines into the segments of a stream. The request's thread owns it. */
final class TransactionUpload {
    private final Gateway gateway;
    private final String userName;
    private final @Nullable String producerId;
    private final long firstSequence;
    private final TransactionReply reply;
    private final IngestStream stream;
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final RequestBody body;
    private final MeteredBody input;
    private Catalog catalog;
    private CompletableFuture<Void> capacity = CompletableFuture.completedFuture(null);
    private long sentTransactionCount;

    /** The oldest catalog version whose tables the reader may have cached. */
    private long readerVersion;

    private boolean hasOpenChunks;

    /** The entry that the current line repeats, if the line names something that has been dropped, renamed or revoked since. */
    private @Nullable SequencedEntry original;

    TransactionUpload(
            Gateway gateway,
            String userName,
            @Nullable String producerId,
            long firstSequence,
            RequestBody body,
            IngestStream stream,
            TransactionReply reply) {
        this.gateway = gateway;
        this.userName = userName;
        this.producerId = producerId;
        this.firstSequence = firstSequence;
        this.reply = reply;
        this.catalog = fetchCatalog(gateway, producerId);
        this.body = body;
        this.input = new MeteredBody(body, gateway.getIngest().getMemory(), builder, reply);
        this.stream = stream;
    }

    /** Reads up to the first invalid line, and tells the reply what to expect. */
    void readLines() {
        JsonTransactionReader reader = createReader();
        long lineNumber = 1;
        try (input) {
            for (; !reply.hasEnded() && body.startLine(); lineNumber++) {
                input.startLine();
                if (gateway.getCachedCatalog().getVersion() > readerVersion) {
                    catalog = gateway.getCachedCatalog();
                    reader = createReader();
                }
                if (reader.readTransaction(input)) {
                    builder.commitTransaction();
                }
                if (original != null && getSequence() > original.entry().getLastSequence()) {
                    // The reader caches tables, and the next line must not share a segment that cannot be submitted.
                    original = null;
                    reader = createReader();
                    sendCommitted();
                } else if (hasOpenChunks || builder.isFull() || body.isDrained()) {
                    sendCommitted();
                }
            }
            sendCommitted();
            reply.setExpectedCount(sentTransactionCount);
        } catch (LockstepException | CompletionException | IOException failure) {
            LockstepException cause = failure instanceof IOException
                    ? new LockstepException(ErrorCode.INVALID_REQUEST, String.valueOf(failure.getMessage()))
                    : LockstepException.from(failure);
            builder.rollBackTransaction();
            sendCommitted();
            stream.refuseNext(
                    new LockstepException(cause.getCode(), "line " + lineNumber + ": " + cause.getMessage(), cause));
        }
    }

    private static Catalog fetchCatalog(Gateway gateway, @Nullable String producerId) {
        try {
            return gateway.fetchCatalog().join();
        } catch (CompletionException failure) {
            throw producerId == null ? failure : IngestStream.createUnknownOutcome(LockstepException.from(failure));
        }
    }

    private JsonTransactionReader createReader() {
        readerVersion = catalog.getVersion();
        return new JsonTransactionReader(builder, this::resolveTable, this::sendFullBuilder);
    }

    /** Returns the sequence number of the current line. */
    private long getSequence() {
        return firstSequence + sentTransactionCount + builder.getTransactionCount();
    }

    private TargetTable resolveTable(String name) {
        List<String> spellings = List.of(name, name.toLowerCase(Locale.ROOT));
        if (spellings.stream().allMatch(spelling -> catalog.findRelation(spelling) == null)) {
            catalog = gateway.fetchCatalog().join();
        }
        CatalogTable table = producerId == null ? findCurrentTable(spellings) : findProducerTable(spellings);
        return new TargetTable(table.definition(), table.defaults(), columnName -> findFormerColumn(table, columnName));
    }

    /** Returns the column that was renamed or dropped if the line is a retry, and otherwise throws UNDEFINED_COLUMN. */
    private int findFormerColumn(CatalogTable table, String name) {
        for (String spelling : List.of(name, name.toLowerCase(Locale.ROOT))) {
            Optional<TableDefinition> former = table.findDefinition(definition -> definition.columns().stream()
                    .anyMatch(column -> column.name().equals(spelling)));
            if (former.isPresent() && findOriginal() != null) {
                return former.get().getColumnIndex(spelling);
            }
        }
        return table.definition().getColumnIndex(name);
    }

    private @Nullable SequencedEntry findOriginal() {
        if (original == null && producerId != null) {
            original = gateway.getIngest()
                    .findOriginal(producerId, getSequence())
                    .join()
                    .orElse(null);
        }
        return original;
    }

    private CatalogTable findCurrentTable(List<String> spellings) {
        String name = spellings.stream()
                .filter(spelling -> catalog.findRelation(spelling) != null)
                .findFirst()
                .orElse(spellings.getFirst());
        return catalog.getTable(
                ValidSegment.getWritableTable(catalog, userName, name).id());
    }

    /** Returns the table that the name had when the line was applied, if it is a retry, and otherwise the current one. */
    private CatalogTable findProducerTable(List<String> spellings) {
        DroppedTables dropped = gateway.getIngest().loadDroppedTables(catalog).join();
        if (spellings.stream().anyMatch(dropped::hasTable)) {
            return findOriginalTable(spellings, dropped).orElseGet(() -> findCurrentTable(spellings));
        }
        try {
            return findCurrentTable(spellings);
        } catch (LockstepException refusal) {
            return findOriginalTable(spellings, dropped).orElseThrow(() -> refusal);
        }
    }

    private Optional<CatalogTable> findOriginalTable(List<String> spellings, DroppedTables dropped) {
        SequencedEntry entry = findOriginal();
        if (entry == null) {
            return Optional.empty();
        }
        for (String name : spellings) {
            CatalogTable droppedTable = dropped.findTable(name, entry.timestamp());
            if ((droppedTable != null ? droppedTable : catalog.findRelation(name)) instanceof CatalogTable table) {
                return Optional.of(table);
            }
        }
        return catalog.getTables().stream()
                .filter(table -> table.findDefinition(former -> spellings.contains(former.name()))
                        .isPresent())
                .findFirst();
    }

    private void sendFullBuilder() {
        if (builder.getTransactionCount() > 0) {
            sendCommitted();
        } else {
            hasOpenChunks = true;
            sendSegment(builder.buildChunk(), false);
        }
    }

    private void sendCommitted() {
        int transactionCount = builder.getTransactionCount();
        if (transactionCount > 0) {
            hasOpenChunks = false;
            sendSegment(builder.buildSegment(), true);
            sentTransactionCount += transactionCount;
        }
    }

    /** Waits for the capacity after the previous segment, so parsing overlaps with the hand-over. */
    private void sendSegment(ChangeSegment segment, boolean isLast) {
        input.startSegment();
        try {
            ValidSegment valid = ValidSegment.validate(segment, gateway.getCachedCatalog(), userName);
            capacity.join();
            capacity = isLast ? stream.appendSegment(valid) : stream.appendChunk(valid);
        } catch (LockstepException refusal) {
            capacity.join();
            capacity = stream.appendRefused(segment, isLast, refusal);
        }
    }
}
