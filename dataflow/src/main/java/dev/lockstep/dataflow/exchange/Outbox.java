package dev.lockstep.dataflow.exchange;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.Scratch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects what one shard or relay sends in one stage, and writes it for a {@link PayloadReader}. */
public final class Outbox {
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private final @Nullable ByteWriter[] writers;
    /** By destination, the offset of the body of a section that is still open, or 0. */
    private final int[] openBodyOffsets;

    private final IntArrayList destinations = new IntArrayList();

    private final WordDictionary dictionary;
    private final RowPacker packer;
    private final ByteWriter formats = new ByteWriter();
    private final ByteWriter header = new ByteWriter();
    private final ByteWriter directory = new ByteWriter();
    private final ByteWriter framePrefix = new ByteWriter();

    /** @param pool holds the values of the rows; it must not be swept while the outbox has rows */
    public Outbox(int shardCount, ValuePool pool) {
        dictionary = new WordDictionary(pool);
        packer = new RowPacker(pool);
        writers = new ByteWriter[shardCount];
        openBodyOffsets = new int[shardCount];
    }

    public void addSection(int destination, int channel, Consumer<ByteWriter> bodyWriter) {
        closeSection(destination);
        Section.write(getWriter(destination), channel, bodyWriter);
    }

    /** Returns the writer of the destination's open section, which it opens if needed. The next section closes it. */
    public ByteWriter openSection(int destination, int channel) {
        ByteWriter writer = getWriter(destination);
        if (openBodyOffsets[destination] == 0) {
            openBodyOffsets[destination] = Section.writeHeader(writer, channel);
        }
        return writer;
    }

    /** Sends a section to every shard but {@code ownIndex}. */
    public void broadcastSection(int ownIndex, int channel, Consumer<ByteWriter> bodyWriter) {
        for (int destination = 0; destination < writers.length; destination++) {
            if (destination != ownIndex) {
                addSection(destination, channel, bodyWriter);
            }
        }
    }

    /**
     * Prepares a chunk for {@link #addRuns}, in arrays of {@code scratch}, and returns the size of the pooled values that its runs
     * will contain.
     *
     * @param sortedRows the row indexes, ordered by destination
     */
    long packRows(Batch rows, int[] sortedRows, Scratch scratch) {
        packer.packRows(rows, sortedRows, dictionary, scratch);
        return packer.getValueBytes();
    }

    /**
     * Sends the prepared rows to all their destinations but {@code skippedShard}, and returns their encoded size.
     *
     * @param ends by destination, where its rows end in the sorted rows
     */
    long addRuns(int channel, int valueCount, int measureCount, int[] ends, int skippedShard) {
        int tag = Section.CHANNEL_LIMIT + formats.getSize();
        packer.writeFormat(channel, valueCount, measureCount, formats);
        long sizeBytes = 0;
        for (int destination = 0, from = 0; destination < ends.length; from = ends[destination++]) {
            if (from < ends[destination] && destination != skippedShard) {
                closeSection(destination);
                ByteWriter writer = getWriter(destination);
                int start = writer.getSize();
                packer.writeRun(from, ends[destination], writer.writeVarint(tag));
                sizeBytes += writer.getSize() - start;
            }
        }
        return sizeBytes;
    }

    /** Removes and returns the payloads by route; a route without entries has null. */
    public byte[] @Nullable [] takePayloads(Routes routes) {
        byte[] @Nullable [] payloads = new byte[routes.getRouteCount()][];
        header.clear();
        dictionary.writeEntries(header);
        header.writeRaw(formats.getArray(), 0, formats.getSize());
        for (int index = 0; index < destinations.size(); index++) {
            int route = routes.getRoute(destinations.getInt(index));
            if (payloads[route] == null) {
                payloads[route] = takeFrame(selectDestinations(routes, route, index));
            }
        }
        destinations.clear();
        formats.clear();
        dictionary.truncateEntries(0);
        return payloads;
    }

    private int[] selectDestinations(Routes routes, int route, int firstIndex) {
        IntArrayList selected = new IntArrayList(destinations.size() - firstIndex);
        for (int index = firstIndex; index < destinations.size(); index++) {
            if (routes.getRoute(destinations.getInt(index)) == route) {
                selected.add(destinations.getInt(index));
            }
        }
        return selected.toIntArray();
    }

    private byte[] takeFrame(int[] frameDestinations) {
        directory.clear();
        long entryBytes = 0;
        for (int destination : frameDestinations) {
            closeSection(destination);
            int sizeBytes = requireNonNull(writers[destination]).getSize();
            directory.writeVarint(destination).writeVarint(sizeBytes);
            entryBytes += sizeBytes;
        }
        framePrefix.clear();
        framePrefix.writeVarint(header.getSize()).writeRaw(header.getArray(), 0, header.getSize());
        framePrefix.writeVarint(directory.getSize()).writeRaw(directory.getArray(), 0, directory.getSize());
        ByteBuffer frame = ByteBuffer.allocate(Math.toIntExact(framePrefix.getSize() + entryBytes + Long.BYTES));
        frame.put(framePrefix.getArray(), 0, framePrefix.getSize());
        for (int destination : frameDestinations) {
            ByteWriter writer = requireNonNull(writers[destination]);
            frame.put(writer.getArray(), 0, writer.getSize());
            writer.clear();
            if (writer.getArray().length > MAX_RETAINED_BYTES) {
                writers[destination] = null;
            }
        }
        return frame.array();
    }

    private void closeSection(int destination) {
        if (openBodyOffsets[destination] != 0) {
            Section.writeLength(getWriter(destination), openBodyOffsets[destination]);
            openBodyOffsets[destination] = 0;
        }
    }

    private ByteWriter getWriter(int destination) {
        ByteWriter writer = writers[destination];
        if (writer == null) {
            writer = new ByteWriter();
            writers[destination] = writer;
        }
        if (writer.getSize() == 0) {
            destinations.add(destination);
        }
        return writer;
    }
}
