package dev.lockstep.worker.input;

import dev.lockstep.log.BlobSlice;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Cancellable;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.Scheduler;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads of input that start before its commit. Blobs are immutable, so whichever record is committed may use those that it needs.
 */
final class StagedReads {
    private static final long MAX_SIZE_BYTES = 16 << 20;

    private record StagedRead(CompletableFuture<byte[]> bytes, Cancellable expiryTimer) {}

    private final Scheduler scheduler;
    private final ObjectClient blobs;
    private final Duration expiry;
    private final Counter usedBytes;
    private final Map<BlobSlice, StagedRead> reads = new HashMap<>();
    private long sizeBytes;

    /** {@code kind} labels the metric. A read that no record has used after {@code expiry} is freed. */
    StagedReads(Environment environment, ObjectClient blobs, String kind, Duration expiry) {
        this.scheduler = environment.getScheduler();
        this.blobs = blobs;
        this.expiry = expiry;
        this.usedBytes = environment.getMetrics().counter("lockstep.worker.input.staged.bytes", "kind", kind);
    }

    /** Starts reading {@code slice}, unless that would exceed the size limit. */
    void startRead(BlobSlice slice) {
        if (sizeBytes + slice.length() <= MAX_SIZE_BYTES && !reads.containsKey(slice)) {
            sizeBytes += slice.length();
            Cancellable timer = scheduler.schedule(expiry, () -> removeRead(slice));
            reads.put(slice, new StagedRead(blobs.readSlice(slice, Lane.LIVE), timer));
        }
    }

    /** Takes over the staged read of {@code slice}, or else starts one. The result never completes before this method returns. */
    CompletableFuture<byte[]> takeRead(BlobSlice slice) {
        StagedRead read = removeRead(slice);
        usedBytes.increment(read == null ? 0 : slice.length());
        CompletableFuture<byte[]> bytes = read == null ? blobs.readSlice(slice, Lane.LIVE) : read.bytes();
        return bytes.isDone() ? bytes.whenCompleteAsync((_, _) -> {}, scheduler) : bytes;
    }

    private @Nullable StagedRead removeRead(BlobSlice slice) {
        StagedRead read = reads.remove(slice);
        if (read != null) {
            sizeBytes -= slice.length();
            read.expiryTimer().cancel();
        }
        return read;
    }
}
