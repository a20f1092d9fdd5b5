package dev.lockstep.storage;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogClient;
import dev.lockstep.transport.Lane;
import java.util.concurrent.CompletableFuture;

/** Stores blobs on the log nodes. */
public record LogObjectStore(LogClient log) implements ObjectStore {
    @Override
    public CompletableFuture<?> writeBlob(BlobId blob, byte[] data, BlobKind kind) {
        return log.write(data, kind, () -> blob);
    }

    @Override
    public CompletableFuture<byte[]> readSlice(BlobSlice slice, Lane lane) {
        return log.read(slice, lane);
    }
}
