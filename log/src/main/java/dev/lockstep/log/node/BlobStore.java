package dev.lockstep.log.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.log.GarbageFence;
import dev.lockstep.log.LogClient;
import dev.lockstep.log.node.BlobFormat.Location;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log node's blobs on its disk.
 *
 * <p>Invariant: a blob is contained only if a copy has been fsynced and has not since failed its checksum. A copy
 * is unchecked from the node's start, and from an I/O error, until it has been read whole or written again.
 */
final class BlobStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(BlobStore.class);

    /** Input is refused well before checkpoints are, because a checkpoint is what frees the space of old input. */
    private static final long MIN_LIVE_RESERVED_BYTES = 256 << 20;

    /** The reserve grows with the store, as a checkpoint does. */
    private static final int STORED_BYTES_PER_RESERVED_BYTE = 4;

    /** Feed history leaves room for the checkpoint without which nothing expires. */
    private static final long HISTORY_RESERVED_BYTES = 96 << 20;

    /** A small checkpoint, as after a DROP TABLE, must fit even if a failed one has left its blobs behind. */
    private static final long SMALL_BULK_RESERVED_BYTES = 8 << 20;

    private static final int MAX_SMALL_BLOB_BYTES = 128 << 10;

    /** A sweep yields the event loop after the segment with which it has checked this many blobs. */
    private static final int SWEEP_SLICE_BLOB_COUNT = 4_096;

    private static final Duration SWEEP_SLICE_PAUSE = Duration.ofMillis(20);

    private final Environment environment;
    private final Consumer<BlobId> onDamage;
    private final Map<BlobId, Segment> segmentsByBlob = new HashMap<>();
    private final Map<BlobId, CompletableFuture<Void>> pendingWrites = new HashMap<>();
    private final Set<BlobId> uncheckedBlobs = new LinkedHashSet<>();
    private final Set<Segment> segments = new LinkedHashSet<>();
    private final Map<BlobKind, SegmentWriter> writers = new EnumMap<>(BlobKind.class);
    private final Deque<Segment> unsweptSegments = new ArrayDeque<>();
    private GarbageFence fence = GarbageFence.NONE;
    private boolean isFenceAdvancing;
    private long lastSegmentNumber = Segment.FIRST_NUMBER;
    private long reserveForStoreBytes;
    private long uncoveredInputBytes;

    /** {@code onDamage} receives each blob that has failed its checksum or could not be read. */
    BlobStore(Environment environment, Consumer<BlobId> onDamage) {
        this.environment = environment;
        this.onDamage = onDamage;
        for (BlobKind kind : BlobKind.values()) {
            writers.put(kind, new SegmentWriter(environment, kind, () -> createSegment(kind)));
        }
    }

    /** Must complete before blobs are written. */
    CompletableFuture<Void> loadSegments() {
        return SegmentLoader.loadSegments(environment, (segment, locations) -> {
                    segments.add(segment);

                    for (Location location : locations) {
                        indexBlob(segment, location);
                        uncheckedBlobs.add(location.blob());
                    }
                })
                .thenAccept(number -> lastSegmentNumber = Math.max(lastSegmentNumber, number));
    }

    boolean containsBlob(BlobId blob) {
        return segmentsByBlob.containsKey(blob);
    }

    /** Returns whether {@code blob} is live and not stored. */
    boolean isMissing(BlobId blob) {
        return !containsBlob(blob) && !isGarbage(blob);
    }

    boolean isGarbage(BlobId blob) {
        return fence.isGarbage(blob, BlobKind.COPY);
    }

    boolean isUnchecked(BlobId blob) {
        return uncheckedBlobs.contains(blob);
    }

    List<BlobId> getUncheckedBlobs() {
        return List.copyOf(uncheckedBlobs);
    }

    int getUncheckedCount() {
        return uncheckedBlobs.size();
    }

    List<BlobId> getBlobs() {
        return new ArrayList<>(segmentsByBlob.keySet());
    }

    int getBlobCount() {
        return segmentsByBlob.size() + pendingWrites.size();
    }

    long getStoredBytes() {
        return segments.stream().mapToLong(Segment::getSizeBytes).sum();
    }

    /** Returns an upper bound on the size of {@code slice}, or 0 if its blob is not stored. */
    int getSliceBytes(BlobSlice slice) {
        Segment segment = segmentsByBlob.get(slice.blob());
        return segment == null
                ? 0
                : Math.min(slice.length(), segment.getLocation(slice.blob()).sizeBytes());
    }

    /** Completes once {@code blob} is durable. Idempotent. */
    CompletableFuture<Void> writeBlob(BlobId blob, BlobKind kind, ByteBuffer data) {
        if (containsBlob(blob) && !isUnchecked(blob)) {
            return completedFuture(null);
        }
        CompletableFuture<Void> write = pendingWrites.get(blob);
        if (write == null) {
            long reservedBytes = getReservedBytes(kind, data.remaining()) + getPendingBytes();
            write = getWriter(blob, kind).appendBlob(blob, data, reservedBytes, this::indexBlob);
            uncoveredInputBytes += kind == BlobKind.INPUT && !write.isCompletedExceptionally() ? data.remaining() : 0;
            pendingWrites.put(blob, write);
            environment.whenComplete(write, _ -> pendingWrites.remove(blob), _ -> pendingWrites.remove(blob));
        }
        return write;
    }

    /** Returns the verified bytes of {@code slice}, cut off at the end of the blob, or nothing without an intact copy. */
    CompletableFuture<Optional<ByteBuffer>> readSlice(BlobSlice slice, Lane lane) {
        Segment segment = segmentsByBlob.get(slice.blob());
        if (segment == null) {
            return completedFuture(Optional.empty());
        }
        Location location = segment.getLocation(slice.blob());
        int from = Math.min(slice.offset(), location.sizeBytes());
        int to = from + Math.min(slice.length(), location.sizeBytes() - from);
        long fileOffset = location.getBlockOffset(from);
        return environment
                .getDisk()
                .read(segment.getName(), fileOffset, Math.toIntExact(location.getBlockEnd(to) - fileOffset), lane)
                .handle((blocks, failure) -> {
                    ByteBuffer data = failure == null
                            ? BlobFormat.decodeRange(location, from, to, ByteBuffer.wrap(blocks))
                            : null;
                    if (data == null && segmentsByBlob.get(slice.blob()) != segment) {
                        // Compaction has moved the blob and deleted the file during the read.
                        return readSlice(slice, lane);
                    }
                    if (data == null) {
                        handleReadFailure(segment, slice.blob(), failure);
                    } else if (to - from == location.sizeBytes()) {
                        uncheckedBlobs.remove(slice.blob());
                    }
                    return completedFuture(Optional.ofNullable(data));
                })
                .thenCompose(Function.identity());
    }

    CompletableFuture<Optional<ByteBuffer>> readBlob(BlobId blob) {
        return readSlice(new BlobSlice(blob, 0, LogClient.MAX_BLOB_BYTES), Lane.BULK);
    }

    /** Forgets {@code blob}; its space is reclaimed together with its segment. */
    void removeBlob(BlobId blob) {
        uncheckedBlobs.remove(blob);
        Segment segment = segmentsByBlob.remove(blob);
        if (segment != null) {
            segment.removeBlob(blob);
        }
    }

    /** Forgets the garbage behind {@code newFence} and deletes the segments that are empty. */
    void collectGarbage(GarbageFence newFence) {
        isFenceAdvancing = newFence.uptimeMillis() > fence.uptimeMillis();
        fence = newFence;
        if (unsweptSegments.isEmpty()) {
            unsweptSegments.addAll(segments);
            sweepSegments();
        }
    }

    private void sweepSegments() {
        for (int blobCount = 0; !unsweptSegments.isEmpty(); ) {
            if (blobCount >= SWEEP_SLICE_BLOB_COUNT) {
                environment.getScheduler().schedule(SWEEP_SLICE_PAUSE, this::sweepSegments);
                return;
            }
            Segment segment = unsweptSegments.remove();
            List<BlobId> blobs = segment.getBlobs();
            blobs.stream()
                    .filter(blob -> fence.isGarbage(blob, segment.getKind()))
                    .forEach(this::removeBlob);
            blobCount += blobs.size();
        }
        boolean isDiskFull = isRefusingInput();
        writers.values()
                .forEach(writer ->
                        writer.sealExpiringSegment(fence, segment -> isDiskFull && hasReclaimableGarbage(segment)));
        segments.stream()
                .filter(segment -> segment.isSealed() && segment.isEmpty())
                .toList()
                .forEach(this::deleteSegment);
        reserveForStoreBytes = getStoredBytes() / STORED_BYTES_PER_RESERVED_BYTE;
    }

    /** Notes that checkpoints cover only the input from before {@code uptimeMillis}. */
    void setReplayFloor(long uptimeMillis) {
        uncoveredInputBytes = segments.stream()
                .filter(segment -> segment.getKind() == BlobKind.INPUT)
                .mapToLong(segment -> segment.getBytesSince(uptimeMillis))
                .sum();
    }

    /** Returns the live blobs of the segments that are mostly garbage, and on a full disk first those of one with less garbage. */
    List<BlobId> findBlobsToCompact() {
        return Stream.concat(
                        findSegmentToReclaim().stream(),
                        segments.stream().filter(segment -> segment.isWorthCompacting(fence)))
                .distinct()
                .flatMap(segment -> segment.getBlobs().stream())
                .toList();
    }

    private Optional<Segment> findSegmentToReclaim() {
        if (!isRefusingInput()) {
            return Optional.empty();
        }
        return segments.stream()
                .filter(segment -> segment.isSealed()
                        && !segment.isEmpty()
                        && hasReclaimableGarbage(segment)
                        && canMoveAllBlobs(segment))
                .max(Comparator.comparingLong(segment -> segment.getSizeBytes() - segment.getLiveBytes()));
    }

    /** A segment that the fence is crossing empties by itself, unless the fence waits for a checkpoint that does not fit. */
    private boolean hasReclaimableGarbage(Segment segment) {
        return segment.hasReclaimableGarbage() && !(isFenceAdvancing && segment.isCrossedBy(fence));
    }

    /** A segment frees nothing until all its blobs have moved. */
    private boolean canMoveAllBlobs(Segment segment) {
        return segment.getLiveBytes()
                < environment.getDisk().getFreeBytes() - SMALL_BULK_RESERVED_BYTES - getPendingBytes();
    }

    boolean hasSpareSpace() {
        return environment.getDisk().getFreeBytes() / 2 > getReservedBytes(BlobKind.INPUT, 0);
    }

    /** Allows for the size of a large input blob, which the reserve refuses earlier than a small one. */
    private boolean isRefusingInput() {
        return environment.getDisk().getFreeBytes() - LogClient.MAX_BLOB_BYTES < getReservedBytes(BlobKind.INPUT, 0);
    }

    /** Copies {@code blob} into a current segment. That may use the checkpoints' reserve if it frees a segment. */
    CompletableFuture<Void> moveBlob(BlobId blob) {
        return readBlob(blob).thenCompose(data -> {
            Segment source = segmentsByBlob.get(blob);
            if (data.isEmpty() || source == null) {
                return completedFuture(null);
            }
            long reservedBytes = (canMoveAllBlobs(source) ? SMALL_BULK_RESERVED_BYTES : LogClient.BULK_RESERVED_BYTES)
                    + getPendingBytes();
            // A recent blob keeps its kind, since a recent copy would be moved again behind the fence.
            boolean keepsKind = blob.getCreatedUptimeMillis() >= fence.uptimeMillis()
                    && (source.getKind() == BlobKind.HISTORY
                            || source.getKind() == BlobKind.SNAPSHOT
                            || (source.getKind() == BlobKind.CHECKPOINT && !source.mayHoldPasswords()));
            return getWriter(blob, keepsKind ? source.getKind() : BlobKind.COPY)
                    .appendBlob(blob, data.get(), reservedBytes, (segment, location) -> {
                        if (containsBlob(blob)) {
                            indexBlob(segment, location);
                        }
                    });
        });
    }

    /** Input leaves room for its own checkpoint. */
    private long getReservedBytes(BlobKind kind, int sizeBytes) {
        if (kind == BlobKind.INPUT) {
            return Math.max(reserveForStoreBytes, MIN_LIVE_RESERVED_BYTES + uncoveredInputBytes);
        }
        if (kind == BlobKind.SNAPSHOT) {
            return getReservedBytes(BlobKind.INPUT, 0) + LogClient.MAX_BLOB_BYTES;
        }
        if (!kind.isCopy() && sizeBytes <= MAX_SMALL_BLOB_BYTES) {
            return SMALL_BULK_RESERVED_BYTES;
        }
        return kind == BlobKind.HISTORY ? HISTORY_RESERVED_BYTES : LogClient.BULK_RESERVED_BYTES;
    }

    private long getPendingBytes() {
        return writers.values().stream()
                .mapToLong(SegmentWriter::getPendingBytes)
                .sum();
    }

    private SegmentWriter getWriter(BlobId blob, BlobKind kind) {
        boolean isRecentCopy = kind == BlobKind.COPY && blob.getCreatedUptimeMillis() >= fence.uptimeMillis();
        return requireNonNull(writers.get(isRecentCopy ? BlobKind.RECENT : kind));
    }

    private Segment createSegment(BlobKind kind) {
        Segment segment = new Segment(kind, ++lastSegmentNumber, 0);
        segments.add(segment);
        return segment;
    }

    private void indexBlob(Segment segment, Location location) {
        removeBlob(location.blob());
        segment.addBlob(location);
        segmentsByBlob.put(location.blob(), segment);
    }

    /** Other I/O errors may be transient, such as a lack of file descriptors, so the copy stays until it is replaced. */
    private void handleReadFailure(Segment segment, BlobId blob, @Nullable Throwable failure) {
        LOGGER.warn(
                "Cannot read blob={} from file={}: {}",
                blob,
                segment.getName(),
                failure == null ? "wrong checksum" : failure.toString());
        if (failure == null || failure instanceof NoSuchFileException) {
            removeBlob(blob);
        } else {
            uncheckedBlobs.add(blob);
        }
        onDamage.accept(blob);
    }

    private void deleteSegment(Segment segment) {
        segments.remove(segment);
        Disk disk = environment.getDisk();
        environment.whenComplete(
                disk.delete(segment.getIndexName()).thenCompose(_ -> disk.delete(segment.getName())),
                _ -> {},
                failure -> LOGGER.warn("Cannot delete file={}: {}", segment.getName(), failure.toString()));
    }
}
