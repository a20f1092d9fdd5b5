package dev.lockstep.worker.history;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The stored form of some views' history over consecutive timestamps. Deltas are grouped by view, so that a reader
 * fetches the header and then only the views that it needs. The blob store checksums the bytes.
 *
 * <pre>
 * header: format version
 *         | count | (timestamp, distance to the previous, active catalog version, errors, checksum) ...
 *         | count | (view id, block length, its length before Zstandard compression or 0) ...
 * blocks: for each view in the header's order: (index of the timestamp, row count, length, rows of all shards) ...
 * </pre>
 */
final class SectionCodec {
    private static final int FORMAT_VERSION = 4;
    private static final int FIRST_COMPRESSED_VERSION = 4;
    private static final int COMPRESSION_LEVEL = 1;
    private static final int ESTIMATED_TIMESTAMP_BYTES = 20;
    private static final int ESTIMATED_ERROR_BYTES = 32;

    /** Compression needs two more copies of a section, which the heap may not hold after a very large timestamp. */
    private static final int MAX_COMPRESSED_SECTION_BYTES = 32 << 20;

    /** The version without checksums and the causes of failures. */
    private static final int RELEASED_VERSION = 2;

    /** A whole section, which starts with a header of {@code headerBytes}. */
    record EncodedSection(byte[] bytes, int headerBytes) {
        Header decodeHeader() {
            return SectionCodec.decodeHeader(new ByteReader(bytes, 0, headerBytes));
        }
    }

    /** The position of one view's deltas in a section. {@code decompressedLength} is 0 unless they are compressed. */
    record Block(int viewId, int offset, int length, int decompressedLength) {}

    /** The timestamps, each with an empty and mutable list of deltas, and the blocks. */
    record Header(List<CompletedTimestamp> timestamps, List<Block> blocks) {}

    /** One view's deltas of one timestamp, whose concatenation is a delta. */
    private static final class Entry {
        private static final int HEADER_BYTES = 3 * Integer.BYTES;

        final int timestampIndex;
        private final List<byte[]> deltas = new ArrayList<>();
        private int rowCount;
        private int length;

        Entry(int timestampIndex) {
            this.timestampIndex = timestampIndex;
        }

        void addDelta(ViewDelta delta) {
            deltas.add(delta.bytes());
            rowCount += delta.rowCount();
            length = Math.addExact(length, delta.bytes().length);
        }

        int getSizeBytes() {
            return HEADER_BYTES + length;
        }

        void writeTo(ByteBuffer section) {
            section.putInt(timestampIndex).putInt(rowCount).putInt(length);
            deltas.forEach(section::put);
        }
    }

    private SectionCodec() {}

    static EncodedSection encode(List<CompletedTimestamp> timestamps, IntPredicate viewFilter) {
        Map<Integer, List<Entry>> entriesByView = new TreeMap<>();

        for (int index = 0; index < timestamps.size(); index++) {
            for (ViewDelta delta : timestamps.get(index).deltas()) {
                if (viewFilter.test(delta.viewId())) {
                    List<Entry> entries = entriesByView.computeIfAbsent(delta.viewId(), _ -> new ArrayList<>());
                    if (entries.isEmpty() || entries.getLast().timestampIndex != index) {
                        entries.add(new Entry(index));
                    }
                    entries.getLast().addDelta(delta);
                }
            }
        }
        List<Block> blocks = new ArrayList<>();
        entriesByView.forEach((viewId, entries) -> blocks.add(new Block(
                viewId, 0, entries.stream().mapToInt(Entry::getSizeBytes).sum(), 0)));
        return buildSection(
                timestamps,
                blocks,
                section -> entriesByView.values().forEach(entries -> entries.forEach(entry -> entry.writeTo(section))));
    }

    /** Returns a section with the {@code timestamps} and the {@code blocks} of the section {@code source}. */
    static EncodedSection copyBlocks(byte[] source, List<CompletedTimestamp> timestamps, List<Block> blocks) {
        return buildSection(
                timestamps,
                blocks,
                section -> blocks.forEach(block -> section.put(source, block.offset, block.length)));
    }

    /** Returns about the size of the result of {@link #encode}. */
    static long estimateSizeBytes(List<CompletedTimestamp> timestamps, IntPredicate viewFilter) {
        long sizeBytes = 0;
        for (CompletedTimestamp timestamp : timestamps) {
            sizeBytes += ESTIMATED_TIMESTAMP_BYTES
                    + (long) ESTIMATED_ERROR_BYTES * timestamp.errors().size();
            for (ViewDelta delta : timestamp.deltas()) {
                sizeBytes += viewFilter.test(delta.viewId()) ? Entry.HEADER_BYTES + delta.bytes().length : 0;
            }
        }
        return sizeBytes;
    }

    /** Compresses each block of an uncompressed section by itself, unless it would not shrink or the library is missing. */
    static EncodedSection compressBlocks(EncodedSection section) {
        if (!CompressionLibrary.tryLoadLibrary()) {
            return section;
        }
        Header header = section.decodeHeader();
        long capacity = header.blocks.stream()
                .mapToLong(block -> Zstd.compressBound(block.length))
                .sum();
        if (capacity > MAX_COMPRESSED_SECTION_BYTES) {
            return section;
        }
        byte[] target = new byte[(int) capacity];
        List<Block> blocks = new ArrayList<>();
        int offset = 0;
        try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL)) {
            for (Block block : header.blocks) {
                int length = compressor.compressByteArray(
                        target, offset, target.length - offset, section.bytes, block.offset, block.length);
                boolean isSmaller = length < block.length;
                if (!isSmaller) {
                    System.arraycopy(section.bytes, block.offset, target, offset, block.length);
                }
                blocks.add(
                        new Block(block.viewId, offset, Math.min(length, block.length), isSmaller ? block.length : 0));
                offset += blocks.getLast().length;
            }
        }
        return copyBlocks(target, header.timestamps, blocks);
    }

    /** Ignores the offsets of {@code blocks}. */
    private static EncodedSection buildSection(
            List<CompletedTimestamp> timestamps, List<Block> blocks, Consumer<ByteBuffer> blockWriter) {
        ByteWriter header =
                new ByteWriter().writeVarint(FORMAT_VERSION).writeList(timestamps, SectionCodec::writeTimestamp);
        header.writeVarint(blocks.size());
        int blocksBytes = 0;
        for (Block block : blocks) {
            header.writeVarint(block.viewId).writeVarint(block.length).writeVarint(block.decompressedLength);
            blocksBytes = Math.addExact(blocksBytes, block.length);
        }
        ByteBuffer section = ByteBuffer.allocate(header.getSize() + blocksBytes).order(ByteOrder.LITTLE_ENDIAN);
        section.put(header.getArray(), 0, header.getSize());
        blockWriter.accept(section);
        return new EncodedSection(section.array(), header.getSize());
    }

    static Header decodeHeader(ByteReader reader) {
        int offset = reader.getRemaining();
        int formatVersion = reader.readVersion("history section", RELEASED_VERSION, FORMAT_VERSION);
        List<CompletedTimestamp> timestamps = reader.readList(_ -> readTimestamp(reader, formatVersion));
        List<Block> blocks = new ArrayList<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            blocks.add(new Block(
                    reader.readVarintAsInt(),
                    offset,
                    reader.readVarintAsInt(),
                    formatVersion >= FIRST_COMPRESSED_VERSION ? reader.readVarintAsInt() : 0));
            offset += blocks.getLast().length;
        }
        return new Header(timestamps, blocks);
    }

    /** Adds a block's deltas, without checksums, to the timestamps from {@code startIndex} on of its chunk's header. */
    static void decodeBlock(Block block, ByteReader stored, List<CompletedTimestamp> timestamps, int startIndex) {
        if (block.decompressedLength > 0 && !CompressionLibrary.tryLoadLibrary()) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE,
                    "a worker cannot read compressed feed history, because it cannot unpack its library into java.io.tmpdir");
        }
        ByteReader reader = block.decompressedLength == 0
                ? stored
                : new ByteReader(Zstd.decompress(stored.readRaw(block.length), block.decompressedLength));
        while (reader.hasRemaining()) {
            int timestampIndex = reader.readInt();
            int rowCount = reader.readInt();
            int length = reader.readInt();
            if (timestampIndex < startIndex) {
                reader.skip(length);
            } else {
                timestamps
                        .get(timestampIndex)
                        .deltas()
                        .add(new ViewDelta(block.viewId, rowCount, 0, reader.readRaw(length)));
            }
        }
    }

    private static void writeTimestamp(CompletedTimestamp entry, ByteWriter writer) {
        writer.writeVarint(entry.timestamp())
                .writeVarint(entry.timestamp() - entry.previousTimestamp())
                .writeVarint(entry.activeCatalogVersion())
                .writeList(entry.errors(), ViewError::writeTo)
                .writeVarint(entry.checksum().scope())
                .writeLong(entry.checksum().sum());
    }

    private static CompletedTimestamp readTimestamp(ByteReader reader, int formatVersion) {
        long timestamp = reader.readVarint();
        long previousTimestamp = timestamp - reader.readVarint();
        long catalogVersion = reader.readVarint();
        boolean isReleased = formatVersion == RELEASED_VERSION;
        List<ViewError> errors = reader.readList(isReleased ? ViewError::readWithoutCause : ViewError::readFrom);
        OutputChecksum checksum =
                isReleased ? OutputChecksum.UNKNOWN : new OutputChecksum(reader.readVarint(), reader.readLong());
        return new CompletedTimestamp(
                timestamp, previousTimestamp, catalogVersion, 1, checksum, 0, new ArrayList<>(), errors);
    }
}
