package dev.lockstep.worker.history;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.LittleEndian;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.worker.output.CompletedTimestamp;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;

/**
 * The bytes of some views' history over consecutive timestamps. Deltas are grouped by view, so that a reader
 * fetches the header and then only the views that it needs. The blob store checksums the bytes.
 *
 * <pre>
 * header: format version
 *         | count | (timestamp, distance to the previous, active catalog version, errors, checksum) ...
 *         | count | (view id, block length) ...
 * blocks: for each view in the header's order: (index of the timestamp, row count, length, rows of all shards) ...
 * </pre>
 *
 * A section in memory has these plain blocks. One that is uploaded has those of {@link BlockCompressor}, except for the
 * write outcomes, which are not rows.
 */
final class SectionCodec {
    /** Plain blocks, without checksums and the causes of failures. */
    private static final int RELEASED_VERSION = 2;

    private static final int PLAIN_VERSION = 3;
    private static final int COMPRESSED_VERSION = 4;
    private static final int DELTA_HEADER_BYTES = 3 * Integer.BYTES;

    /** A whole section, which starts with a header of {@code headerBytes}. */
    record EncodedSection(byte[] bytes, int headerBytes) {}

    /** The position of one view's deltas in a section. */
    record Block(int viewId, int offset, int length) {}

    /** The timestamps, each with an empty and mutable list of deltas, and the blocks. */
    record Header(List<CompletedTimestamp> timestamps, List<Block> blocks, boolean isCompressed) {}

    /** A delta in a plain block. */
    record StoredDelta(int timestampIndex, int rowCount, ByteReader rows) {
        int peekColumnCount() {
            return new ByteReader(rows.getArray(), rows.getPosition(), rows.getRemaining()).readVarintAsInt();
        }

        void writeTo(ByteWriter writer) {
            writer.writeInt(timestampIndex).writeInt(rowCount).writeInt(rows.getRemaining());
            writer.writeRaw(rows.getArray(), rows.getPosition(), rows.getRemaining());
        }
    }

    /** The size of a plain block, and then the position at which it is being written. */
    private static final class BlockCursor {
        int timestampIndex = -1;
        int headerOffset;
        int offset;
    }

    private SectionCodec() {}

    /** Encodes all views in plain blocks. */
    static EncodedSection encode(List<CompletedTimestamp> timestamps) {
        Int2ObjectOpenHashMap<BlockCursor> cursors = new Int2ObjectOpenHashMap<>();
        for (int index = 0; index < timestamps.size(); index++) {
            for (ViewDelta delta : timestamps.get(index).deltas()) {
                BlockCursor cursor = cursors.computeIfAbsent(delta.viewId(), (int _) -> new BlockCursor());
                cursor.offset = Math.addExact(
                        cursor.offset,
                        delta.bytes().length + (cursor.timestampIndex == index ? 0 : DELTA_HEADER_BYTES));
                cursor.timestampIndex = index;
            }
        }
        SortedMap<Integer, Integer> lengthsByView =
                new TreeMap<>(Maps.transformValues(cursors, cursor -> cursor.offset));
        EncodedSection section = createSection(PLAIN_VERSION, timestamps, lengthsByView);
        int offset = section.headerBytes;
        for (Map.Entry<Integer, Integer> view : lengthsByView.entrySet()) {
            BlockCursor cursor = cursors.get((int) view.getKey());
            cursor.timestampIndex = -1;
            cursor.offset = offset;
            offset += view.getValue();
        }
        for (int index = 0; index < timestamps.size(); index++) {
            for (ViewDelta delta : timestamps.get(index).deltas()) {
                writeDelta(index, delta, cursors.get(delta.viewId()), section.bytes);
            }
        }
        return section;
    }

    /** Joins the views that pass {@code viewFilter} of consecutive plain sections into a compressed one. */
    static EncodedSection compress(List<EncodedSection> sections, IntPredicate viewFilter, BlockCompressor compressor) {
        List<CompletedTimestamp> timestamps = new ArrayList<>();
        SortedMap<Integer, List<StoredDelta>> deltasByView = new TreeMap<>();
        for (EncodedSection section : sections) {
            Header header = decodeHeader(new ByteReader(section.bytes, 0, section.headerBytes));
            for (Block block : Iterables.filter(header.blocks, candidate -> viewFilter.test(candidate.viewId))) {
                List<StoredDelta> deltas = deltasByView.computeIfAbsent(block.viewId, _ -> new ArrayList<>());
                for (ByteReader reader = new ByteReader(section.bytes, block.offset, block.length);
                        reader.hasRemaining(); ) {
                    deltas.add(readDelta(reader, timestamps.size()));
                }
            }
            timestamps.addAll(header.timestamps);
        }

        SortedMap<Integer, byte[]> blocksByView = new TreeMap<>();
        ByteWriter writer = new ByteWriter();
        deltasByView.forEach((viewId, deltas) -> {
            writer.clear();
            if (viewId == WriteOutcome.VIEW_ID) {
                deltas.forEach(delta -> delta.writeTo(writer));
            } else {
                compressor.compressBlock(deltas, writer);
            }
            blocksByView.put(viewId, writer.toByteArray());
        });
        EncodedSection section = createSection(
                COMPRESSED_VERSION, timestamps, Maps.transformValues(blocksByView, block -> block.length));
        blocksByView.values().forEach(ByteBuffer.wrap(section.bytes).position(section.headerBytes)::put);
        return section;
    }

    static Header decodeHeader(ByteReader reader) {
        int offset = reader.getRemaining();
        int formatVersion = reader.readVersion("history section", RELEASED_VERSION, COMPRESSED_VERSION);
        List<CompletedTimestamp> timestamps = reader.readList(_ -> readTimestamp(reader, formatVersion));
        List<Block> blocks = new ArrayList<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            blocks.add(new Block(reader.readVarintAsInt(), offset, reader.readVarintAsInt()));
            offset += blocks.getLast().length;
        }
        return new Header(timestamps, blocks, formatVersion == COMPRESSED_VERSION);
    }

    /** Adds the deltas of a section's blocks, without checksums, to the timestamps from {@code startIndex} on. */
    static void decodeBlocks(
            Header header, Map<Integer, ByteReader> blocksByView, List<CompletedTimestamp> timestamps, int startIndex) {
        ObjIntConsumer<ViewDelta> receiver =
                (delta, index) -> timestamps.get(index).deltas().add(delta);
        BlockDecompressor decompressor = new BlockDecompressor();
        blocksByView.forEach((viewId, reader) -> {
            if (header.isCompressed && viewId != WriteOutcome.VIEW_ID) {
                decompressor.decompressBlock(viewId, reader, startIndex, receiver);
                return;
            }
            while (reader.hasRemaining()) {
                StoredDelta delta = readDelta(reader, 0);
                if (delta.timestampIndex >= startIndex) {
                    receiver.accept(
                            new ViewDelta(viewId, delta.rowCount, 0, delta.rows.readRaw(delta.rows.getRemaining())),
                            delta.timestampIndex);
                }
            }
        });
    }

    /** Returns a section that has its header, and space for the blocks. */
    private static EncodedSection createSection(
            int formatVersion, List<CompletedTimestamp> timestamps, SortedMap<Integer, Integer> lengthsByView) {
        ByteWriter header =
                new ByteWriter().writeVarint(formatVersion).writeList(timestamps, SectionCodec::writeTimestamp);
        header.writeList(
                lengthsByView.entrySet(),
                (view, _) -> header.writeVarint(view.getKey()).writeVarint(view.getValue()));
        byte[] bytes = new byte[lengthsByView.values().stream().reduce(header.getSize(), Math::addExact)];
        System.arraycopy(header.getArray(), 0, bytes, 0, header.getSize());
        return new EncodedSection(bytes, header.getSize());
    }

    /** Appends a delta to its block. Those of one timestamp share a header, since their concatenation is a delta. */
    private static void writeDelta(int timestampIndex, ViewDelta delta, BlockCursor cursor, byte[] section) {
        if (cursor.timestampIndex != timestampIndex) {
            cursor.timestampIndex = timestampIndex;
            cursor.headerOffset = cursor.offset;
            cursor.offset += DELTA_HEADER_BYTES;
            addToInt(section, cursor.headerOffset, timestampIndex);
        }
        addToInt(section, cursor.headerOffset + Integer.BYTES, delta.rowCount());
        addToInt(section, cursor.headerOffset + 2 * Integer.BYTES, delta.bytes().length);
        System.arraycopy(delta.bytes(), 0, section, cursor.offset, delta.bytes().length);
        cursor.offset += delta.bytes().length;
    }

    private static void addToInt(byte[] bytes, int offset, int addend) {
        LittleEndian.setInt(bytes, offset, LittleEndian.getInt(bytes, offset) + addend);
    }

    private static StoredDelta readDelta(ByteReader reader, int firstTimestampIndex) {
        return new StoredDelta(
                firstTimestampIndex + reader.readInt(), reader.readInt(), reader.readSlice(reader.readInt()));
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
