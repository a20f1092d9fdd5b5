package dev.lockstep.gateway.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import dev.lockstep.dataflow.read.Extent;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.SharedRun;
import dev.lockstep.dataflow.read.StoredRelation;
import dev.lockstep.dataflow.read.StoredRowReader;
import dev.lockstep.gateway.snapshot.ExportReader.ByteRange;
import dev.lockstep.query.RowScan;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.worker.rpc.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Fetches the bytes that a {@link StoredRowReader} needs, a bounded amount for each call. Confined to the event loop. */
final class StoredScan implements RowScan {
    private static final int MAX_PARALLEL_READ_COUNT = 128;
    private static final long MAX_READ_BYTES = 4 << 20;

    /** Bounds the time for which one call occupies a thread to a few milliseconds. */
    private static final int MAX_PAGE_COUNT = 16;

    private final ExportReader objects;
    private final ExportManifest manifest;
    private final StoredRowReader rows;
    private final Deque<StoredRelation.Part> unindexedParts = new ArrayDeque<>();
    private final Deque<PendingRead> pendingReads = new ArrayDeque<>();
    private long retainedBytes;

    private record PendingRead(ByteRange range, Consumer<byte[]> receiver) {}

    StoredScan(ExportReader objects, ExportManifest manifest, StoredRowReader rows) {
        this.objects = objects;
        this.manifest = manifest;
        this.rows = rows;
        rows.selectParts().forEach(rows.isLookup() ? unindexedParts::add : part -> addBlocks(part.blocks()));
        for (SharedRun run : rows.selectSharedRuns()) {
            pendingReads.add(new PendingRead(
                    new ByteRange(manifest.locateObject(ObjectLocator.decode(run.locator())), 0, run.length()),
                    rows::addSharedRun));
        }
    }

    @Override
    public CompletableFuture<Result> fetchPages() {
        CompletableFuture<?> input =
                rows.hasPendingRows() ? completedFuture(true) : readIndexes().thenCompose(_ -> readRows());
        return input.thenCompose(_ -> objects.getThreads().submitTask(this::decodePages));
    }

    private CompletableFuture<?> readIndexes() {
        List<CompletableFuture<List<Extent>>> reads = new ArrayList<>();
        while (pendingReads.isEmpty() && !unindexedParts.isEmpty() && reads.size() < MAX_PARALLEL_READ_COUNT) {
            StoredRelation.Part part = unindexedParts.remove();
            reads.add(objects.readMetadata(manifest, part.index(), bytes -> bytes, byte[].class)
                    .thenCompose(index -> objects.getThreads().submitTask(() -> rows.selectBlocks(part, index))));
        }
        return Futures.collectAll(reads)
                .thenAccept(extents -> Iterables.concat(extents).forEach(this::addBlocks));
    }

    private void addBlocks(Extent blocks) {
        pendingReads.add(new PendingRead(ByteRange.of(manifest, blocks), rows::addBlocks));
    }

    private CompletableFuture<?> readRows() {
        List<CompletableFuture<Runnable>> reads = new ArrayList<>();
        for (retainedBytes = 0;
                !pendingReads.isEmpty() && retainedBytes < MAX_READ_BYTES && reads.size() < MAX_PARALLEL_READ_COUNT; ) {
            PendingRead read = pendingReads.remove();
            retainedBytes += read.range.length();
            reads.add(objects.readRange(read.range).thenApply(bytes -> () -> read.receiver.accept(bytes)));
        }
        return Futures.collectAll(reads).thenAccept(deliveries -> deliveries.forEach(Runnable::run));
    }

    private Result decodePages() {
        List<ReadPage> pages = new ArrayList<>();
        for (long sizeBytes = 0;
                rows.hasPendingRows() && sizeBytes < ReadPage.TARGET_BYTES && pages.size() < MAX_PAGE_COUNT;
                sizeBytes += pages.getLast().getSizeBytes()) {
            pages.add(rows.readPage());
        }
        boolean isLast = !rows.hasPendingRows() && pendingReads.isEmpty() && unindexedParts.isEmpty();
        return new Result(pages, isLast, isLast ? 0 : retainedBytes);
    }
}
