package dev.lockstep.state;

/** Working memory for batched lookups, shared by the tables of one store so that it stays cached. */
final class ProbeBuffers {
    final long[] hashStates = new long[KeyIndex.BLOCK_SIZE];
    final int[] hashes = new int[KeyIndex.BLOCK_SIZE];
    final int[] insertedRows = new int[KeyIndex.BLOCK_SIZE];
    final int[] groupHeads = new int[KeyIndex.BLOCK_SIZE];

    /** Absorbs the results of prefetching loads, which the JIT would otherwise remove. */
    long prefetchChecksum;
}
