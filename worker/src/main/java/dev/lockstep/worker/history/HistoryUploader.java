package dev.lockstep.worker.history;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.worker.storage.BlobAccess;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins and compresses runs of a replica's sealed chunks, and stores each run as one chunk in the blob store. */
final class HistoryUploader {
    /** A longer run finds more of its retracted rows in itself. See journal/feed-history.md. */
    private static final long MAX_RUN_BYTES = 64 << 20;

    private record Waiter(long timestamp, Runnable listener) {}

    private final BlobAccess blobs;
    private final HistoryFilter filter;
    private final long budgetBytes;
    private final long runBytes;
    private final Consumer<HistoryChunk> storedChunkReceiver;
    private final Deque<HistoryChunk> unsavedChunks = new ArrayDeque<>();
    private final NavigableSet<Long> checkpointTimestamps = new TreeSet<>();
    private RetentionPolicy policy = RetentionPolicy.of(Catalog.EMPTY, List.of());
    private long unsavedBytes;
    private boolean isWriter;
    private boolean isUploading;
    private @Nullable Waiter waiter;

    /** Passes each stored chunk to {@code storedChunkReceiver}, unless a checkpoint has covered it meanwhile. */
    HistoryUploader(
            BlobAccess blobs, HistoryFilter filter, long budgetBytes, Consumer<HistoryChunk> storedChunkReceiver) {
        this.blobs = blobs;
        this.filter = filter;
        this.budgetBytes = budgetBytes;
        this.runBytes = Math.min(MAX_RUN_BYTES, budgetBytes / 4);
        this.storedChunkReceiver = storedChunkReceiver;
    }

    long getUnsavedBytes() {
        return unsavedBytes;
    }

    RetentionPolicy getPolicy() {
        return policy;
    }

    void setPolicy(RetentionPolicy newPolicy) {
        policy = newPolicy;
    }

    void setWriter(boolean writesCheckpoints) {
        isWriter = writesCheckpoints;
        startUploadIfDue();
    }

    /** Returns whether all sealed chunks up to {@code timestamp} are in the blob store. */
    boolean isSaved(long timestamp) {
        return unsavedChunks.isEmpty() || unsavedChunks.element().throughTimestamp() > timestamp;
    }

    void addChunk(HistoryChunk sealed) {
        unsavedChunks.add(sealed);
        unsavedBytes += sealed.getMemoryBytes();
        startUploadIfDue();
    }

    /** Lets no run span {@code timestamp}, at which the newest chunk ends. */
    void addCheckpoint(long timestamp) {
        checkpointTimestamps.add(timestamp);
    }

    /** Forgets the chunks up to {@code timestamp}, which some replica has stored. */
    void markSaved(long timestamp) {
        while (!isSaved(timestamp)) {
            unsavedBytes -= unsavedChunks.remove().getMemoryBytes();
        }
        checkpointTimestamps.headSet(timestamp, true).clear();
    }

    /** Runs {@code listener} once the chunks up to {@code timestamp} are saved. Supersedes any earlier call. */
    void saveChunks(long timestamp, Runnable listener) {
        waiter = new Waiter(timestamp, listener);
        startUploadIfDue();
    }

    /** Notifies the waiter once its chunks are saved, and starts on the oldest run if that is due. */
    void startUploadIfDue() {
        Waiter current = waiter;
        if (current != null && isSaved(current.timestamp)) {
            waiter = null;
            current.listener.run();
        }
        if (isUploading
                || unsavedChunks.isEmpty()
                || (waiter == null && unsavedBytes < (isWriter ? runBytes : budgetBytes))) {
            return;
        }
        isUploading = true;
        List<HistoryChunk> run = listOldestRun();
        RetentionPolicy runPolicy = policy;
        filter.runCompression(
                compressor -> HistoryChunk.compress(run, runPolicy, compressor), chunk -> uploadSections(chunk, 0));
    }

    private List<HistoryChunk> listOldestRun() {
        List<HistoryChunk> run = new ArrayList<>();
        long sizeBytes = 0;
        for (HistoryChunk chunk : unsavedChunks) {
            run.add(chunk);
            sizeBytes += chunk.getMemoryBytes();
            if (sizeBytes >= runBytes || checkpointTimestamps.contains(chunk.throughTimestamp())) {
                break;
            }
        }
        return run;
    }

    private void uploadSections(HistoryChunk chunk, int sectionIndex) {
        if (sectionIndex < chunk.sections().size()) {
            chunk.sections().get(sectionIndex).upload(blobs, () -> uploadSections(chunk, sectionIndex + 1));
            return;
        }
        isUploading = false;
        if (!isSaved(chunk.throughTimestamp())) {
            markSaved(chunk.throughTimestamp());
            storedChunkReceiver.accept(chunk);
        }
        startUploadIfDue();
    }
}
