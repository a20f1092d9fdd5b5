package dev.lockstep.gateway.http;

import com.google.common.collect.Sets;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.json.JsonTransactionReader;
import dev.lockstep.change.json.TargetTable;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.gateway.Gateway;
import dev.lockstep.gateway.access.Principal;
import dev.lockstep.gateway.ingest.DroppedTables;
import dev.lockstep.gateway.ingest.IngestStream;
import dev.lockstep.gateway.ingest.ValidSegment;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.write.TableBinding;
import dev.lockstep.sequencer.SequencedEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses one request's lines into the segments of a stream. The request's thread owns it. */
final class TransactionUpload {
    /** An upload that is idle between two lines for this long releases its buffers. */
    private static final Duration BUFFER_IDLE_TIMEOUT = Duration.ofMillis(500);

    private final Gateway gateway;
    private final Principal principal;
    private final @Nullable String producerId;
    private final long firstSequence;
    private final TransactionReply reply;
    private final IngestStream stream;
    private final RequestBody body;
    private ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private MeteredBody input;
    private Catalog catalog;
    private CompletableFuture<Void> capacity = CompletableFuture.completedFuture(null);
    private long sentTransactionCount;
    private boolean hasOpenChunks;

    /** The definitions with which the builder's changes were parsed. */
    private Set<CatalogTable> parsedTables = Set.of();

    /** The oldest catalog version whose tables the reader may have cached. */
    private long readerVersion;

    /** The entry that the current line repeats, if the line names a table that has been dropped or revoked since. */
    private @Nullable SequencedEntry original;

    TransactionUpload(
            Gateway gateway,
            Principal principal,
            Catalog catalog,
            @Nullable String producerId,
            long firstSequence,
            RequestBody body,
            IngestStream stream,
            TransactionReply reply) {
        this.gateway = gateway;
        this.principal = principal;
        this.producerId = producerId;
        this.firstSequence = firstSequence;
        this.reply = reply;
        this.catalog = catalog;
        principal.checkCredentials(catalog, gateway);
        this.body = body;
        this.input = new MeteredBody(body, gateway.getIngest().getMemory(), principal.userName(), builder, reply);
        this.stream = stream;
    }

    /** Reads up to the first invalid line, and tells the reply what to expect. */
    void readLines() {
        JsonTransactionReader reader = createReader();
        long lineNumber = 1;
        try {
            for (; !reply.hasEnded() && body.startLine(); lineNumber++) {
                input.startLine();
                Catalog newest =
                        gateway.fetchWriteCatalog(body.getLineAgeMillis()).join();
                if (newest.getVersion() > readerVersion) {
                    sendCommitted();
                    catalog = newest;
                    reader = createReader();
                }
                if (reader.readTransaction(input)) {
                    builder.commitTransaction();
                }
                if (original != null && getSequence() > original.entry().getLastSequence()) {
                    // The reader caches tables, and the next line must not share a segment that cannot be submitted.
                    original = null;
                    sendCommitted();
                    reader = createReader();
                }
                if (!body.hasWholeLine()) {
                    sendCommitted();
                    if (!body.awaitInput(BUFFER_IDLE_TIMEOUT)) {
                        reader = replaceBuffers();
                    }
                } else if (hasOpenChunks || builder.isFull()) {
                    sendCommitted();
                }
            }
            sendCommitted();
            reply.setExpectedCount(sentTransactionCount);
        } catch (LockstepException | CompletionException | IOException failure) {
            // A broken upload is no final refusal, because its retry continues the epoch.
            ErrorCode truncationCode = producerId == null ? ErrorCode.INVALID_REQUEST : ErrorCode.OUTCOME_UNKNOWN;
            LockstepException cause = failure instanceof IOException
                    ? new LockstepException(truncationCode, String.valueOf(failure.getMessage()))
                    : LockstepException.from(failure);
            builder.rollBackTransaction();
            sendCommitted();
            stream.refuseNext(
                    new LockstepException(cause.getCode(), "line " + lineNumber + ": " + cause.getMessage(), cause));
        } finally {
            input.close();
        }
    }

    /** Replaces the empty builder, whose buffers have the size of its largest segment, and returns the new reader. */
    private JsonTransactionReader replaceBuffers() {
        input.close();
        builder = new ChangeSegmentBuilder();
        input = new MeteredBody(body, gateway.getIngest().getMemory(), principal.userName(), builder, reply);
        return createReader();
    }

    private JsonTransactionReader createReader() {
        readerVersion = catalog.getVersion();
        parsedTables = Set.of();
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
        CatalogTable table =
                producerId == null ? findCurrentTable(spellings) : findProducerTable(producerId, spellings);
        parsedTables = Sets.union(parsedTables, Set.of(table)).immutableCopy();
        return new TargetTable(table.definition(), table.defaults(), getMinInsertWidth(table), producerId == null);
    }

    /** Only a retry may omit an added column that needs a value, since it may have been applied before that. */
    private int getMinInsertWidth(CatalogTable table) {
        List<Column> columns = table.definition().columns();
        int requiredWidth = IntStream.range(table.getOriginalColumnCount(), columns.size())
                .filter(index -> !columns.get(index).nullable()
                        && table.defaults().get(index) instanceof Expression.Literal literal
                        && literal.value() == null)
                .map(index -> index + 1)
                .max()
                .orElse(0);
        if (requiredWidth > 0 && producerId != null) {
            loadOriginal(producerId);
        }
        return requiredWidth > 0 && original == null ? requiredWidth : table.getOriginalColumnCount();
    }

    private void loadOriginal(String producer) {
        if (original == null) {
            original = gateway.getIngest()
                    .findOriginal(producer, getSequence())
                    .join()
                    .orElse(null);
        }
    }

    /**
     * Throws a retryable error unless the lines mean the same under {@code newest}. With {@code isRepeatable}, they must also have the same encoding,
     * because a retry after their commit would be parsed with that catalog.
     */
    private static void checkParsedTables(Set<CatalogTable> tables, boolean isRepeatable, Catalog newest) {
        for (CatalogTable parsed : tables) {
            CatalogRelation relation = newest.findRelation(parsed.id());
            if (parsed.equals(relation) && parsed.equals(newest.findRelation(parsed.name()))) {
                continue;
            }
            TableBinding binding = TableBinding.forAllColumns(parsed);
            String conflict = binding.findConflict(newest);
            if (conflict == null
                    && relation instanceof CatalogTable current
                    && ((isRepeatable && !binding.keepsNames(current))
                            || !hasSameDefaults(parsed, current, isRepeatable))) {
                conflict = "a name or a default of table \"%s\" changed".formatted(parsed.name());
            }
            if (conflict != null) {
                throw LockstepException.format(
                        ErrorCode.UNAVAILABLE, "concurrent DDL has committed during the request: %s; retry", conflict);
            }
        }
    }

    /** The workers compute a default that uses {@code now()}, whereas the changes contain a constant one. */
    private static boolean hasSameDefaults(CatalogTable parsed, CatalogTable current, boolean includesConstants) {
        return parsed.definition().listVisibleColumns().stream()
                .filter(index -> includesConstants
                        || Expressions.containsNow(parsed.declaredDefaults().get(index)))
                .allMatch(index -> getUntypedDefault(parsed, index).equals(getUntypedDefault(current, index)));
    }

    /** Widening a column changes only the type of a constant default. */
    private static Object getUntypedDefault(CatalogTable table, int columnIndex) {
        Expression value = table.declaredDefaults().get(columnIndex);
        return value instanceof Expression.Literal literal ? Optional.ofNullable(literal.value()) : value;
    }

    /** A GRANT does not wait for the cached catalogs, so only a current one may refuse a line. */
    private CatalogTable findCurrentTable(List<String> spellings) {
        try {
            return findWritableTable(spellings);
        } catch (LockstepException refusal) {
            if (refusal.getCode() != ErrorCode.PERMISSION_DENIED) {
                throw refusal;
            }
            catalog = gateway.fetchCatalog().join();
            return findWritableTable(spellings);
        }
    }

    private CatalogTable findWritableTable(List<String> spellings) {
        String name = spellings.stream()
                .filter(spelling -> catalog.findRelation(spelling) != null)
                .findFirst()
                .orElse(spellings.getFirst());
        return catalog.getTable(ValidSegment.getWritableTable(catalog, principal.userName(), name)
                .id());
    }

    /** Returns the table that the name had when the line was applied, if it is a retry, and otherwise the current one. */
    private CatalogTable findProducerTable(String producer, List<String> spellings) {
        DroppedTables dropped = gateway.getIngest().loadDroppedTables(catalog).join();
        if (spellings.stream().anyMatch(dropped::hasTable)) {
            return findOriginalTable(producer, spellings, dropped).orElseGet(() -> findCurrentTable(spellings));
        }
        try {
            return findCurrentTable(spellings);
        } catch (LockstepException refusal) {
            return findOriginalTable(producer, spellings, dropped).orElseThrow(() -> refusal);
        }
    }

    private Optional<CatalogTable> findOriginalTable(String producer, List<String> spellings, DroppedTables dropped) {
        loadOriginal(producer);
        if (original != null) {
            for (String name : spellings) {
                CatalogTable droppedTable = dropped.findTable(name, original.timestamp());
                if ((droppedTable != null ? droppedTable : catalog.findRelation(name)) instanceof CatalogTable table) {
                    return Optional.of(table);
                }
            }
        }
        return Optional.empty();
    }

    private void sendFullBuilder() {
        sendCommitted();
        if (builder.isFull()) {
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
            Catalog newest = gateway.getCachedCatalog();
            principal.checkCredentials(newest, gateway);
            Set<CatalogTable> tables = parsedTables;
            Consumer<Catalog> tableCheck = later -> checkParsedTables(tables, producerId != null, later);
            tableCheck.accept(newest);
            ValidSegment valid =
                    ValidSegment.validate(segment, newest, principal.userName()).withCatalogCheck(tableCheck);
            capacity.join();
            capacity = isLast ? stream.appendSegment(valid) : stream.appendChunk(valid);
        } catch (LockstepException refusal) {
            capacity.join();
            capacity = stream.appendRefused(segment, isLast, refusal);
        }
    }
}
