package dev.lockstep.storage.cache;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.lockstep.log.BlobId;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of objects on a node's disk, a file for each. They survive a restart. The store has the originals, and every read is
 * verified against the caller's checksum, so an old, empty, foreign, corrupt or full disk only causes misses, and no file is synced. Call it on the event loop,
 * unless noted.
 */
public final class ObjectCache {
    public static final String FILE_PREFIX = "cache-";

    private static final Logger LOGGER = LoggerFactory.getLogger(ObjectCache.class);
    private static final Pattern FILE_NAME = Pattern.compile(FILE_PREFIX + "(\\d{1,18})-(\\p{XDigit}{1,16})");
    private static final long MAX_UNWRITTEN_BYTES = 32 << 20;
    private static final int READ_THREAD_COUNT = 16;
    private static final int PRELOAD_READ_BYTES = 128 << 10;
    private static final Duration TRIM_INTERVAL = Duration.ofSeconds(1);

    /** Reads that take longer on average miss the page cache, so they move to other threads, where they overlap. */
    private static final long MAX_INLINE_READ_NANOS = 50_000;

    private static final int MAX_INLINE_READ_BYTES = 64 << 10;
    private static final int READ_AVERAGE_WEIGHT = 16;

    /** One slow read moves about the next 20 to other threads, so that a lookup does not wait for each run's read in turn. */
    private static final long MAX_COUNTED_READ_NANOS = 3_000_000;

    /** The files may take one part in this many of the space that would be free without them. */
    private static final int DISK_SHARE_DIVISOR = 2;

    private final Environment environment;
    private final Disk disk;
    private final long limitBytes;
    private final CompletableFuture<Void> listing;

    /** By the first blob of its object, the size of each file. */
    private final Map<BlobId, Long> fileSizes = new ConcurrentHashMap<>();

    private final Map<BlobId, CompletableFuture<Void>> writes = new HashMap<>();

    /** The objects to keep, by owner and in the order of their importance. */
    private final Map<Object, List<ObjectLocator>> selections = new LinkedHashMap<>();

    private final Supplier<List<Executor>> readThreads;
    private final Supplier<Executor> preloadThread;
    private final Set<BlobId> preloadedFiles = new HashSet<>();
    private final AtomicInteger readCount = new AtomicInteger();
    private final AtomicLong meanReadNanos = new AtomicLong();
    private long sizeBytes;
    private long unwrittenBytes;

    public ObjectCache(Environment environment, long limitBytes) {
        this.environment = environment;
        this.disk = environment.getDisk();
        this.limitBytes = limitBytes;
        this.readThreads = Suppliers.memoize(() -> IntStream.range(0, READ_THREAD_COUNT)
                .mapToObj(index -> environment.createComputeExecutor("cache-read-" + index))
                .toList());
        this.preloadThread = Suppliers.memoize(() -> environment.createComputeExecutor("cache-preload"));
        this.listing = disk.listFiles(FILE_PREFIX)
                .thenAccept(statuses -> statuses.forEach(this::addListedFile))
                .exceptionally(ObjectCache::logFailure);
        environment.getScheduler().scheduleRepeating(TRIM_INTERVAL, this::trimFiles);
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the size that the files may have together. It falls as other files on the disk grow. */
    public long getCapacityBytes() {
        return Math.min(limitBytes, sizeBytes / DISK_SHARE_DIVISOR + disk.getFreeBytes() / DISK_SHARE_DIVISOR);
    }

    public boolean containsObject(ObjectLocator object) {
        return fileSizes.containsKey(getKey(object));
    }

    /** Returns the bytes of {@code range}, or nothing on a miss. A file that has other bytes is deleted. */
    public CompletableFuture<Optional<byte[]>> readRange(ObjectRange range, Lane lane) {
        BlobId key = getKey(range.object());
        return listing.thenCompose(_ -> {
            if (!fileSizes.containsKey(key)) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            return disk.read(getFileName(key), range.offset(), range.length(), lane)
                    .handle((bytes, failure) -> {
                        if (failure == null && range.validator().test(bytes)) {
                            return Optional.of(bytes);
                        }
                        if (fileSizes.containsKey(key)) {
                            LOGGER.warn(
                                    "Discarding the cached file={}: {}",
                                    getFileName(key),
                                    failure == null ? "wrong size or checksum" : failure.toString());
                            deleteFile(key);
                        }
                        return Optional.empty();
                    });
        });
    }

    /**
     * Reads a small range through the page cache, without the event loop. Call it on a compute thread.
     *
     * @return null on a miss; the future fails if the file has other bytes
     */
    public @Nullable CompletableFuture<byte[]> tryReadBuffered(ObjectRange range) {
        if (!containsObject(range.object())) {
            return null;
        }
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        Executor executor = range.length() <= MAX_INLINE_READ_BYTES && meanReadNanos.get() < MAX_INLINE_READ_NANOS
                ? Runnable::run
                : readThreads.get().get(Math.floorMod(readCount.getAndIncrement(), READ_THREAD_COUNT));
        executor.execute(() -> {
            try {
                result.complete(readBuffered(range));
            } catch (IOException failure) {
                result.completeExceptionally(failure);
            }
        });
        return result;
    }

    /** Stores an object unless the cache has it, is full or is behind with its writes. The future completes normally in any case. */
    public CompletableFuture<Void> storeObject(ObjectLocator object, byte[] bytes) {
        if (containsObject(object) || unwrittenBytes > MAX_UNWRITTEN_BYTES || !hasCapacity(bytes.length)) {
            return CompletableFuture.completedFuture(null);
        }
        return writes.computeIfAbsent(getKey(object), key -> {
            unwrittenBytes += bytes.length;
            return disk.append(getFileName(key), 0, List.of(ByteBuffer.wrap(bytes)), Lane.BULK)
                    .thenRun(() -> addFile(key, bytes.length))
                    .exceptionallyCompose(failure -> {
                        logFailure(failure);
                        return disk.delete(getFileName(key));
                    })
                    .exceptionally(ObjectCache::logFailure)
                    .thenRun(() -> {
                        unwrittenBytes -= bytes.length;
                        writes.keySet().remove(key);
                    });
        });
    }

    boolean hasCapacity(long addedBytes) {
        return sizeBytes + unwrittenBytes + addedBytes <= getCapacityBytes();
    }

    /** Reads a cached object into the page cache, once and in the background. Its file was written with direct I/O. */
    void preloadObject(ObjectLocator object, int objectBytes) {
        BlobId key = getKey(object);
        if (containsObject(object) && preloadedFiles.add(key)) {
            preloadThread.get().execute(() -> preloadFile(key, objectBytes));
        }
    }

    private void preloadFile(BlobId key, int objectBytes) {
        try {
            for (int offset = 0; offset < objectBytes && fileSizes.containsKey(key); offset += PRELOAD_READ_BYTES) {
                disk.readBuffered(getFileName(key), offset, Math.min(PRELOAD_READ_BYTES, objectBytes - offset));
            }
            environment
                    .getMetrics()
                    .counter("lockstep.worker.cache.preloaded.bytes")
                    .increment(objectBytes);
        } catch (IOException failure) {
            LOGGER.debug("Preloading file={} failed: {}", getFileName(key), failure.toString());
        }
    }

    /** Replaces the selection of {@code owner}, most important first, and deletes the files that no owner has selected. */
    void setSelection(Object owner, List<ObjectLocator> objects) {
        selections.put(owner, objects);
        listUnselectedFiles().forEach(this::deleteFile);
    }

    /** Forgets {@code owner}. Its files stay until the next selection, which may be that of its successor. */
    void removeSelection(Object owner) {
        selections.remove(owner);
    }

    private byte[] readBuffered(ObjectRange range) throws IOException {
        long startNanos = environment.getClock().getNanos();
        byte[] bytes = disk.readBuffered(getFileName(getKey(range.object())), range.offset(), range.length());
        long nanos = Math.min(environment.getClock().getNanos() - startNanos, MAX_COUNTED_READ_NANOS);
        if (range.length() <= MAX_INLINE_READ_BYTES) {
            meanReadNanos.updateAndGet(mean -> mean + (nanos - mean) / READ_AVERAGE_WEIGHT);
        }
        if (!range.validator().test(bytes)) {
            throw new IOException("the cached copy of %s has a wrong size or checksum".formatted(range));
        }
        return bytes;
    }

    /** Returns space to the disk's other files, also while no selection changes. */
    private void trimFiles() {
        long capacityBytes = getCapacityBytes();
        if (sizeBytes <= capacityBytes) {
            return;
        }
        List<BlobId> victims = new ArrayList<>(listUnselectedFiles());
        selections
                .values()
                .forEach(objects -> victims.addAll(Lists.transform(objects.reversed(), ObjectCache::getKey)));
        for (BlobId key : victims) {
            if (sizeBytes > capacityBytes && fileSizes.containsKey(key)) {
                deleteFile(key);
            }
        }
    }

    private Set<BlobId> listUnselectedFiles() {
        Set<BlobId> unselected = new LinkedHashSet<>(fileSizes.keySet());
        selections.values().forEach(objects -> objects.forEach(object -> unselected.remove(getKey(object))));
        return unselected;
    }

    private void addListedFile(Disk.FileStatus status) {
        Matcher name = FILE_NAME.matcher(status.name());
        if (name.matches()) {
            addFile(
                    new BlobId(Long.parseLong(name.group(1)), Long.parseUnsignedLong(name.group(2), 16)),
                    status.sizeBytes());
        }
    }

    private void addFile(BlobId key, long fileBytes) {
        sizeBytes += fileSizes.putIfAbsent(key, fileBytes) == null ? fileBytes : 0;
    }

    private void deleteFile(BlobId key) {
        sizeBytes -= requireNonNull(fileSizes.remove(key));
        preloadedFiles.remove(key);
        environment.whenComplete(disk.delete(getFileName(key)), _ -> {}, ObjectCache::logFailure);
    }

    private static BlobId getKey(ObjectLocator object) {
        return object.blobs().getFirst();
    }

    private static String getFileName(BlobId key) {
        return FILE_PREFIX + key.stamp() + "-" + Long.toHexString(key.uniqueId());
    }

    private static @Nullable Void logFailure(Throwable failure) {
        LOGGER.warn("An operation on the object cache failed: {}", failure.toString());
        return null;
    }
}
