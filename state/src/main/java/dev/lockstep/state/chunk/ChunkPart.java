package dev.lockstep.state.chunk;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;

/**
 * The chunks of a {@link ChunkRun}, or of one of its blocks. Their sequence numbers count from the first one's, so a rescaling can renumber a run without
 * rewriting it. They are a sequence of
 *
 * <pre>
 * | sequence number | row count | sort key | bytes |
 * </pre>
 *
 * It keeps those bytes and decodes a chunk at each access, since an object for each small chunk would take several times their size.
 */
public final class ChunkPart {
    private final byte[] bytes;

    /** For each chunk, the distance of its sequence number from the first one's, and the position of its row count in {@link #bytes}. */
    private final LongArrayList offsets = new LongArrayList();

    private final IntArrayList positions = new IntArrayList();
    private long rowCount;

    /** Reads all chunks from the bytes of the part of {@code run}. */
    public ChunkPart(ChunkRun run, ByteReader partReader) {
        this(partReader.readSlice(run.indexOffset()));
    }

    /** Reads the chunks that fill {@code reader}, whose array must stay unchanged. */
    public ChunkPart(ByteReader reader) {
        bytes = reader.getArray();
        for (long firstSequence = -1; reader.hasRemaining(); ) {
            long sequence = reader.readVarint();
            firstSequence = firstSequence < 0 ? sequence : firstSequence;
            offsets.add(sequence - firstSequence);
            positions.add(reader.getPosition());
            rowCount += reader.readVarintAsInt();
            reader.readSignedVarint();
            reader.skip(reader.readVarintAsInt());
        }
        offsets.trim();
        positions.trim();
    }

    public static void writeChunk(long sequence, Chunk chunk, ByteWriter writer) {
        writer.writeVarint(sequence).writeVarint(chunk.rowCount());
        writer.writeSignedVarint(chunk.sortKey()).writeBytes(chunk.bytes());
    }

    /** Returns the chunk whose sequence number has the distance {@code offset} from the first one's, which may be empty. */
    public Chunk readChunk(long offset) {
        int index = Arrays.binarySearch(offsets.elements(), 0, offsets.size(), offset);
        return index < 0 ? Chunk.EMPTY : decodeChunk(index);
    }

    /** Visits each chunk that is not empty, and its offset. */
    public void forEachChunk(ObjLongConsumer<Chunk> visitor) {
        for (int index = 0; index < offsets.size(); index++) {
            visitor.accept(decodeChunk(index), offsets.getLong(index));
        }
    }

    public long countRows() {
        return rowCount;
    }

    private Chunk decodeChunk(int index) {
        int position = positions.getInt(index);
        ByteReader reader = new ByteReader(bytes, position, bytes.length - position);
        return new Chunk(reader.readVarintAsInt(), reader.readSignedVarint(), reader.readBytes());
    }
}
