package dev.lockstep.gateway.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.TransactionHashes;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogClient;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.transport.Lane;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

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

    /** See {@link DroppedTables#getIdentity} for {@code givenColumns}. */
    CompletableFuture<TransactionHashes> hashSegment(
            byte[] bytes, @Nullable PersistentMap<Integer, BitSet> givenColumns) {
        Catalog catalog = service.catalogs.getCatalog();
        return service.loadDroppedTables(catalog)
                .thenApplyAsync(
                        dropped -> TransactionHashes.hashSegment(
                                ChangeSegment.wrap(bytes), id -> dropped.getIdentity(id, catalog, givenColumns)),
                        executor)
                .whenCompleteAsync((_, _) -> {}, service.environment.getScheduler());
    }

    /** Returns the hash of each transaction. Chunks are read one after another, so any size takes the memory of one. */
    CompletableFuture<TransactionHashes> hashChunks(
            List<? extends PendingEntry.Chunk> chunks, @Nullable PersistentMap<Integer, BitSet> givenColumns) {
        CompletableFuture<TransactionHashes> hashes = hashChunk(chunks.getFirst(), givenColumns);
        for (PendingEntry.Chunk chunk : chunks.subList(1, chunks.size())) {
            hashes = hashes.thenCompose(prefix -> hashChunk(chunk, givenColumns).thenApply(prefix::appendChunk));
        }
        return hashes;
    }

    private CompletableFuture<TransactionHashes> hashChunk(
            PendingEntry.Chunk chunk, @Nullable PersistentMap<Integer, BitSet> givenColumns) {
        return switch (chunk) {
            case PendingEntry.SavedChunk(BlobSlice slice) ->
                log.read(slice, Lane.BULK).thenCompose(bytes -> hashSegment(bytes, givenColumns));
            case PendingEntry.HashedChunk(TransactionHashes hashes) -> completedFuture(hashes);
        };
    }
}
