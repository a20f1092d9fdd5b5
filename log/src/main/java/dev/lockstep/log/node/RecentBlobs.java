package dev.lockstep.log.node;

import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The newest input blobs. Workers read each within milliseconds of its write, so those reads never wait for the disk. */
final class RecentBlobs {
    private static final long MAX_BYTES = 16 << 20;
    private static final int MAX_COUNT = 4_096;

    private final LinkedHashMap<BlobId, byte[]> blobs = new LinkedHashMap<>();
    private long sizeBytes;

    void addBlob(BlobId blob, byte[] data) {
        if (blobs.putIfAbsent(blob, data) == null) {
            sizeBytes += data.length;
        }
        while (sizeBytes > MAX_BYTES || blobs.size() > MAX_COUNT) {
            sizeBytes -= blobs.pollFirstEntry().getValue().length;
        }
    }

    /** Returns the bytes of {@code slice}, cut off at the end of the blob, or null if the blob is not cached. */
    byte @Nullable [] readSlice(BlobSlice slice) {
        byte[] data = blobs.get(slice.blob());
        if (data == null || (slice.offset() == 0 && slice.length() >= data.length)) {
            return data;
        }
        int from = Math.min(slice.offset(), data.length);
        return Arrays.copyOfRange(data, from, from + Math.min(slice.length(), data.length - from));
    }
}
