package dev.lockstep.worker.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of checkpoint parts on the worker's disk, a file for each blob. They survive a restart. The log nodes have the originals,
 * so a copy that is missing or fails its checksum only costs a remote read. Call it on the event loop, unless noted.
 */
public final class PartCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartCache.class);
    private static final String FILE_PREFIX = "part-";
    private static final Pattern FILE_NAME = Pattern.compile(FILE_PREFIX + "(\\d{1,18})-(\\p{XDigit}{1,16})");
    private static final int WARMING_READ_BYTES = 128 << 10;
    private static final long MAX_UNWRITTEN_BYTES = 64 << 20;
    private static final int READ_THREAD_COUNT = 16;

    /** The files may take one part in this many of the space that would be free without them. */
    private static final int DISK_SHARE_DIVISOR = 2;

    private final Environment environment;
    private final Disk disk;
    private final long limitBytes;
    private final CompletableFuture<Void> listing;
    private final Map<BlobId, CachedFile> files = new ConcurrentHashMap<>();
    private final Map<BlobId, CompletableFuture<Void>> writes = new HashMap<>();

    /** The blobs to keep, by replica; a worker has two during a rescaling. */
    private final Map<Object, Set<BlobId>> selections = new LinkedHashMap<>();

    private final Supplier<Executor> warmingThread;
    private final Supplier<List<Executor>> readThreads;
    private final AtomicInteger readCount = new AtomicInteger();
    private long sizeBytes;
    private long unwrittenBytes;

    private static final class CachedFile {
        final String name;
        final long sizeBytes;

        /** Whether the page cache is expected to hold the file. */
        volatile boolean isWarm;

        CachedFile(BlobId blob, long sizeBytes) {
            this.name = FILE_PREFIX + blob.createdUptimeMillis() + "-" + Long.toHexString(blob.uniqueId());
            this.sizeBytes = sizeBytes;
        }
    }

    public PartCache(Environment environment, long limitBytes) {
        this.environment = environment;
        this.disk = environment.getDisk();
        this.limitBytes = limitBytes;
        this.warmingThread = Suppliers.memoize(() -> environment.createComputeExecutor("part-warming"));
        this.readThreads = Suppliers.memoize(() -> IntStream.range(0, READ_THREAD_COUNT)
                .mapToObj(index -> environment.createComputeExecutor("part-read-" + index))
                .toList());
        this.listing = disk.listFiles(FILE_PREFIX)
                .thenAccept(statuses -> statuses.forEach(this::addListedFile))
                .exceptionally(PartCache::logFailure);
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the size that the files may have together. It falls as other files, such as the spill file, grow. */
    public long getCapacityBytes() {
        return Math.min(limitBytes, sizeBytes / DISK_SHARE_DIVISOR + disk.getFreeBytes() / DISK_SHARE_DIVISOR);
    }

    public boolean containsBlob(BlobId blob) {
        return files.containsKey(blob);
    }

    /** Returns the bytes of {@code slice}, or nothing unless the cache has them and they satisfy {@code isValid}. */
    public CompletableFuture<Optional<byte[]>> readSlice(BlobSlice slice, Lane lane, Predicate<byte[]> isValid) {
        return listing.thenCompose(_ -> {
            CachedFile file = files.get(slice.blob());
            if (file == null) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            return disk.read(file.name, slice.offset(), slice.length(), lane).handle((bytes, failure) -> {
                if (failure == null && isValid.test(bytes)) {
                    return Optional.of(bytes);
                }
                if (containsBlob(slice.blob())) {
                    LOGGER.warn(
                            "Discarding the cached file={}: {}",
                            file.name,
                            failure == null ? "wrong size or checksum" : failure.toString());
                    deleteFile(slice.blob());
                }
                return Optional.empty();
            });
        });
    }

    /**
     * Reads {@code slice} through the page cache: at once if its file is warm, and otherwise on another thread, so that reads
     * overlap. Call it on a compute thread.
     *
     * @return null if there is no such file; the future fails unless the bytes satisfy {@code isValid}
     */
    public @Nullable CompletableFuture<byte[]> tryReadBuffered(BlobSlice slice, Predicate<byte[]> isValid) {
        CachedFile file = files.get(slice.blob());
        if (file == null) {
            return null;
        }
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        Executor executor = file.isWarm
                ? Runnable::run
                : readThreads.get().get(Math.floorMod(readCount.getAndIncrement(), READ_THREAD_COUNT));
        executor.execute(() -> {
            try {
                byte[] bytes = disk.readBuffered(file.name, slice.offset(), slice.length());
                if (!isValid.test(bytes)) {
                    throw new IOException("file=%s has a wrong size or checksum".formatted(file.name));
                }
                result.complete(bytes);
            } catch (IOException failure) {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    /** Stores a blob unless the cache has it, is full or is behind with its writes. The future also completes normally if the write fails. */
    public CompletableFuture<Void> storeBlob(BlobId blob, byte[] bytes) {
        if (containsBlob(blob)
                || unwrittenBytes > MAX_UNWRITTEN_BYTES
                || sizeBytes + unwrittenBytes + bytes.length > getCapacityBytes()) {
            return CompletableFuture.completedFuture(null);
        }
        return writes.computeIfAbsent(blob, _ -> {
            CachedFile file = new CachedFile(blob, bytes.length);
            unwrittenBytes += file.sizeBytes;
            return disk.replace(file.name, List.of(ByteBuffer.wrap(bytes)), Lane.BULK)
                    .thenRun(() -> addFile(blob, file))
                    .exceptionally(PartCache::logFailure)
                    .thenRun(() -> {
                        unwrittenBytes -= file.sizeBytes;
                        writes.keySet().remove(blob);
                    });
        });
    }

    public boolean isWarm(BlobId blob) {
        CachedFile file = files.get(blob);
        return file != null && file.isWarm;
    }

    /** Loads the file of a blob that the cache has into the page cache, and then runs {@code listener}. */
    public void warmBlob(BlobId blob, Runnable listener) {
        CachedFile file = requireNonNull(files.get(blob));
        warmingThread.get().execute(() -> {
            try {
                for (int offset = 0; offset < file.sizeBytes; offset += WARMING_READ_BYTES) {
                    disk.readBuffered(file.name, offset, WARMING_READ_BYTES);
                }
                file.isWarm = true;
            } catch (IOException _) {
                // The file has been deleted, or the next read reports the failure.
            }
            environment.getScheduler().execute(listener);
        });
    }

    /**
     * Replaces the selection of {@code owner}, and deletes the files that no owner has selected.
     *
     * @param warmBlobs those of {@code blobs} that the page cache is still expected to hold
     */
    public void setSelection(Object owner, Set<BlobId> blobs, Set<BlobId> warmBlobs) {
        selections.put(owner, blobs);
        files.forEach((blob, file) -> {
            if (!blobs.contains(blob)) {
                if (selections.values().stream().noneMatch(selection -> selection.contains(blob))) {
                    deleteFile(blob);
                }
            } else if (file.isWarm && !warmBlobs.contains(blob)) {
                file.isWarm = false;
            }
        });
    }

    /** Forgets {@code owner}. Its files stay until the next selection, which may be that of its successor. */
    public void removeSelection(Object owner) {
        selections.remove(owner);
    }

    private void addListedFile(Disk.FileStatus status) {
        Matcher name = FILE_NAME.matcher(status.name());
        if (name.matches()) {
            BlobId blob = new BlobId(Long.parseLong(name.group(1)), Long.parseUnsignedLong(name.group(2), 16));
            addFile(blob, new CachedFile(blob, status.sizeBytes()));
        }
    }

    private void addFile(BlobId blob, CachedFile file) {
        sizeBytes += files.putIfAbsent(blob, file) == null ? file.sizeBytes : 0;
    }

    private void deleteFile(BlobId blob) {
        CachedFile file = requireNonNull(files.remove(blob));
        sizeBytes -= file.sizeBytes;
        environment.whenComplete(disk.delete(file.name), _ -> {}, PartCache::logFailure);
    }

    private static @Nullable Void logFailure(Throwable failure) {
        LOGGER.warn("An operation on the cache of checkpoint parts failed: {}", failure.toString());
        return null;
    }
}
