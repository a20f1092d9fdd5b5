package dev.lockstep.storage;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogClient;
import dev.lockstep.transport.Lane;
import java.util.concurrent.CompletableFuture;

/**
 * Durable storage of immutable blobs, of which {@link ObjectClient} composes objects.
 *
 * <p>Call it on the event loop, where its futures also complete. Each call makes one attempt, and returns only verified bytes.
 */
public interface ObjectStore {
    /** Stores {@code data} durably as {@code blob}. A retry must have the same data. */
    CompletableFuture<?> writeBlob(BlobId blob, byte[] data, BlobKind kind);

    /** Reads {@code slice}, truncated at the end of its blob. */
    CompletableFuture<byte[]> readSlice(BlobSlice slice, Lane lane);

    /** Reads a whole blob on the bulk lane. */
    default CompletableFuture<byte[]> readBlob(BlobId blob) {
        return readSlice(new BlobSlice(blob, 0, LogClient.MAX_BLOB_BYTES), Lane.BULK);
    }
}
