package dev.lockstep.log.node;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.GarbageFence;
import dev.lockstep.log.node.BlobFormat.Location;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import io.micrometer.core.instrument.Timer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends the blobs of one kind with group commit: those that arrive during an fsync share the next one. */
final class SegmentWriter {
    private static final long MAX_SEGMENT_BYTES = 64 << 20;
    private static final long MAX_QUEUED_BYTES = 32 << 20;

    private record Append(
            BlobId blob, ByteBuffer data, BiConsumer<Segment, Location> onDurable, CompletableFuture<Void> result) {}

    private final Environment environment;
    private final Supplier<Segment> segmentFactory;
    private final Timer syncTimer;
    private List<Append> queue = new ArrayList<>();
    private long queuedBytes;
    private long syncingBytes;
    private @Nullable Segment segment;
    private boolean isSyncing;

    SegmentWriter(Environment environment, BlobKind kind, Supplier<Segment> segmentFactory) {
        this.environment = environment;
        this.segmentFactory = segmentFactory;
        this.syncTimer = environment
                .getMetrics()
                .timer("lockstep.log.sync", "kind", kind.name().toLowerCase(Locale.ROOT));
    }

    /** Returns the size of the accepted blobs that the disk's free space may not reflect yet. */
    long getPendingBytes() {
        return queuedBytes + (isSyncing ? syncingBytes : 0);
    }

    /**
     * Calls {@code onDurable} after the fsync and before the segment can be sealed, and then completes the future. Refuses a blob that
     * would leave less than {@code reservedBytes} free on the disk.
     */
    CompletableFuture<Void> appendBlob(
            BlobId blob, ByteBuffer data, long reservedBytes, BiConsumer<Segment, Location> onDurable) {
        long freeBytes = environment.getDisk().getFreeBytes();
        if (freeBytes - data.remaining() < reservedBytes) {
            return failedFuture(LockstepException.format(
                    ErrorCode.DISK_FULL,
                    "log node address=%s has freeBytes=%d and keeps reservedBytes=%d",
                    environment.getNetwork().getLocalAddress(),
                    freeBytes,
                    reservedBytes));
        }
        if (queuedBytes >= MAX_QUEUED_BYTES) {
            return failedFuture(LockstepException.format(
                    ErrorCode.OVERLOADED,
                    "log node address=%s has queuedBytes=%d waiting for its disk",
                    environment.getNetwork().getLocalAddress(),
                    queuedBytes));
        }
        Append append = new Append(blob, data, onDurable, new CompletableFuture<>());
        queue.add(append);
        queuedBytes += data.remaining();
        commitQueue();
        return append.result();
    }

    /** Seals the current segment if it is mostly garbage or has to be rewritten, so that it can be deleted. */
    void sealExpiringSegment(GarbageFence fence, Predicate<Segment> isReclaimable) {
        if (!isSyncing
                && segment != null
                && (segment.isMostlyGarbage()
                        || isReclaimable.test(segment)
                        || (segment.mayHoldPasswords() && segment.hasBlobBefore(fence.uptimeMillis())))) {
            sealSegment(segment);
        }
    }

    private void commitQueue() {
        if (isSyncing || queue.isEmpty()) {
            return;
        }
        Segment target = segment == null ? segmentFactory.get() : segment;
        segment = target;
        List<Append> group = queue;
        queue = new ArrayList<>();
        syncingBytes = queuedBytes;
        queuedBytes = 0;
        isSyncing = true;
        writeGroup(target, group);
    }

    private void writeGroup(Segment target, List<Append> group) {
        List<Location> locations = new ArrayList<>();
        long groupOffset = target.getSizeBytes();
        for (Append append : group) {
            long offset =
                    target.allocateBytes(BlobFormat.getRecordBytes(append.data().remaining()));
            locations.add(new Location(append.blob(), offset, append.data().remaining()));
        }
        List<ByteBuffer> records = new ArrayList<>();
        group.forEach(append -> BlobFormat.addRecord(append.blob(), append.data(), records));
        long startNanos = environment.getClock().getNanos();
        Lane lane = target.getKind().getLane();
        Disk disk = environment.getDisk();
        environment.whenComplete(
                CompletableFuture.allOf(
                        disk.append(target.getName(), groupOffset, records, lane), disk.sync(target.getName(), lane)),
                _ -> {
                    syncTimer.record(environment.getClock().getNanos() - startNanos, TimeUnit.NANOSECONDS);
                    finishGroup(target, group, locations);
                },
                failure -> failGroup(target, group, failure));
    }

    private void finishGroup(Segment target, List<Append> group, List<Location> locations) {
        for (int index = 0; index < group.size(); index++) {
            group.get(index).onDurable().accept(target, locations.get(index));
        }
        if (target.getSizeBytes() >= MAX_SEGMENT_BYTES) {
            sealSegment(target);
        }
        isSyncing = false;
        commitQueue();
        group.forEach(append -> append.result().complete(null));
    }

    /** After a failed write or fsync the end of the file is unknown, so later blobs go to a new segment. */
    private void failGroup(Segment target, List<Append> group, Throwable cause) {
        sealSegment(target);
        isSyncing = false;
        commitQueue();
        LockstepException refusal = LockstepException.format(
                ErrorCode.DISK_FULL,
                "log node address=%s cannot write file=%s: %s",
                environment.getNetwork().getLocalAddress(),
                target.getName(),
                cause.getMessage());
        group.forEach(append -> append.result().completeExceptionally(refusal));
    }

    private void sealSegment(Segment target) {
        target.seal(environment);
        segment = null;
    }
}
