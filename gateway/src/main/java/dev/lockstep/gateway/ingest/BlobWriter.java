package dev.lockstep.gateway.ingest;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes segments to the log. Small segments share a blob, so that the cost of fsyncs and messages does not grow with
 * the number of producers. Large ones get blobs of their own, only a few at a time, and small ones overtake them.
 * Confined to the event loop.
 */
final class BlobWriter {
    private static final long MIN_BLOB_SPACING_NANOS = Duration.ofMillis(3).toNanos();
    private static final int LARGE_SEGMENT_BYTES = 48 << 10;
    private static final int MAX_SHARED_BLOB_BYTES = 1 << 20;
    private static final int MAX_SHARED_WRITE_COUNT = 8;
    private static final int MAX_LARGE_WRITE_COUNT = 6;
    private static final long MAX_UNWRITTEN_BYTES = 256 << 20;

    private record Item(byte[] bytes, CompletableFuture<BlobSlice> slice) {}

    private final Environment environment;
    private final LogClient log;
    private final Deque<Item> smallItems = new ArrayDeque<>();
    private final Deque<Item> largeItems = new ArrayDeque<>();
    private int sharedWriteCount;
    private int largeWriteCount;
    private long unwrittenBytes;
    private long nextSharedWriteNanos;
    private boolean isSharedWriteScheduled;

    BlobWriter(Environment environment, LogClient log) {
        this.environment = environment;
        this.log = log;
        this.nextSharedWriteNanos = environment.getClock().getNanos();
    }

    /** Completes once a majority of the segment's copies is durable. */
    CompletableFuture<BlobSlice> writeSegment(byte[] bytes) {
        if (unwrittenBytes > MAX_UNWRITTEN_BYTES) {
            return CompletableFuture.failedFuture(LockstepException.format(
                    ErrorCode.OVERLOADED, "%d bytes are waiting for the log; retry later", unwrittenBytes));
        }
        Item item = new Item(bytes, new CompletableFuture<>());
        unwrittenBytes += bytes.length;
        (bytes.length < LARGE_SEGMENT_BYTES ? smallItems : largeItems).add(item);
        startWrites();
        return item.slice();
    }

    private void startWrites() {
        while (largeWriteCount < MAX_LARGE_WRITE_COUNT && !largeItems.isEmpty()) {
            largeWriteCount++;
            Item item = largeItems.remove();
            writeBlob(item.bytes(), List.of(item), () -> largeWriteCount--);
        }
        if (!isSharedWriteScheduled && sharedWriteCount < MAX_SHARED_WRITE_COUNT && !smallItems.isEmpty()) {
            isSharedWriteScheduled = true;
            long delayNanos =
                    Math.max(0, nextSharedWriteNanos - environment.getClock().getNanos());
            environment.getScheduler().schedule(Duration.ofNanos(delayNanos), this::writeSharedBlob);
        }
    }

    private void writeSharedBlob() {
        List<Item> items = new ArrayList<>();
        ByteWriter blob = new ByteWriter((int) Math.min(MAX_SHARED_BLOB_BYTES, unwrittenBytes));
        while (!smallItems.isEmpty() && blob.getSize() < MAX_SHARED_BLOB_BYTES - LARGE_SEGMENT_BYTES) {
            items.add(smallItems.remove());
            blob.writeRaw(items.getLast().bytes());
        }
        isSharedWriteScheduled = false;
        nextSharedWriteNanos = environment.getClock().getNanos() + MIN_BLOB_SPACING_NANOS;
        sharedWriteCount++;
        writeBlob(blob.toByteArray(), items, () -> sharedWriteCount--);
        startWrites();
    }

    private void writeBlob(byte[] blob, List<Item> items, Runnable slotRelease) {
        CompletableFuture<BlobId> written = log.write(blob, Lane.LIVE).whenComplete((_, _) -> {
            unwrittenBytes -= blob.length;
            slotRelease.run();
            environment.getScheduler().execute(this::startWrites);
        });
        environment.whenComplete(
                written,
                blobId -> {
                    int offset = 0;
                    for (Item item : items) {
                        item.slice().complete(new BlobSlice(blobId, offset, item.bytes().length));
                        offset += item.bytes().length;
                    }
                },
                failure -> items.forEach(item -> item.slice().completeExceptionally(failure)));
    }
}
