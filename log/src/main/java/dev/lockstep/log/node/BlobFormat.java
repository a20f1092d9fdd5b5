package dev.lockstep.log.node;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.lockstep.core.Hashing;
import dev.lockstep.log.BlobId;
import dev.lockstep.transport.rpc.RecordCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a segment file: a sequence of records, each one blob. Blocks are checksummed separately, so a slice is
 * verified without reading the whole blob.
 *
 * <pre>
 * record: format tag (4 bytes) | blob id (16) | blob size (4) | CRC32C of these (4) | blocks
 * block:  up to 32 KiB of the blob | CRC32C of the blob id, the block index and these bytes (4)
 * </pre>
 *
 * A sealed segment also has an index file: the format tag, the encoded {@link Index}, and a CRC32C of both.
 */
final class BlobFormat {
    /** "LSB" and the format version. */
    private static final int FORMAT_TAG = 0x4c534201;

    private static final int HEADER_BYTES = 28;
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int CHECKSUM_BYTES = 4;
    private static final RecordCodec<Index> INDEX_CODEC = RecordCodec.of(Index.class);

    /** Where a blob's record starts in its segment file. */
    record Location(BlobId blob, long offset, int sizeBytes) {
        /** Returns the file offset of the block that holds byte {@code blobOffset} of the blob. */
        long getBlockOffset(int blobOffset) {
            return offset + getRecordBytes(blobOffset / BLOCK_BYTES * BLOCK_BYTES);
        }

        /** Returns the file offset after the block that holds the byte before {@code blobOffset}. */
        long getBlockEnd(int blobOffset) {
            return offset + getRecordBytes(Math.min(sizeBytes, Math.ceilDiv(blobOffset, BLOCK_BYTES) * BLOCK_BYTES));
        }
    }

    record Index(List<Location> locations) {}

    private BlobFormat() {}

    static int getRecordBytes(int sizeBytes) {
        return HEADER_BYTES + sizeBytes + CHECKSUM_BYTES * Math.ceilDiv(sizeBytes, BLOCK_BYTES);
    }

    /** Adds the pieces of a record to {@code pieces}, without copying {@code data}. */
    static void addRecord(BlobId blob, ByteBuffer data, List<ByteBuffer> pieces) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(FORMAT_TAG)
                .putLong(blob.stamp())
                .putLong(blob.uniqueId())
                .putInt(data.remaining());
        pieces.add(header.putInt(Hashing.computeChecksum(header.array(), 0, header.position()))
                .flip());
        for (int start = 0; start < data.remaining(); start += BLOCK_BYTES) {
            ByteBuffer block = data.slice(data.position() + start, Math.min(BLOCK_BYTES, data.remaining() - start));
            pieces.add(block);
            pieces.add(ByteBuffer.wrap(Ints.toByteArray(computeBlockChecksum(blob, start, block))));
        }
    }

    /**
     * Returns bytes {@code [from, to)} of a blob, or null if they are damaged. {@code blocks} starts with the block that
     * holds byte {@code from}; the result is a view of it, whose checksums have been moved out.
     */
    static @Nullable ByteBuffer decodeRange(Location location, int from, int to, ByteBuffer blocks) {
        ByteBuffer result = blocks.slice();
        for (int start = from / BLOCK_BYTES * BLOCK_BYTES; start < to; start += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, location.sizeBytes() - start);
            if (blocks.remaining() < length + CHECKSUM_BYTES) {
                return null;
            }
            ByteBuffer block = blocks.slice(blocks.position(), length);
            if (blocks.position(blocks.position() + length).getInt()
                    != computeBlockChecksum(location.blob(), start, block)) {
                return null;
            }
            result.put(block.limit(Math.min(length, to - start)).position(Math.max(0, from - start)));
        }
        return result.flip();
    }

    /** Returns the intact records of a segment file, up to the first damaged header. Modifies {@code file}. */
    static List<Location> scanSegment(byte[] file) {
        List<Location> locations = new ArrayList<>();
        for (int offset = 0; offset <= file.length - HEADER_BYTES; ) {
            ByteBuffer record = ByteBuffer.wrap(file).position(offset);
            int tag = record.getInt();
            Location location = new Location(new BlobId(record.getLong(), record.getLong()), offset, record.getInt());
            if (record.getInt() != Hashing.computeChecksum(file, offset, HEADER_BYTES - CHECKSUM_BYTES)) {
                break;
            }
            checkFormatTag(tag);
            if (decodeRange(location, 0, location.sizeBytes(), record) != null) {
                locations.add(location);
            }
            offset += getRecordBytes(location.sizeBytes());
        }
        return locations;
    }

    static byte[] encodeIndex(List<Location> locations) {
        byte[] content = Bytes.concat(Ints.toByteArray(FORMAT_TAG), INDEX_CODEC.encode(new Index(locations)));
        return Bytes.concat(content, Ints.toByteArray(Hashing.computeChecksum(content, 0, content.length)));
    }

    /** Returns null if the index file is damaged. */
    static @Nullable List<Location> decodeIndex(byte[] file) {
        int contentBytes = file.length - CHECKSUM_BYTES;
        if (contentBytes < Integer.BYTES
                || ByteBuffer.wrap(file).getInt(contentBytes) != Hashing.computeChecksum(file, 0, contentBytes)) {
            return null;
        }
        checkFormatTag(ByteBuffer.wrap(file).getInt());
        return INDEX_CODEC
                .decode(Arrays.copyOfRange(file, Integer.BYTES, contentBytes))
                .locations();
    }

    private static void checkFormatTag(int tag) {
        checkState(tag == FORMAT_TAG, "formatTag=%s of a log file is not supported", tag);
    }

    private static int computeBlockChecksum(BlobId blob, int blobOffset, ByteBuffer block) {
        CRC32C checksum = new CRC32C();
        checksum.update(Longs.toByteArray(blob.uniqueId() + blobOffset / BLOCK_BYTES));
        checksum.update(block.duplicate());
        return (int) checksum.getValue();
    }
}
