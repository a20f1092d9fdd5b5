package dev.lockstep.worker.history;

import com.google.common.collect.Maps;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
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
 *         | count | (view id, block length) ...
 * blocks: for each view in the header's order: (index of the timestamp, row count, length, rows of all shards) ...
 * </pre>
 */
final class SectionCodec {
    private static final int FORMAT_VERSION = 3;

    /** The version without checksums and the causes of failures. */
    private static final int RELEASED_VERSION = 2;

    /** A whole section, which starts with a header of {@code headerBytes}. */
    record EncodedSection(byte[] bytes, int headerBytes) {}

    /** The position of one view's deltas in a section. */
    record Block(int viewId, int offset, int length) {}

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
        Map<Integer, Integer> lengthsByView = Maps.transformValues(
                entriesByView,
                entries -> entries.stream().mapToInt(Entry::getSizeBytes).sum());
        return buildSection(
                timestamps,
                lengthsByView,
                section -> entriesByView.values().forEach(entries -> entries.forEach(entry -> entry.writeTo(section))));
    }

    /** Returns a section with the {@code timestamps} and the {@code blocks} of the section {@code source}. */
    static EncodedSection copyBlocks(byte[] source, List<CompletedTimestamp> timestamps, List<Block> blocks) {
        Map<Integer, Integer> lengthsByView = new LinkedHashMap<>();
        blocks.forEach(block -> lengthsByView.put(block.viewId, block.length));
        return buildSection(
                timestamps,
                lengthsByView,
                section -> blocks.forEach(block -> section.put(source, block.offset, block.length)));
    }

    private static EncodedSection buildSection(
            List<CompletedTimestamp> timestamps,
            Map<Integer, Integer> lengthsByView,
            Consumer<ByteBuffer> blockWriter) {
        ByteWriter header =
                new ByteWriter().writeVarint(FORMAT_VERSION).writeList(timestamps, SectionCodec::writeTimestamp);
        header.writeVarint(lengthsByView.size());
        int blocksBytes = 0;
        for (Map.Entry<Integer, Integer> view : lengthsByView.entrySet()) {
            int blockBytes = view.getValue();
            header.writeVarint(view.getKey()).writeVarint(blockBytes);
            blocksBytes = Math.addExact(blocksBytes, blockBytes);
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
            blocks.add(new Block(reader.readVarintAsInt(), offset, reader.readVarintAsInt()));
            offset += blocks.getLast().length;
        }
        return new Header(timestamps, blocks);
    }

    /** Adds a block's deltas, without checksums, to the timestamps from {@code startIndex} on of its chunk's header. */
    static void decodeBlock(int viewId, ByteReader reader, List<CompletedTimestamp> timestamps, int startIndex) {
        while (reader.hasRemaining()) {
            int timestampIndex = reader.readInt();
            int rowCount = reader.readInt();
            int length = reader.readInt();
            if (timestampIndex < startIndex) {
                reader.skip(length);
            } else {
                timestamps.get(timestampIndex).deltas().add(new ViewDelta(viewId, rowCount, 0, reader.readRaw(length)));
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
