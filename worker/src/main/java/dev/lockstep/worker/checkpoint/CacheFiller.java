package dev.lockstep.worker.checkpoint;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lockstep.log.BlobId;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.storage.BlobAccess;
import dev.lockstep.worker.storage.PartCache;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Makes the {@link PartCache} follow a replica's checkpoints: it deletes the parts that the last one no longer has, and downloads
 * the missing ones at a limited rate. If the disk is too small, it prefers the parts that a restore loads, then those that lookups
 * read, and within each kind the newest, because small runs are read as often as large ones.
 */
final class CacheFiller {
    private static final int MAX_DOWNLOAD_COUNT = 3;

    private final Environment environment;
    private final PartCache cache;
    private final BlobAccess blobs;
    private final long bytesPerSecond;
    private final long maxWarmBytes;
    private final Queue<BlobId> pendingBlobs = new ArrayDeque<>();
    /** The parts of runs that have yet to reach the page cache. They go first, and are never paused. */
    private final Queue<BlobId> pendingWarmBlobs = new ArrayDeque<>();

    private final List<Runnable> warmListeners = new ArrayList<>();
    private int warmingCount;
    private int downloadCount;
    private boolean isPaused = true;

    /** @param maxWarmBytes the most bytes of runs that the page cache is expected to hold */
    CacheFiller(Environment environment, PartCache cache, BlobAccess blobs, long bytesPerSecond, long maxWarmBytes) {
        this.environment = environment;
        this.cache = cache;
        this.blobs = blobs;
        this.bytesPerSecond = bytesPerSecond;
        this.maxWarmBytes = maxWarmBytes;
    }

    /** Selects the parts to cache from {@code manifests}, which may be empty. */
    void selectParts(List<CheckpointManifest> manifests) {
        List<Part> runParts = listNewestFirst(manifests, CheckpointManifest::listRunParts);
        Set<BlobId> selected = selectPrefix(
                Iterables.concat(
                        listNewestFirst(manifests, CheckpointManifest::listChainParts),
                        runParts,
                        listNewestFirst(manifests, CheckpointManifest::listChunkParts)),
                cache.getCapacityBytes());
        Set<BlobId> warmBlobs = selectPrefix(runParts, maxWarmBytes);
        warmBlobs.retainAll(selected);
        cache.setSelection(this, selected, warmBlobs);
        pendingBlobs.clear();
        selected.stream()
                .filter(blob -> !warmBlobs.contains(blob) && !cache.containsBlob(blob))
                .forEach(pendingBlobs::add);
        warmBlobs(warmBlobs);
    }

    /** Brings the runs of the next checkpoint into the page cache as far as they fit, and then runs {@code listener}. */
    void prefetchRuns(List<CheckpointManifest> manifests, Runnable listener) {
        List<Part> runParts = listNewestFirst(manifests, CheckpointManifest::listRunParts);
        long freeBytes = cache.getCapacityBytes() - cache.getSizeBytes();
        Set<BlobId> storableBlobs = selectPrefix(
                Iterables.filter(runParts, part -> !cache.containsBlob(GroupManifest.getBlob(part))), freeBytes);
        warmListeners.add(listener);
        warmBlobs(Sets.filter(
                selectPrefix(runParts, maxWarmBytes),
                blob -> cache.containsBlob(blob) || storableBlobs.contains(blob)));
    }

    /** Sets whether the network and the disk are mostly left to a restore or a catch-up. */
    void setPaused(boolean paused) {
        isPaused = paused;
        startDownloads();
    }

    void close() {
        pendingBlobs.clear();
        pendingWarmBlobs.clear();
        warmListeners.clear();
        cache.removeSelection(this);
    }

    private void warmBlobs(Set<BlobId> warmBlobs) {
        pendingWarmBlobs.clear();
        warmBlobs.stream().filter(blob -> !cache.isWarm(blob)).forEach(pendingWarmBlobs::add);
        startDownloads();
    }

    private void startDownloads() {
        while (downloadCount < (isPaused ? 1 : MAX_DOWNLOAD_COUNT) && !pendingWarmBlobs.isEmpty()) {
            warmingCount++;
            downloadBlob(pendingWarmBlobs.remove(), true);
        }
        while (!isPaused && downloadCount < MAX_DOWNLOAD_COUNT && !pendingBlobs.isEmpty()) {
            downloadBlob(pendingBlobs.remove(), false);
        }
        while (warmingCount == 0 && pendingWarmBlobs.isEmpty() && !warmListeners.isEmpty()) {
            warmListeners.removeFirst().run();
        }
    }

    /** A download that fails is repeated after the next checkpoint. */
    private void downloadBlob(BlobId blob, boolean isWarming) {
        downloadCount++;
        long startNanos = environment.getClock().getNanos();
        if (cache.containsBlob(blob)) {
            finishDownload(blob, isWarming, startNanos);
            return;
        }
        environment.whenComplete(
                blobs.read(blob)
                        .thenCompose(bytes -> cache.storeBlob(blob, bytes).thenApply(_ -> bytes.length)),
                sizeBytes -> finishDownload(
                        blob,
                        isWarming,
                        startNanos + TimeUnit.SECONDS.toNanos(MAX_DOWNLOAD_COUNT) * sizeBytes / bytesPerSecond),
                _ -> finishDownload(blob, isWarming, startNanos));
    }

    private static List<Part> listNewestFirst(
            List<CheckpointManifest> manifests, Function<CheckpointManifest, List<Part>> lister) {
        return manifests.stream()
                .flatMap(manifest -> lister.apply(manifest).stream())
                .sorted(Comparator.comparingLong(Part::timestamp).reversed())
                .toList();
    }

    /** Returns the blobs of the leading parts that have at most {@code maxSizeBytes} together. */
    private static Set<BlobId> selectPrefix(Iterable<Part> parts, long maxSizeBytes) {
        Set<BlobId> selected = new LinkedHashSet<>();
        long remainingBytes = maxSizeBytes;
        for (Part part : parts) {
            if (part.sizeBytes() > remainingBytes) {
                break;
            }
            remainingBytes -= selected.add(GroupManifest.getBlob(part)) ? part.sizeBytes() : 0;
        }
        return selected;
    }

    private void finishDownload(BlobId blob, boolean isWarming, long nextStartNanos) {
        Runnable scheduleNext = () -> environment
                .getScheduler()
                .schedule(
                        Duration.ofNanos(Math.max(
                                0, nextStartNanos - environment.getClock().getNanos())),
                        () -> {
                            downloadCount--;
                            warmingCount -= isWarming ? 1 : 0;
                            startDownloads();
                        });
        if (isWarming && cache.containsBlob(blob)) {
            cache.warmBlob(blob, scheduleNext);
        } else {
            scheduleNext.run();
        }
    }
}
