package dev.lockstep.worker.input;

import dev.lockstep.log.BlobSlice;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Lane;
import dev.lockstep.worker.storage.BlobAccess;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The chunks of large transactions that a replica reads during their upload, so that their step does not wait for them. */
final class StagedChunks {
    private static final long MAX_SIZE_BYTES = 16 << 20;

    /** Frees the chunks of a transaction that was abandoned. */
    private static final Duration EXPIRY = Duration.ofSeconds(10);

    private record StagedRead(CompletableFuture<byte[]> bytes, Cancellable expiryTimer) {}

    private final BlobAccess blobs;
    private final Counter usedBytes;
    private final Map<BlobSlice, StagedRead> reads = new HashMap<>();
    private long sizeBytes;

    StagedChunks(BlobAccess blobs) {
        this.blobs = blobs;
        this.usedBytes = blobs.getEnvironment().getMetrics().counter("lockstep.worker.input.staged.bytes");
    }

    /** Starts reading {@code chunk}, unless that would exceed the size limit. */
    void addChunk(BlobSlice chunk) {
        if (sizeBytes + chunk.length() <= MAX_SIZE_BYTES && !reads.containsKey(chunk)) {
            sizeBytes += chunk.length();
            Cancellable timer = blobs.getEnvironment().getScheduler().schedule(EXPIRY, () -> removeChunk(chunk));
            reads.put(chunk, new StagedRead(blobs.read(chunk, Lane.LIVE), timer));
        }
    }

    /** Removes and returns the read of {@code chunk}, which may be incomplete or have failed, or returns null. */
    @Nullable
    CompletableFuture<byte[]> takeChunk(BlobSlice chunk) {
        StagedRead read = removeChunk(chunk);
        if (read == null) {
            return null;
        }
        usedBytes.increment(chunk.length());
        return read.bytes();
    }

    private @Nullable StagedRead removeChunk(BlobSlice chunk) {
        StagedRead read = reads.remove(chunk);
        if (read != null) {
            sizeBytes -= chunk.length();
            read.expiryTimer().cancel();
        }
        return read;
    }
}
