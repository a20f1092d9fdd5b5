package dev.lockstep.dataflow.exchange;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The payloads that one shard sends in one stage, by destination. */
public final class Outbox {
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private final @Nullable ByteWriter[] writers;
    /** By destination, the offset of the body of a section that is still open, or 0. */
    private final int[] openBodyOffsets;

    private final IntArrayList destinations = new IntArrayList();

    public Outbox(int shardCount) {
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

    /** Removes and returns the payloads; a destination without sections has null. */
    public byte[] @Nullable [] takePayloads() {
        byte[] @Nullable [] payloads = new byte[writers.length][];
        for (int index = 0; index < destinations.size(); index++) {
            int destination = destinations.getInt(index);
            closeSection(destination);
            ByteWriter writer = requireNonNull(writers[destination]);
            payloads[destination] = writer.toByteArray();
            writer.clear();
            if (writer.getArray().length > MAX_RETAINED_BYTES) {
                writers[destination] = null;
            }
        }
        destinations.clear();
        return payloads;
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
