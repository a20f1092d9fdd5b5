package dev.lockstep.state.chunk;

/** What a checkpoint needs from the owner of a {@link ChunkLog}, who alone can decode its chunks. */
public interface ChunkEncoder {
    /** Returns the bytes to store for a chunk, which the owner decodes to the same rows, and adds the rows to the bounds. */
    byte[] encodeChunk(byte[] bytes);

    /** Returns the bounds of the chunks that were encoded since the last call. */
    default ColumnBounds takeBounds() {
        return ColumnBounds.NONE;
    }
}
