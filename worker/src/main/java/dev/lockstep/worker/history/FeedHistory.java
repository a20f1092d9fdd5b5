package dev.lockstep.worker.history;

import com.google.common.collect.Iterables;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.output.ViewSet;
import dev.lockstep.worker.rpc.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One replica's feed history: the recent timestamps in memory, and sealed chunks in memory or in the blob store.
 *
 * <p>The replica that writes checkpoints uploads each chunk as it is sealed. The other keeps its chunks in memory, as
 * far as its budget allows, until a checkpoint lists the same timestamps. After a change of the group count, a group
 * also serves the chunks of some former groups, which cover the same timestamps for other shards.
 *
 * <p>Retention is measured in {@link ServiceTime}. Expired history normally ends with the next checkpoint. While the log nodes' disks
 * are full it is discarded without one, because a checkpoint waits for the uploads and needs space itself.
 */
public final class FeedHistory implements AutoCloseable {
    private static final long CHUNK_BYTES = 4 << 20;
    private static final int MAX_PARALLEL_CHUNK_COUNT = 8;
    private static final long RECENT_MILLIS = 45_000;

    /** A refused remainder of up to this size may use the space that log nodes keep for checkpoints. */
    private static final long MAX_RESERVE_USE_BYTES = 32 << 20;

    /**
     * The history's calls to its replica.
     *
     * @param uploadListener runs when {@link #isFull} may have become false
     * @param hasPendingDrop whether a view's drop is committed at a timestamp that the replica has not completed
     * @param fullDisksListener runs while the disks are full
     */
    public record Callbacks(Runnable uploadListener, IntPredicate hasPendingDrop, Runnable fullDisksListener) {}

    private record UploadWaiter(long timestamp, Runnable listener) {}

    private final ServiceTime serviceTime;
    private final ObjectClient blobs;
    private final HistoryThreads threads;
    private long budgetBytes;
    private final Callbacks callbacks;
    private final List<HistoryChunk> chunks = new ArrayList<>();
    private final Deque<HistoryChunk> recentChunks = new ArrayDeque<>();
    private final List<CompletedTimestamp> openTimestamps = new ArrayList<>();

    /** The completed uploads that no adopted checkpoint covers, oldest first. */
    private final Deque<SectionUpload> leasedUploads = new ArrayDeque<>();

    private RetentionPolicy policy = RetentionPolicy.of(Catalog.EMPTY, List.of());
    private long startTimestamp;
    private long completedTimestamp;
    private long serviceMillis;
    private long openBytes;
    private long openDurationMillis;
    private long unsavedBytes;
    private boolean isWriter;
    private boolean areDisksFull;

    private BlobRanges deletedBlobs = BlobRanges.EMPTY;

    /** The chunks up to this timestamp are uploaded as {@link BlobKind#CHECKPOINT}; see {@link #MAX_RESERVE_USE_BYTES}. */
    private long reserveUseTimestamp;

    private @Nullable SectionUpload upload;
    private @Nullable UploadWaiter waiter;

    /** Keeps about {@code budgetBytes} of unsaved chunks. */
    public FeedHistory(Clock clock, ObjectClient blobs, HistoryThreads threads, long budgetBytes, Callbacks callbacks) {
        this.serviceTime = new ServiceTime(clock);
        this.blobs = blobs;
        this.threads = threads;
        this.budgetBytes = budgetBytes;
        this.callbacks = callbacks;
    }

    /** Changes the budget, which is less while the worker also runs another layout. */
    public void setBudgetBytes(long sizeBytes) {
        budgetBytes = sizeBytes;
        trimRecentChunks();
    }

    public void setPolicy(RetentionPolicy newPolicy) {
        policy = newPolicy;
    }

    /** Treats the sections in {@code blobs} as expired, also in a checkpoint that is adopted later. */
    public void setDeletedBlobs(BlobRanges blobs) {
        if (!blobs.equals(deletedBlobs)) {
            deletedBlobs = blobs;
            chunks.replaceAll(chunk -> chunk.discardDeleted(blobs));
        }
    }

    /** Adds each saved blob of this history to {@code neededBlobs} or to {@code expiredBlobs}. */
    public void collectBlobs(List<BlobId> neededBlobs, List<BlobId> expiredBlobs) {
        chunks.forEach(
                chunk -> chunk.collectBlobs(serviceMillis, policy.getFullDisksPolicy(), neededBlobs, expiredBlobs));
    }

    public void setWriter(boolean writesCheckpoints) {
        isWriter = writesCheckpoints;
        uploadNextSection();
    }

    public long getUnsavedBytes() {
        return unsavedBytes;
    }

    /**
     * Returns whether uploads have fallen so far behind that the next timestamp may not be computed. If the disks are full, one large
     * chunk does not stop the timestamps without input, since only they let it expire.
     */
    public boolean isFull(boolean hasInput) {
        long excessBytes = unsavedBytes - 2 * budgetBytes;
        return excessBytes > 0
                && (hasInput
                        || !areDisksFull
                        || chunks.stream().allMatch(chunk -> chunk.getMemoryBytes() < excessBytes));
    }

    /** Returns whether the log nodes have refused an upload for lack of space, and accepted none since. */
    public boolean areDisksFull() {
        return areDisksFull;
    }

    /** Adds the next timestamp, which has the deltas of all views. */
    public void append(CompletedTimestamp output) {
        long elapsedMillis = serviceTime.measureStepMillis(output);
        serviceMillis += elapsedMillis;
        openDurationMillis += elapsedMillis;
        openTimestamps.add(output);
        long sizeBytes = output.getSizeBytes();
        openBytes += sizeBytes;
        completedTimestamp = output.timestamp();
        // An array just above this size would take a second heap region.
        if (openBytes + sizeBytes >= CHUNK_BYTES) {
            sealChunk();
        }
    }

    /** Ends the open chunk. Every replica does so at each checkpoint, so that no chunk spans one. */
    public void sealChunk() {
        if (!openTimestamps.isEmpty()) {
            chunks.add(HistoryChunk.seal(openTimestamps, openDurationMillis, serviceMillis, policy));
            chunks.getLast().sections().forEach(section -> section.startEncoding(threads));
            cacheChunk(chunks.getLast());
            openTimestamps.clear();
            openBytes = 0;
            openDurationMillis = 0;
            uploadNextSection();
        }
    }

    /** Uploads the sealed chunks and then lists them, without what has expired. Supersedes any earlier call. */
    public void saveManifest(Consumer<HistoryManifest> receiver) {
        long timestamp = completedTimestamp;
        long checkpointServiceMillis = serviceMillis;
        waiter = new UploadWaiter(timestamp, () -> receiver.accept(describeChunks(timestamp, checkpointServiceMillis)));
        uploadNextSection();
    }

    /** Frees space for the next checkpoint after one has been abandoned for the lack of it. */
    public void handleAbandonedCheckpoint() {
        waiter = null;
        discardExpired();
        resumeUploads();
    }

    @Override
    public void close() {
        if (upload != null) {
            upload.client().close();
        }
    }

    /** Replaces the history up to {@code timestamp} by that of a complete checkpoint. */
    public void adoptCheckpoint(long timestamp, List<HistoryManifest> manifests) {
        long checkpointServiceMillis = chunks.stream()
                .filter(chunk -> chunk.throughTimestamp() == timestamp)
                .mapToLong(HistoryChunk::endServiceMillis)
                .findFirst()
                .orElse(serviceMillis);
        chunks.removeIf(chunk -> chunk.throughTimestamp() <= timestamp);
        cancelUploadIf(current -> current.throughTimestamp() <= timestamp);
        while (!leasedUploads.isEmpty() && leasedUploads.element().throughTimestamp() <= timestamp) {
            leasedUploads.remove().client().releaseWrites();
        }
        for (HistoryManifest manifest : manifests) {
            startTimestamp = Math.max(startTimestamp, manifest.startTimestamp());
            manifest.resolveStoredForm()
                    .chunks()
                    .forEach(chunk -> chunks.add(
                            HistoryChunk.restore(chunk, checkpointServiceMillis).discardDeleted(deletedBlobs)));
        }
        chunks.sort(Comparator.comparingLong(HistoryChunk::throughTimestamp));
        completedTimestamp = Math.max(completedTimestamp, timestamp);
        uploadNextSection();
    }

    /** Reads up to about {@code maxBytes} after {@code cursor}. Throws UNAVAILABLE if this replica has nothing after it. */
    public CompletableFuture<HistoryPage> read(ViewSelection selection, long cursor, long maxBytes, boolean isForFeed) {
        if (cursor >= completedTimestamp) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE, "cursor=%d is not below completedTimestamp=%d", cursor, completedTimestamp);
        }
        if (isForFeed) {
            checkRetention(selection.views(), cursor);
        }
        if (cursor < startTimestamp) {
            throw createExpiredError(cursor);
        }
        return readChunks(selection, cursor, maxBytes);
    }

    static LockstepException createExpiredError(long cursor) {
        return LockstepException.format(
                ErrorCode.CURSOR_EXPIRED, "cursor=%d is older than the retained feed history", cursor);
    }

    /** Gateways whose subscribers reconnect all read the recent chunks. These share their bytes with the unsaved ones. */
    private void cacheChunk(HistoryChunk sealed) {
        recentChunks.add(sealed.copyInMemory());
        trimRecentChunks();
    }

    private void trimRecentChunks() {
        long sizeBytes =
                recentChunks.stream().mapToLong(HistoryChunk::getMemoryBytes).sum();
        while (!recentChunks.isEmpty()
                && (sizeBytes > budgetBytes * 3 / 2
                        || serviceMillis - recentChunks.element().endServiceMillis() > RECENT_MILLIS)) {
            sizeBytes -= recentChunks.remove().getMemoryBytes();
        }
    }

    private void checkRetention(ViewSet views, long cursor) {
        HistoryChunk first = Iterables.getFirst(findChunksAfter(cursor), null);
        if (first != null) {
            long ageMillis = first.getCursorAgeMillis(cursor, serviceMillis);
            if (!Arrays.stream(views.ids()).allMatch(viewId -> policy.isRetained(viewId, cursor + 1, ageMillis))) {
                throw createExpiredError(cursor);
            }
        }
    }

    /** Reads, in parallel, as many consecutive chunks as {@code maxBytes} would hold if half of their rows are selected. */
    private CompletableFuture<HistoryPage> readChunks(ViewSelection selection, long cursor, long maxBytes) {
        int chunkCount = Math.clamp(2 * maxBytes / CHUNK_BYTES, 1, MAX_PARALLEL_CHUNK_COUNT);
        List<CompletableFuture<HistoryPage>> reads = new ArrayList<>();
        List<Long> ends = new ArrayList<>();
        for (long start = cursor; start < completedTimestamp && reads.size() < chunkCount; start = ends.getLast()) {
            List<HistoryChunk> found = findChunksAfter(start);
            reads.add(
                    found.isEmpty()
                            ? readOpenChunk(selection, start, maxBytes)
                            : readSealedChunks(found, selection, start, maxBytes));
            ends.add(found.stream()
                    .mapToLong(HistoryChunk::throughTimestamp)
                    .min()
                    .orElse(completedTimestamp));
        }
        return Futures.collectAll(reads).thenApply(pages -> {
            HistoryPage joined = pages.getFirst();
            for (int index = 1; index < pages.size() && joined.throughTimestamp() == ends.get(index - 1); index++) {
                joined = joined.append(pages.get(index));
            }
            return joined.truncate(maxBytes);
        });
    }

    private CompletableFuture<HistoryPage> readSealedChunks(
            List<HistoryChunk> found, ViewSelection selection, long cursor, long maxBytes) {
        return Futures.collectAll(found.stream()
                        .map(chunk -> chunk.fetch(blobs, selection.views(), cursor)
                                .thenCompose(decoder -> threads.selectRows(decoder, selection, maxBytes)))
                        .toList())
                .thenApply(HistoryPage::merge);
    }

    /** Returns the first chunk that ends after {@code cursor}, and those of other shards that overlap it. */
    private List<HistoryChunk> findChunksAfter(long cursor) {
        boolean isRecent = !recentChunks.isEmpty() && recentChunks.element().afterTimestamp() <= cursor;
        List<HistoryChunk> found = new ArrayList<>();
        for (HistoryChunk chunk : isRecent ? recentChunks : chunks) {
            if (chunk.throughTimestamp() > cursor
                    && (found.isEmpty()
                            || chunk.afterTimestamp() < found.getFirst().throughTimestamp())) {
                found.add(chunk);
            }
        }
        return found;
    }

    private CompletableFuture<HistoryPage> readOpenChunk(ViewSelection selection, long cursor, long maxBytes) {
        HistoryPage page = new HistoryPage(
                completedTimestamp,
                openTimestamps.stream()
                        .filter(entry -> entry.timestamp() > cursor)
                        .toList());
        return threads.selectRows(() -> page, selection, maxBytes);
    }

    private HistoryManifest describeChunks(long timestamp, long checkpointServiceMillis) {
        long manifestStart = startTimestamp;
        List<HistoryManifest.Chunk> stored = new ArrayList<>();
        for (HistoryChunk chunk : Iterables.filter(chunks, candidate -> candidate.throughTimestamp() <= timestamp)) {
            HistoryManifest.Chunk description = chunk.describe(checkpointServiceMillis, policy);
            if (stored.isEmpty()
                    && description.sections().stream()
                            .allMatch(section -> section.blobs().isEmpty())) {
                manifestStart = Math.max(manifestStart, chunk.throughTimestamp());
            } else {
                stored.add(description);
            }
        }
        return new HistoryManifest(manifestStart, stored).toStoredForm();
    }

    /** Uploads the oldest unsaved section if one is due, and notifies the waiter once its chunks are saved. */
    private void uploadNextSection() {
        HistorySection oldest = null;
        long oldestTimestamp = Long.MAX_VALUE;
        unsavedBytes = 0;
        for (HistoryChunk chunk : chunks.reversed()) {
            for (HistorySection section : chunk.sections()) {
                if (section.getUnsavedBytes() > 0) {
                    unsavedBytes += section.getUnsavedBytes();
                    oldest = section;
                    oldestTimestamp = chunk.throughTimestamp();
                }
            }
        }
        UploadWaiter current = waiter;
        if (current != null && current.timestamp < oldestTimestamp) {
            waiter = null;
            current.listener.run();
        }
        if (oldest != null && upload == null && (isWriter || waiter != null || unsavedBytes > budgetBytes)) {
            BlobKind kind = oldestTimestamp <= reserveUseTimestamp ? BlobKind.CHECKPOINT : BlobKind.HISTORY;
            ObjectClient client = blobs.createSibling("history/" + policy.getRetentionClass(oldest.getViews()));
            startUpload(new SectionUpload(oldest, oldestTimestamp, kind, client));
        }
    }

    private void startUpload(SectionUpload started) {
        upload = started;
        started.client().setFullDisksListener(this::handleFullDisks);
        started.section().compress(threads, compressed -> {
            if (started.equals(upload)) {
                writeSection(started, compressed);
            }
        });
    }

    private void writeSection(SectionUpload started, SectionCodec.EncodedSection compressed) {
        started.client().writeObject(compressed.bytes(), started.kind(), object -> {
            started.section().markSaved(compressed.headerBytes(), object.blobs());
            leasedUploads.add(started);
            upload = null;
            areDisksFull = false;
            resumeUploads();
        });
    }

    private void resumeUploads() {
        uploadNextSection();
        callbacks.uploadListener.run();
    }

    private void handleFullDisks() {
        areDisksFull = true;
        if (isFull(true)) {
            // No further input is computed until history expires, so the timestamps cannot measure its age.
            serviceMillis += serviceTime.measureStallMillis();
        }
        callbacks.fullDisksListener.run();
        discardExpired();
        if (chunks.stream().mapToLong(HistoryChunk::getMemoryBytes).sum() <= MAX_RESERVE_USE_BYTES) {
            reserveUseTimestamp = completedTimestamp;
            cancelUploadIf(current -> current.kind() == BlobKind.HISTORY);
        }
        resumeUploads();
    }

    /** Discards the unsaved history that no cursor may need any more. The coordinator has the saved history deleted. */
    private void discardExpired() {
        for (int index = 0; index < chunks.size(); index++) {
            HistoryChunk chunk = chunks.get(index);
            HistoryChunk remaining =
                    chunk.discardUnsaved(serviceMillis, policy.getFullDisksPolicy(), callbacks.hasPendingDrop);
            chunks.set(index, remaining);
            if (chunk.sections().stream()
                    .anyMatch(section -> section.getUnsavedBytes() > 0
                            && !remaining.sections().contains(section))) {
                recentChunks.clear();
            }
        }
        cancelUploadIf(
                current -> chunks.stream().noneMatch(chunk -> chunk.sections().contains(current.section())));
    }

    private void cancelUploadIf(Predicate<SectionUpload> condition) {
        if (upload != null && condition.test(upload)) {
            upload.client().releaseWrites();
            upload = null;
        }
    }
}
