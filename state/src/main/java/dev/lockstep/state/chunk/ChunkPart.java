package dev.lockstep.state.chunk;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/**
 * The chunks of a {@link ChunkRun}, or of one of its blocks. Their sequence numbers count from the first one's, so a rescaling can renumber a run without
 * rewriting it. They are a sequence of
 *
 * <pre>
 * | sequence number | row count | sort key | bytes |
 * </pre>
 */
public final class ChunkPart {
    private final Long2ObjectMap<Chunk> chunksByOffset = new Long2ObjectLinkedOpenHashMap<>();

    /** Reads all chunks from the bytes of the part of {@code run}. */
    public ChunkPart(ChunkRun run, ByteReader partReader) {
        this(partReader.readSlice(run.indexOffset()));
    }

    /** Reads the chunks that fill {@code reader}. */
    public ChunkPart(ByteReader reader) {
        for (long firstSequence = -1; reader.hasRemaining(); ) {
            long sequence = reader.readVarint();
            firstSequence = firstSequence < 0 ? sequence : firstSequence;
            chunksByOffset.put(
                    sequence - firstSequence,
                    new Chunk(reader.readVarintAsInt(), reader.readSignedVarint(), reader.readBytes()));
        }
    }

    public static void writeChunk(long sequence, Chunk chunk, ByteWriter writer) {
        writer.writeVarint(sequence).writeVarint(chunk.rowCount());
        writer.writeSignedVarint(chunk.sortKey()).writeBytes(chunk.bytes());
    }

    /** Returns the chunks that are not empty, by the distance of their sequence numbers from the run's first. */
    public Long2ObjectMap<Chunk> getChunks() {
        return chunksByOffset;
    }

    public long countRows() {
        return chunksByOffset.values().stream().mapToLong(Chunk::rowCount).sum();
    }
}
