package dev.lockstep.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobSlice;
import dev.lockstep.transport.rpc.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Names an immutable object of any size: the concatenation of {@code blobs}. */
public record ObjectLocator(List<BlobId> blobs) {
    /** The size of each blob but the last. Stored offsets depend on it. */
    public static final int BLOB_BYTES = 8 << 20;

    private static final RecordCodec<BlobId> BLOB_ID_CODEC = RecordCodec.of(BlobId.class);
    private static final int BLOB_ID_BYTES = 2 * Long.BYTES;

    public static ObjectLocator decode(byte[] encoded) {
        List<BlobId> blobs = new ArrayList<>();
        for (int offset = 0; offset < encoded.length; offset += BLOB_ID_BYTES) {
            blobs.add(BLOB_ID_CODEC.decode(Arrays.copyOfRange(encoded, offset, offset + BLOB_ID_BYTES)));
        }
        return new ObjectLocator(blobs);
    }

    /** Returns the concatenated ids of the blobs. */
    public byte[] encode() {
        return Bytes.concat(blobs.stream().map(BLOB_ID_CODEC::encode).toArray(byte[][]::new));
    }

    /** Returns the slices that hold the {@code length} bytes at {@code offset}. */
    List<BlobSlice> listSlices(long offset, int length) {
        long end = offset + length;
        checkArgument(
                offset >= 0 && length >= 0 && end <= (long) blobs.size() * BLOB_BYTES,
                "offset=%s and length=%s are outside an object of blobCount=%s",
                offset,
                length,
                blobs.size());
        List<BlobSlice> slices = new ArrayList<>();
        for (long start = offset; start < end; start += slices.getLast().length()) {
            int blobOffset = (int) (start % BLOB_BYTES);
            slices.add(new BlobSlice(blobs.get((int) (start / BLOB_BYTES)), blobOffset, (int)
                    Math.min(end - start, BLOB_BYTES - blobOffset)));
        }
        return slices;
    }
}
