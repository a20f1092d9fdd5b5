package dev.lockstep.worker.history;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.worker.output.CompletedTimestamp;
import dev.lockstep.worker.output.ViewSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The stored form of some views' history over consecutive timestamps. Deltas are grouped by view, so that a reader
 * fetches the header and then only the views that it needs. The blob store checksums the bytes.
 *
 * <pre>
 * header: format version
 *         | count | (timestamp, distance to the previous, active catalog version, errors) ...
 *         | count | (view id, block length) ...
 * blocks: for each view in the header's order: (index of the timestamp, delta) ...
 * </pre>
 */
final class SectionCodec {
    private static final int FORMAT_VERSION = 1;

    /** A whole section, which starts with a header of {@code headerBytes}. */
    record EncodedSection(byte[] bytes, int headerBytes) {}

    /** The position of one view's deltas in a section. */
    record Block(int viewId, int offset, int length) {}

    /** The timestamps, each with an empty and mutable list of deltas, and the blocks. */
    record Header(List<CompletedTimestamp> timestamps, List<Block> blocks) {}

    private record IndexedDelta(int timestampIndex, ViewDelta delta) {}

    private SectionCodec() {}

    static EncodedSection encode(List<CompletedTimestamp> timestamps, IntPredicate viewFilter) {
        Map<Integer, List<IndexedDelta>> deltasByView = new TreeMap<>();
        long capacityBytes = 0;
        for (int index = 0; index < timestamps.size(); index++) {
            for (ViewDelta delta : timestamps.get(index).deltas()) {
                if (viewFilter.test(delta.viewId())) {
                    deltasByView
                            .computeIfAbsent(delta.viewId(), _ -> new ArrayList<>())
                            .add(new IndexedDelta(index, delta));
                    capacityBytes += delta.bytes().length + 32;
                }
            }
        }
        ByteWriter header =
                new ByteWriter().writeVarint(FORMAT_VERSION).writeList(timestamps, SectionCodec::writeTimestamp);
        ByteWriter blocks = new ByteWriter(Math.toIntExact(capacityBytes));
        header.writeVarint(deltasByView.size());
        deltasByView.forEach((viewId, deltas) -> {
            int offset = blocks.getSize();
            deltas.forEach(entry -> entry.delta.writeTo(blocks.writeVarint(entry.timestampIndex)));
            header.writeVarint(viewId).writeVarint(blocks.getSize() - offset);
        });
        byte[] bytes = Arrays.copyOf(header.getArray(), header.getSize() + blocks.getSize());
        System.arraycopy(blocks.getArray(), 0, bytes, header.getSize(), blocks.getSize());
        return new EncodedSection(bytes, header.getSize());
    }

    /** Decodes a header; its timestamps claim to include {@code views}. */
    static Header decodeHeader(ByteReader reader, ViewSet views) {
        int offset = reader.getRemaining();
        reader.checkVersion("history section", FORMAT_VERSION);
        List<CompletedTimestamp> timestamps = reader.readList(input -> readTimestamp(input, views));
        List<Block> blocks = new ArrayList<>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            blocks.add(new Block(reader.readVarintAsInt(), offset, reader.readVarintAsInt()));
            offset += blocks.getLast().length;
        }
        return new Header(timestamps, blocks);
    }

    /** Adds a block's deltas to the timestamps of a header from the same chunk. */
    static void decodeBlock(ByteReader reader, List<CompletedTimestamp> timestamps) {
        while (reader.hasRemaining()) {
            timestamps.get(reader.readVarintAsInt()).deltas().add(ViewDelta.readFrom(reader));
        }
    }

    private static void writeTimestamp(CompletedTimestamp entry, ByteWriter writer) {
        writer.writeVarint(entry.timestamp())
                .writeVarint(entry.timestamp() - entry.previousTimestamp())
                .writeVarint(entry.activeCatalogVersion())
                .writeList(entry.errors(), ViewError::writeTo);
    }

    private static CompletedTimestamp readTimestamp(ByteReader reader, ViewSet views) {
        long timestamp = reader.readVarint();
        long previousTimestamp = timestamp - reader.readVarint();
        long catalogVersion = reader.readVarint();
        List<ViewError> errors = reader.readList(ViewError::readFrom);
        return new CompletedTimestamp(
                timestamp, previousTimestamp, catalogVersion, 1, 0, views, new ArrayList<>(), errors);
    }
}
