package dev.lockstep.log.node;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest input blobs. Workers read each soon after its write, so those reads never wait for the disk.
 *
 * <p>They are copied into one ring buffer, because the collector would promote separate arrays just before their
 * eviction.
 */
final class RecentBlobs {
    private static final int CAPACITY_BYTES = 32 << 20;
    private static final int MAX_BLOB_BYTES = CAPACITY_BYTES / 4;
    private static final int MAX_COUNT = 4_096;

    /** {@code position} is a logical offset, which keeps growing when the ring wraps around. */
    private record Entry(long position, int sizeBytes) {}

    private final LinkedHashMap<BlobId, Entry> entries = new LinkedHashMap<>();
    private byte[] ring = new byte[0];
    private long endPosition;

    void addBlob(BlobId blob, ByteBuffer data) {
        int sizeBytes = data.remaining();
        if (sizeBytes > MAX_BLOB_BYTES || entries.containsKey(blob)) {
            return;
        }
        if (getOffset(endPosition) + sizeBytes > CAPACITY_BYTES) {
            endPosition += CAPACITY_BYTES - getOffset(endPosition);
        }
        int offset = getOffset(endPosition);
        if (offset + sizeBytes > ring.length) {
            ring = Arrays.copyOf(ring, Math.min(CAPACITY_BYTES, 2 * (offset + sizeBytes)));
        }
        data.get(data.position(), ring, offset, sizeBytes);
        entries.put(blob, new Entry(endPosition, sizeBytes));
        endPosition += sizeBytes;
        while (entries.size() > MAX_COUNT
                || entries.firstEntry().getValue().position() < endPosition - CAPACITY_BYTES) {
            entries.pollFirstEntry();
        }
    }

    /**
     * Returns the bytes of {@code slice}, cut off at the end of the blob, or null if the blob is not cached. They are
     * valid until the next {@link #addBlob}.
     */
    @Nullable
    ByteBuffer readSlice(BlobSlice slice) {
        Entry entry = entries.get(slice.blob());
        if (entry == null) {
            return null;
        }
        int from = Math.min(slice.offset(), entry.sizeBytes());
        return ByteBuffer.wrap(
                ring, getOffset(entry.position()) + from, Math.min(slice.length(), entry.sizeBytes() - from));
    }

    private static int getOffset(long position) {
        return (int) (position % CAPACITY_BYTES);
    }
}
