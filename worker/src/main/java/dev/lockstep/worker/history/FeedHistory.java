package dev.lockstep.worker.history;

import com.google.common.collect.Iterables;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.Clock;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSelection;
import dev.lockstep.worker.output.ViewSet;
import dev.lockstep.worker.rpc.Futures;
import dev.lockstep.worker.storage.BlobAccess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One replica's feed history: the recent timestamps in memory, and sealed chunks in memory or in the blob store.
 *
 * <p>The replica that writes checkpoints uploads its chunks in compressed runs. The other keeps its chunks in memory, as
 * far as its budget allows, until a checkpoint lists the same timestamps. After a change of the group count, a group
 * also serves the chunks of some former groups, which cover the same timestamps for other shards.
 *
 * <p>Retention is measured in service time, which advances only as fast as both the timestamps and the local clock do,
 * and by a bounded amount for each timestamp. An outage therefore does not count.
 */
public final class FeedHistory {
    private static final long CHUNK_BYTES = HistorySection.BLOB_BYTES;
    private static final int MAX_PAGE_CHUNK_COUNT = 8;
    private static final long RECENT_MILLIS = 45_000;
    private static final long MAX_SERVICE_MILLIS_PER_TIMESTAMP = 1_000;

    private final Clock clock;
    private final BlobAccess blobs;
    private final HistoryFilter filter;
    private final long budgetBytes;
    private final HistoryUploader uploader;
    private final List<HistoryChunk> storedChunks = new ArrayList<>();

    /** The consecutive chunks before the open one that are recent or unsaved. Reconnecting subscribers read these. */
    private final Deque<HistoryChunk> recentChunks = new ArrayDeque<>();

    private final List<CompletedTimestamp> openTimestamps = new ArrayList<>();

    private long startTimestamp;

    /** Where this group's history begins. After a split, other groups serve the timestamps before it. */
    private long coverageStartTimestamp;

    private long completedTimestamp;
    private long serviceMillis;
    private long lastAppendMillis;
    private long openBytes;
    private long openDurationMillis;
    private long recentBytes;

    /** Keeps about {@code budgetBytes} of unsaved chunks, and runs {@code uploadListener} after each upload. */
    public FeedHistory(Clock clock, BlobAccess blobs, HistoryFilter filter, long budgetBytes, Runnable uploadListener) {
        this.clock = clock;
        this.blobs = blobs;
        this.filter = filter;
        this.budgetBytes = budgetBytes;
        this.uploader = new HistoryUploader(blobs, filter, budgetBytes, chunk -> {
            storedChunks.add(chunk);
            uploadListener.run();
        });
        this.lastAppendMillis = clock.getMonotonicMillis();
    }

    public void setPolicy(RetentionPolicy newPolicy) {
        uploader.setPolicy(newPolicy);
    }

    public void setWriter(boolean writesCheckpoints) {
        uploader.setWriter(writesCheckpoints);
    }

    public long getUnsavedBytes() {
        return uploader.getUnsavedBytes();
    }

    /** Returns whether uploads have fallen so far behind that no further timestamp may be computed. */
    public boolean isFull() {
        return getUnsavedBytes() > 2 * budgetBytes;
    }

    /** Adds the next timestamp, which has the deltas of all views. */
    public void append(CompletedTimestamp output) {
        long sizeBytes = output.getSizeBytes();
        if (openBytes + sizeBytes > CHUNK_BYTES) {
            sealOpenChunk();
        }
        long nowMillis = clock.getMonotonicMillis();
        long elapsedMillis = Math.min(
                MAX_SERVICE_MILLIS_PER_TIMESTAMP,
                Math.min(output.timestamp() - output.previousTimestamp(), nowMillis - lastAppendMillis));
        // Time that a timestamp did not use is carried over, as steps do not finish at even intervals.
        lastAppendMillis = Math.max(lastAppendMillis + elapsedMillis, nowMillis - MAX_SERVICE_MILLIS_PER_TIMESTAMP);
        serviceMillis += elapsedMillis;
        openDurationMillis += elapsedMillis;
        openTimestamps.add(output);
        openBytes += sizeBytes;
        completedTimestamp = output.timestamp();
        if (openBytes >= CHUNK_BYTES) {
            sealOpenChunk();
        }
    }

    /** Ends the open chunk. Every replica does so at each checkpoint, so that no chunk spans one. */
    public void sealChunk() {
        uploader.addCheckpoint(completedTimestamp);
        sealOpenChunk();
    }

    /** Uploads the sealed chunks and then lists them, without what has expired. Supersedes any earlier call. */
    public void saveManifest(Consumer<HistoryManifest> receiver) {
        long timestamp = completedTimestamp;
        long checkpointServiceMillis = serviceMillis;
        uploader.saveChunks(timestamp, () -> receiver.accept(describeChunks(timestamp, checkpointServiceMillis)));
    }

    /** Replaces the history up to {@code timestamp} by that of a complete checkpoint. */
    public void adoptCheckpoint(long timestamp, List<HistoryManifest> manifests) {
        long checkpointServiceMillis = Stream.concat(storedChunks.stream(), recentChunks.stream())
                .filter(chunk -> chunk.throughTimestamp() == timestamp)
                .mapToLong(HistoryChunk::endServiceMillis)
                .findFirst()
                .orElse(serviceMillis);
        storedChunks.removeIf(chunk -> chunk.throughTimestamp() <= timestamp);
        for (HistoryManifest manifest : manifests) {
            startTimestamp = Math.max(startTimestamp, manifest.startTimestamp());
            manifest.chunks().forEach(chunk -> storedChunks.add(HistoryChunk.restore(chunk, checkpointServiceMillis)));
        }
        storedChunks.sort(Comparator.comparingLong(HistoryChunk::throughTimestamp));
        coverageStartTimestamp =
                storedChunks.stream().mapToLong(HistoryChunk::afterTimestamp).reduce(timestamp, Math::min);
        completedTimestamp = Math.max(completedTimestamp, timestamp);
        uploader.markSaved(timestamp);
        uploader.startUploadIfDue();
    }

    /** Reads this group's share of {@code request}. Throws UNAVAILABLE if this replica has not computed it yet. */
    public CompletableFuture<HistoryPage> readPage(HistoryRequest request) {
        ViewSelection selection = request.selection();
        long cursor = request.afterTimestamp();
        long requiredTimestamp = Math.max(cursor + 1, request.mergedThroughTimestamp());
        if (requiredTimestamp > completedTimestamp) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "timestamp=%d is above completedTimestamp=%d",
                    requiredTimestamp,
                    completedTimestamp);
        }
        if (request.isForFeed()) {
            checkRetention(selection.views(), cursor);
        }
        if (cursor < startTimestamp) {
            throw createExpiredError(cursor);
        }
        long maxBytes = request.getShareBytes(1);
        return request.mergedThroughTimestamp() == 0
                ? readChunks(
                        selection, cursor, maxBytes, Math.clamp(2 * maxBytes / CHUNK_BYTES, 1, MAX_PAGE_CHUNK_COUNT))
                : mergeChunks(request, cursor, new DeltaMerger(selection, requiredTimestamp, maxBytes));
    }

    static LockstepException createExpiredError(long cursor) {
        return LockstepException.format(
                ErrorCode.CURSOR_EXPIRED, "cursor=%d is older than the retained feed history", cursor);
    }

    private void sealOpenChunk() {
        if (openTimestamps.isEmpty()) {
            return;
        }
        HistoryChunk sealed = HistoryChunk.seal(openTimestamps, openDurationMillis, serviceMillis);
        openTimestamps.clear();
        openBytes = 0;
        openDurationMillis = 0;
        recentChunks.add(sealed);
        recentBytes += sealed.getMemoryBytes();
        uploader.addChunk(sealed);
        while (uploader.isSaved(recentChunks.element().throughTimestamp())
                && (recentBytes > budgetBytes * 3 / 2
                        || serviceMillis - recentChunks.element().endServiceMillis() > RECENT_MILLIS)) {
            recentBytes -= recentChunks.remove().getMemoryBytes();
        }
    }

    private void checkRetention(ViewSet views, long cursor) {
        HistoryChunk first = Iterables.getFirst(findChunksAfter(cursor), null);
        if (first != null) {
            long ageMillis = first.getCursorAgeMillis(cursor, serviceMillis);
            if (!Arrays.stream(views.ids())
                    .allMatch(viewId -> uploader.getPolicy().isRetained(viewId, cursor + 1, ageMillis))) {
                throw createExpiredError(cursor);
            }
        }
    }

    /** Reads up to {@code chunkCount} chunks. A stored one may fill the page, so those are read one after another. */
    private CompletableFuture<HistoryPage> readChunks(
            ViewSelection selection, long cursor, long maxBytes, int chunkCount) {
        if (chunkCount == 1 || isRecent(cursor)) {
            return readInParallel(selection, cursor, maxBytes, chunkCount);
        }
        return readInParallel(selection, cursor, maxBytes, 1).thenCompose(page -> {
            long next = page.throughTimestamp();
            return 2 * page.getSizeBytes() > maxBytes || next < startTimestamp || next >= completedTimestamp
                    ? CompletableFuture.completedFuture(page)
                    : readChunks(selection, next, maxBytes - page.getSizeBytes(), chunkCount - 1)
                            .thenApply(page::append);
        });
    }

    private CompletableFuture<HistoryPage> readInParallel(
            ViewSelection selection, long cursor, long maxBytes, int chunkCount) {
        List<CompletableFuture<HistoryPage>> reads = new ArrayList<>();
        List<Long> ends = new ArrayList<>();
        for (long start = cursor; start < completedTimestamp && reads.size() < chunkCount; start = ends.getLast()) {
            List<HistoryChunk> found = findChunksAfter(start);
            reads.add(fetchChunks(found, selection.views(), start)
                    .thenCompose(decoder -> filter.selectRows(decoder, selection, maxBytes)));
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

    /** Adds one chunk after another to {@code merger}, from {@code cursor} on. */
    private CompletableFuture<HistoryPage> mergeChunks(HistoryRequest request, long cursor, DeltaMerger merger) {
        if (cursor >= request.mergedThroughTimestamp()) {
            return filter.runTask(merger::buildPage);
        }
        if (cursor < startTimestamp) {
            throw createExpiredError(cursor);
        }
        return fetchChunks(findChunksAfter(cursor), request.selection().views(), cursor)
                .thenCompose(decoder -> filter.runTask(() -> {
                    HistoryPage page = decoder.get();
                    merger.addPage(page);
                    return page.throughTimestamp();
                }))
                .thenCompose(next -> mergeChunks(request, next, merger));
    }

    /** Fetches the chunks that follow {@code cursor}, or the open one if there are none; see {@link HistoryChunk#fetch}. */
    private CompletableFuture<Supplier<HistoryPage>> fetchChunks(List<HistoryChunk> found, ViewSet views, long cursor) {
        checkContiguous(found, cursor);
        if (found.isEmpty()) {
            HistoryPage page = new HistoryPage(
                    completedTimestamp,
                    openTimestamps.stream()
                            .filter(entry -> entry.timestamp() > cursor)
                            .toList());
            return CompletableFuture.completedFuture(() -> page);
        }
        return Futures.collectAll(found.stream()
                        .map(chunk -> chunk.fetch(blobs, views, cursor))
                        .toList())
                .thenApply(decoders -> () ->
                        HistoryPage.merge(decoders.stream().map(Supplier::get).toList()));
    }

    /** Throws if reading {@code found}, or else the open chunk, would skip timestamps after {@code cursor}. */
    private void checkContiguous(List<HistoryChunk> found, long cursor) {
        long afterTimestamp = found.stream()
                .mapToLong(HistoryChunk::afterTimestamp)
                .min()
                .orElseGet(() -> openTimestamps.isEmpty()
                        ? completedTimestamp
                        : openTimestamps.getFirst().previousTimestamp());
        if (afterTimestamp > Math.max(cursor, coverageStartTimestamp)) {
            throw LockstepException.format(
                    ErrorCode.INTERNAL_ERROR,
                    "the feed history has a gap from cursor=%d to timestamp=%d",
                    cursor,
                    afterTimestamp);
        }
    }

    /** Returns whether this group's next chunk after {@code cursor} is in memory. */
    private boolean isRecent(long cursor) {
        return !recentChunks.isEmpty()
                && recentChunks.element().afterTimestamp() <= Math.max(cursor, coverageStartTimestamp);
    }

    /** Returns the first chunk that ends after {@code cursor}, and those of other shards that overlap it. */
    private List<HistoryChunk> findChunksAfter(long cursor) {

        List<HistoryChunk> found = new ArrayList<>();
        for (HistoryChunk chunk : isRecent(cursor) ? recentChunks : storedChunks) {
            if (chunk.throughTimestamp() > cursor
                    && (found.isEmpty()
                            || chunk.afterTimestamp() < found.getFirst().throughTimestamp())) {
                found.add(chunk);
            }
        }
        return found;
    }

    private HistoryManifest describeChunks(long timestamp, long checkpointServiceMillis) {
        long manifestStart = startTimestamp;
        List<HistoryManifest.Chunk> stored = new ArrayList<>();
        for (HistoryChunk chunk :
                Iterables.filter(storedChunks, candidate -> candidate.throughTimestamp() <= timestamp)) {
            HistoryManifest.Chunk description = chunk.describe(checkpointServiceMillis, uploader.getPolicy());
            if (stored.isEmpty()
                    && description.sections().stream()
                            .allMatch(section -> section.blobs().isEmpty())) {
                manifestStart = Math.max(manifestStart, chunk.throughTimestamp());
            } else {
                stored.add(description);
            }
        }
        return new HistoryManifest(manifestStart, stored);
    }
}
