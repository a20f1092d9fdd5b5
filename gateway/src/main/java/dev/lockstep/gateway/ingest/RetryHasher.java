package dev.lockstep.gateway.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.TransactionHashes;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogClient;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.transport.Lane;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Hashes retried transactions and their originals. Confined to the event loop, where its futures also complete. */
final class RetryHasher {
    private final IngestService service;
    private final LogClient log;
    private final Executor executor;

    RetryHasher(IngestService service, LogClient log) {
        this.service = service;
        this.log = log;
        this.executor = service.environment.createComputeExecutor("retry-hash");
    }

    CompletableFuture<TransactionHashes> hashSegment(byte[] bytes) {
        Catalog catalog = service.catalogs.getCatalog();
        return service.loadDroppedTables(catalog)
                .thenApplyAsync(
                        dropped -> TransactionHashes.hashSegment(
                                ChangeSegment.wrap(bytes), dropped.createTableHasher(catalog)),
                        executor)
                .whenCompleteAsync((_, _) -> {}, service.environment.getScheduler());
    }

    /** Returns the hash of each transaction. Chunks are read one after another, so any size takes the memory of one. */
    CompletableFuture<long[]> hashChunks(List<? extends PendingEntry.Chunk> chunks) {
        CompletableFuture<TransactionHashes> hashes = hashChunk(chunks.getFirst());
        for (PendingEntry.Chunk chunk : chunks.subList(1, chunks.size())) {
            hashes = hashes.thenCompose(prefix -> hashChunk(chunk).thenApply(prefix::appendChunk));
        }
        return hashes.thenApply(TransactionHashes::getHashes);
    }

    private CompletableFuture<TransactionHashes> hashChunk(PendingEntry.Chunk chunk) {
        return switch (chunk) {
            case PendingEntry.SavedChunk(BlobSlice slice) ->
                log.read(slice, Lane.BULK).thenCompose(this::hashSegment);
            case PendingEntry.HashedChunk(TransactionHashes hashes) -> completedFuture(hashes);
        };
    }
}
