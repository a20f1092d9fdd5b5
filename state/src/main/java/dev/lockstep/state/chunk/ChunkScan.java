package dev.lockstep.state.chunk;

import java.util.function.Predicate;

/** Reads the chunks of a {@link ChunkLog} in sequence order, and skips those that cannot have a requested row. */
public interface ChunkScan {
    /** Returns the next sequence number to read from {@code sequence} on, which may be beyond the log's end. Replicas may skip different chunks. */
    long seekChunk(long sequence, Predicate<ColumnBounds> mayMatch);

    /** Starts reading a chunk if it is offloaded, and returns whether {@link #read} would not block. */
    boolean prefetchChunk(long sequence, long timestamp);

    /** Returns the chunk as of a readable or pinned timestamp, and blocks while it is read. The caller must not modify its bytes. */
    Chunk read(long sequence, long timestamp);
}
