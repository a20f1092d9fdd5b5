package dev.lockstep.query;

import dev.lockstep.change.ChangeSegment;
import java.util.concurrent.CompletableFuture;

/** Uploads one transaction in chunks. Nothing is applied before the commit, so the caller may abandon it. */
public interface TransactionWriter {
    /** Adds the next changes. The future completes when the writer has capacity for another chunk. */
    CompletableFuture<Void> appendChunk(ChangeSegment chunk);

    /** Adds the last changes and completes with the commit timestamp once the transaction is saved. */
    CompletableFuture<Long> commit(ChangeSegment lastChunk);
}
