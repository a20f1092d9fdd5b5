package dev.lockstep.log.node;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Enums;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.log.GarbageFence;
import dev.lockstep.log.node.BlobFormat.Location;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.Lane;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** One append-only file of blobs. They all have the same {@link BlobKind}. */
final class Segment {
    static final String NAME_PREFIX = "blobs-";
    static final String INDEX_SUFFIX = ".index";

    /** Segments with lower numbers are from release 0.1.0, whose checkpoints hold the connectors' passwords in plaintext. */
    static final long FIRST_NUMBER = 1_000_000_000;

    private static final long MIN_RECLAIMED_BYTES = 1 << 20;

    private final BlobKind kind;
    private final long number;
    private final Map<BlobId, Location> liveBlobs = new LinkedHashMap<>();
    private long sizeBytes;
    private long liveBytes;
    private long oldestBlobMillis = Long.MAX_VALUE;
    private long newestBlobMillis = Long.MIN_VALUE;
    private boolean isSealed;

    Segment(BlobKind kind, long number, long sizeBytes) {
        this.kind = kind;
        this.number = number;
        this.sizeBytes = sizeBytes;
    }

    /** Returns the segment that {@code file} holds, or nothing if it is another kind of file. */
    static Optional<Segment> parseFile(Disk.FileStatus file) {
        if (!file.name().matches(NAME_PREFIX + "[a-z]+-[0-9]+")) {
            return Optional.empty();
        }
        String[] parts = file.name().split("-");
        BlobKind kind = Enums.getIfPresent(BlobKind.class, parts[1].toUpperCase(Locale.ROOT))
                .orNull();
        checkState(kind != null, "file=%s has a format that is not supported", file.name());
        return Optional.of(new Segment(kind, Long.parseLong(parts[2]), file.sizeBytes()));
    }

    String getName() {
        return NAME_PREFIX + kind.name().toLowerCase(Locale.ROOT) + "-" + number;
    }

    String getIndexName() {
        return getName() + INDEX_SUFFIX;
    }

    BlobKind getKind() {
        return kind;
    }

    long getNumber() {
        return number;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Reserves {@code length} bytes at the end of the file and returns their offset. */
    long allocateBytes(int length) {
        sizeBytes += length;
        return sizeBytes - length;
    }

    void addBlob(Location location) {
        liveBlobs.put(location.blob(), location);
        liveBytes += BlobFormat.getRecordBytes(location.sizeBytes());
        oldestBlobMillis = Math.min(oldestBlobMillis, location.blob().getCreatedUptimeMillis());
        newestBlobMillis = Math.max(newestBlobMillis, location.blob().getCreatedUptimeMillis());
    }

    void removeBlob(BlobId blob) {
        liveBytes -=
                BlobFormat.getRecordBytes(requireNonNull(liveBlobs.remove(blob)).sizeBytes());
    }

    Location getLocation(BlobId blob) {
        return requireNonNull(liveBlobs.get(blob));
    }

    List<BlobId> getBlobs() {
        return List.copyOf(liveBlobs.keySet());
    }

    boolean isEmpty() {
        return liveBlobs.isEmpty();
    }

    long getLiveBytes() {
        return liveBytes;
    }

    /** Returns whether a full disk gains enough by moving the live blobs, as when an added log node has taken over some. */
    boolean hasReclaimableGarbage() {
        return sizeBytes - liveBytes >= Math.max(MIN_RECLAIMED_BYTES, sizeBytes / 16);
    }

    /** Returns whether the blobs expire in order, and all those behind {@code fence} have expired. */
    boolean isCrossedBy(GarbageFence fence) {
        return kind.isExpiringInOrder()
                && hasBlobBefore(fence.uptimeMillis())
                && liveBlobs.keySet().stream().allMatch(blob -> blob.getCreatedUptimeMillis() >= fence.uptimeMillis());
    }

    boolean isMostlyGarbage() {
        return liveBytes < sizeBytes / 2;
    }

    /** Returns the size of the live blobs from {@code uptimeMillis} on. */
    long getBytesSince(long uptimeMillis) {
        if (newestBlobMillis < uptimeMillis || oldestBlobMillis >= uptimeMillis) {
            return newestBlobMillis < uptimeMillis ? 0 : liveBytes;
        }
        return liveBlobs.values().stream()
                .filter(location -> location.blob().getCreatedUptimeMillis() >= uptimeMillis)
                .mapToLong(Location::sizeBytes)
                .sum();
    }

    boolean hasBlobBefore(long uptimeMillis) {
        return oldestBlobMillis < uptimeMillis;
    }

    /**
     * If its blobs expire in order, a segment that the fence is still crossing will empty by itself. A segment that may hold
     * passwords is rewritten once the fence has passed it, since its checkpoints have been released by then. Released history
     * may have filled the disk and so stopped the fence, so a small remainder beside it is moved at once.
     */
    boolean isWorthCompacting(GarbageFence fence) {
        boolean isBehindFence = newestBlobMillis < fence.uptimeMillis();
        boolean isHistoryRemainder = kind == BlobKind.HISTORY && liveBytes < sizeBytes / 16;
        return isSealed
                && (kind.isExpiringInOrder()
                        ? (isMostlyGarbage() && isBehindFence) || isHistoryRemainder
                        : isMostlyGarbage() || (mayHoldPasswords() && isBehindFence));
    }

    boolean mayHoldPasswords() {
        return number < FIRST_NUMBER || kind == BlobKind.RECENT;
    }

    boolean isSealed() {
        return isSealed;
    }

    void markSealed() {
        isSealed = true;
    }

    /** Ends the appends and writes the index. A failure is harmless: a segment without an index is scanned. */
    void seal(Environment environment) {
        markSealed();
        byte[] index = BlobFormat.encodeIndex(List.copyOf(liveBlobs.values()));
        environment.whenComplete(
                environment.getDisk().replace(getIndexName(), List.of(ByteBuffer.wrap(index)), Lane.BULK),
                _ -> {},
                _ -> {});
    }
}
