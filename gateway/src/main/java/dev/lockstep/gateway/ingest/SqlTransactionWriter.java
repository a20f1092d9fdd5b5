package dev.lockstep.gateway.ingest;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.SegmentValidator;
import dev.lockstep.core.LockstepException;
import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.TransactionWriter;
import java.util.concurrent.CompletableFuture;

/** Saves one transaction of a SQL session, whose statements have been authorized already. */
public final class SqlTransactionWriter implements TransactionWriter, CommitListener {
    private final CatalogCache catalogs;
    private final IngestStream stream;
    private final SegmentValidator validator = SegmentValidator.forBoundStatements();
    private final CompletableFuture<Long> commitTimestamp = new CompletableFuture<>();

    public SqlTransactionWriter(IngestService service) {
        this.catalogs = service.catalogs;
        this.stream = service.openStream(this);
    }

    @Override
    public CompletableFuture<Void> appendChunk(ChangeSegment chunk) {
        return stream.appendChunk(validateChunk(chunk))
                .thenCompose(_ -> commitTimestamp.isDone()
                        ? commitTimestamp.thenAccept(_ -> {})
                        : CompletableFuture.completedFuture(null));
    }

    @Override
    public CompletableFuture<Long> commit(ChangeSegment lastChunk) {
        stream.appendSegment(validateChunk(lastChunk));
        return commitTimestamp.copy();
    }

    @Override
    public void handleCommit(int transactionCount, long timestamp, int firstIndex) {
        commitTimestamp.complete(timestamp);
    }

    @Override
    public void handleFailure(LockstepException failure) {
        commitTimestamp.completeExceptionally(failure);
    }

    private ValidSegment validateChunk(ChangeSegment chunk) {
        Catalog catalog = catalogs.getCatalog();
        return ValidSegment.validate(
                chunk, validator, id -> catalog.getTable(id).definition());
    }
}
