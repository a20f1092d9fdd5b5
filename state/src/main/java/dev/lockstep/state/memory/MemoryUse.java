package dev.lockstep.state.memory;

/** What the blocks of a {@link BlockHeap} hold. The rest of a {@link MemoryBudget}'s use is rows, indexes and caches. */
public enum MemoryUse {
    /** Interned text, UUIDs and large numbers. */
    VALUES,
    UNDO_LOGS,
    /** The encoded rows of keyless tables, and the old rows of append-only join state. */
    CHUNKS,
    /** The input of a large timestamp, and rows that wait for a checkpoint. */
    BUFFERS,
    /** The entries of the secondary indexes of keyed tables and views. */
    INDEXES
}
