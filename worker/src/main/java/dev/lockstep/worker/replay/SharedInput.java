package dev.lockstep.worker.replay;

import dev.lockstep.log.BlobSlice;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Lane;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;

/** Reads input for all replays of a worker, so that those that advance together read each slice once. Call it on the event loop. */
final class SharedInput {
    private static final long MAX_CACHED_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 32);

    private final LinkedHashMap<BlobSlice, CompletableFuture<byte[]>> readsBySlice = new LinkedHashMap<>();
    private ObjectClient blobs;
    private long cachedBytes;

    SharedInput(ObjectClient blobs) {
        this.blobs = blobs;
    }

    /** Returns the bytes of a slice, which the caller must not modify. */
    CompletableFuture<byte[]> readSlice(BlobSlice slice) {
        CompletableFuture<byte[]> read = readsBySlice.get(slice);
        if (read == null) {
            read = new CompletableFuture<>();
            readsBySlice.put(slice, read);
            blobs.readUntilDone(slice, Lane.BULK, read::complete);
            cachedBytes += slice.length();
            while (cachedBytes > MAX_CACHED_BYTES) {
                cachedBytes -= readsBySlice.pollFirstEntry().getKey().length();
            }
        }
        return read;
    }

    /** Frees the cache and abandons the reads in progress. */
    void clear() {
        blobs.close();
        blobs = blobs.createSibling("input");
        readsBySlice.clear();
        cachedBytes = 0;
    }
}
