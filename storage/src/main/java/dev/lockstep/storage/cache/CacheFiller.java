package dev.lockstep.storage.cache;

import dev.lockstep.core.Machine;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes an {@link ObjectCache} hold the objects that one reader needs: it downloads the missing ones, at a limited rate. */
public final class CacheFiller implements AutoCloseable {
    private static final int MAX_DOWNLOAD_COUNT = 3;
    private static final long MAX_PRELOADED_BYTES = Machine.getMemoryBytes() / 8;

    /** An object that is worth caching. */
    public record Candidate(ObjectLocator object, int sizeBytes) {}

    private final Environment environment;
    private final ObjectCache cache;
    private final ObjectClient objects;
    private final long bytesPerSecond;
    private final Queue<Candidate> pendingObjects = new ArrayDeque<>();
    private final Queue<Candidate> urgentObjects = new ArrayDeque<>();
    private final Set<Candidate> preloadCandidates = new HashSet<>();
    private @Nullable Runnable urgentListener;
    private int urgentDownloadCount;
    private int downloadCount;
    private boolean isPaused = true;

    public CacheFiller(Environment environment, ObjectCache cache, ObjectClient objects, long bytesPerSecond) {
        this.environment = environment;
        this.cache = cache;
        this.objects = objects;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Caches the longest prefix of {@code candidates} that fits, and no longer the objects of earlier calls. */
    public void selectObjects(List<Candidate> candidates) {
        List<ObjectLocator> selected = new ArrayList<>();
        pendingObjects.clear();
        long remainingBytes = cache.getCapacityBytes();
        for (Candidate candidate : candidates) {
            remainingBytes -= candidate.sizeBytes;
            if (remainingBytes < 0) {
                break;
            }
            selected.add(candidate.object);
            if (!cache.containsObject(candidate.object)) {
                pendingObjects.add(candidate);
            }
        }
        cache.setSelection(this, selected);
        startDownloads();
    }

    /**
     * Downloads {@code candidates} first and even while paused, as far as they fit, and then runs {@code listener}. It replaces the last
     * call. The first of them are also read into the page cache, because a step waits for each lookup that misses it.
     */
    public void prefetchObjects(List<Candidate> candidates, Runnable listener) {
        urgentObjects.clear();
        urgentObjects.addAll(candidates);
        urgentListener = listener;
        preloadCandidates.clear();
        long remainingBytes = MAX_PRELOADED_BYTES;
        for (Candidate candidate : candidates) {
            remainingBytes -= candidate.sizeBytes;
            if (remainingBytes < 0) {
                break;
            }
            preloadCandidates.add(candidate);
            preloadObject(candidate);
        }
        startDownloads();
    }

    /** Sets whether the network and the disk are left to more urgent work. */
    public void setPaused(boolean paused) {
        isPaused = paused;
        startDownloads();
    }

    @Override
    public void close() {
        pendingObjects.clear();
        urgentObjects.clear();
        urgentListener = null;
        cache.removeSelection(this);
    }

    private void startDownloads() {
        while (downloadCount < MAX_DOWNLOAD_COUNT && !urgentObjects.isEmpty()) {
            downloadObject(urgentObjects.remove(), true);
        }
        while (!isPaused && downloadCount < MAX_DOWNLOAD_COUNT && !pendingObjects.isEmpty()) {
            downloadObject(pendingObjects.remove(), false);
        }
        Runnable listener = urgentListener;
        if (listener != null && urgentDownloadCount == 0 && urgentObjects.isEmpty()) {
            urgentListener = null;
            listener.run();
        }
    }

    /** A download that fails is repeated after the next selection. */
    private void downloadObject(Candidate candidate, boolean isUrgent) {
        if (cache.containsObject(candidate.object) || !cache.hasCapacity(candidate.sizeBytes)) {
            return;
        }
        downloadCount++;
        urgentDownloadCount += isUrgent ? 1 : 0;
        long endNanos = environment.getClock().getNanos()
                + TimeUnit.SECONDS.toNanos(MAX_DOWNLOAD_COUNT) * candidate.sizeBytes / bytesPerSecond;
        environment.whenComplete(
                objects.readObject(candidate.object)
                        .thenCompose(bytes -> cache.storeObject(candidate.object, bytes))
                        .thenRun(() -> preloadObject(candidate)),
                _ -> finishDownload(isUrgent, endNanos),
                _ -> finishDownload(isUrgent, endNanos));
    }

    private void preloadObject(Candidate candidate) {
        if (preloadCandidates.contains(candidate)) {
            cache.preloadObject(candidate.object, candidate.sizeBytes);
        }
    }

    private void finishDownload(boolean isUrgent, long endNanos) {
        Duration delay =
                Duration.ofNanos(Math.max(0, endNanos - environment.getClock().getNanos()));
        environment.getScheduler().schedule(delay, () -> {
            downloadCount--;
            urgentDownloadCount -= isUrgent ? 1 : 0;
            startDownloads();
        });
    }
}
