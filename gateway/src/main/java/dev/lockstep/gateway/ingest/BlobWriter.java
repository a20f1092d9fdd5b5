package dev.lockstep.gateway.ingest;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Bytes;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.LogClient;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.LatencyStage;
import dev.lockstep.transport.StageTimer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes segments to the log. The small segments of a batch share a blob, so that the cost of fsyncs and messages does not grow with
 * the number of producers. Large ones get blobs of their own, only a few at a time, and small ones overtake them.
 * A stream's segments are adjacent in a shared blob, as they are in the timestamp, so that workers read them together.
 * Confined to the event loop.
 */
final class BlobWriter {

    private static final int LARGE_SEGMENT_BYTES = 128 << 10;
    private static final int LARGE_CHUNK_BYTES = 48 << 10;
    private static final int SHARED_BLOB_BYTES = 512 << 10;
    private static final int MAX_SHARED_WRITE_COUNT = 8;
    private static final int MAX_LARGE_WRITE_COUNT = 6;

    /** Keeps the blobs in flight well below what the network queues for one log node. */
    private static final long MAX_LARGE_WRITE_BYTES = 16 << 20;

    private record Item(IngestStream stream, byte[] bytes, long queuedNanos, CompletableFuture<BlobSlice> slice) {}

    private final Environment environment;
    private final LogClient log;
    private final BatchScheduler scheduler;
    private final StageTimer batchTimer;
    private final StageTimer writeTimer;
    private final Deque<Item> smallItems = new ArrayDeque<>();
    private final Deque<Item> largeItems = new ArrayDeque<>();
    private final List<CompletableFuture<BlobSlice>> openBatchSlices = new ArrayList<>();
    private int sharedWriteCount;
    private int largeWriteCount;
    private long largeWriteBytes;
    private long smallItemBytes;
    /** The number of leading {@link #smallItems} whose batch is closed. */
    private int closedItemCount;

    BlobWriter(Environment environment, SequencerClient sequencer) {
        this.environment = environment;
        this.log = sequencer.getLogClient();
        this.scheduler = new BatchScheduler(
                environment, sequencer::getBatchInterval, this::writeBatch, sequencer::reportBatchEnd);
        this.batchTimer = LatencyStage.BATCH.createTimer(environment);
        this.writeTimer = LatencyStage.LOG_WRITE.createTimer(environment);
        sequencer.setBatchRequestHandler(scheduler::handleRequest);
    }

    BatchScheduler getScheduler() {
        return scheduler;
    }

    /** Completes once a majority of the segment's copies is durable. A chunk is a part of a large transaction. */
    CompletableFuture<BlobSlice> writeSegment(
            IngestStream stream, byte[] bytes, boolean isChunk, boolean isSynchronous) {

        Item item = new Item(stream, bytes, environment.getClock().getNanos(), new CompletableFuture<>());

        if (bytes.length < (isChunk ? LARGE_CHUNK_BYTES : LARGE_SEGMENT_BYTES)) {
            smallItems.add(item);
            smallItemBytes += bytes.length;
            openBatchSlices.add(item.slice());
            scheduler.addSegment(isSynchronous);
        } else {
            largeItems.add(item);
        }
        startWrites();
        return item.slice();
    }

    private void startWrites() {
        while (largeWriteCount < MAX_LARGE_WRITE_COUNT
                && !largeItems.isEmpty()
                && (largeWriteCount == 0
                        || largeWriteBytes + largeItems.getFirst().bytes().length <= MAX_LARGE_WRITE_BYTES)) {
            largeWriteCount++;
            Item item = largeItems.remove();
            largeWriteBytes += item.bytes().length;
            writeBlob(item.bytes(), List.of(item), () -> {
                largeWriteCount--;
                largeWriteBytes -= item.bytes().length;
            });
        }
        while (sharedWriteCount < MAX_SHARED_WRITE_COUNT
                && (closedItemCount > 0 || smallItemBytes >= SHARED_BLOB_BYTES)) {
            writeSharedBlob();
        }
    }

    private CompletableFuture<?> writeBatch() {
        CompletableFuture<?> written = CompletableFuture.allOf(openBatchSlices.toArray(CompletableFuture<?>[]::new));
        openBatchSlices.clear();
        closedItemCount = smallItems.size();
        startWrites();
        // The streams' own callbacks on the last slice may run after this one.
        return written.whenCompleteAsync((_, _) -> {}, environment.getScheduler());
    }

    private void writeSharedBlob() {
        ListMultimap<IngestStream, Item> itemsByStream =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        long sizeBytes = 0;
        while (!smallItems.isEmpty() && sizeBytes < SHARED_BLOB_BYTES) {
            Item item = smallItems.remove();
            itemsByStream.put(item.stream(), item);
            sizeBytes += item.bytes().length;
        }
        smallItemBytes -= sizeBytes;
        closedItemCount = Math.max(0, closedItemCount - itemsByStream.size());
        sharedWriteCount++;
        List<Item> items = List.copyOf(itemsByStream.values());
        writeBlob(
                Bytes.concat(items.stream().map(Item::bytes).toArray(byte[][]::new)), items, () -> sharedWriteCount--);
    }

    private void writeBlob(byte[] blob, List<Item> items, Runnable slotRelease) {
        long startNanos = environment.getClock().getNanos();
        items.forEach(item -> batchTimer.recordSince(item.queuedNanos()));
        CompletableFuture<BlobId> written = log.write(blob, BlobKind.INPUT).whenComplete((_, _) -> {
            writeTimer.recordSince(startNanos);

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
