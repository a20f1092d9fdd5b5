package dev.lockstep.state.index;

import dev.lockstep.state.memory.Memory;

/** Working memory for batched lookups, shared by the tables of one store so that it stays cached. */
public final class ProbeBuffers {
    /** Below this size an array is likely to be cached, and prefetching costs more than it saves. */
    static final int MIN_PREFETCH_BYTES = 16 << 10;

    public final long[] words = new long[KeyIndex.BLOCK_SIZE];
    public final int[] hashes = new int[KeyIndex.BLOCK_SIZE];
    public final long[] addresses = new long[KeyIndex.BLOCK_SIZE];
    public final int[] insertedRows = new int[KeyIndex.BLOCK_SIZE];
    public final int[] relatedRows = new int[KeyIndex.BLOCK_SIZE];

    /** Absorbs the results of prefetching loads, which the JIT would otherwise remove. */
    long prefetchChecksum;

    private long[] bucketWords = new long[0];

    /** Returns an array of at least {@code wordCount} words for a {@link DeltaTable} to rewrite a bucket in. */
    public long[] getBucketWords(int wordCount) {
        if (bucketWords.length < wordCount) {
            bucketWords = new long[wordCount + wordCount / 2];
        }
        return bucketWords;
    }

    /**
     * Loads the word at {@code offset} from each of the first {@code count} addresses. Java has no prefetch
     * instruction, so the number of misses in flight is the number of iterations that fit the processor's reorder
     * buffer. That is why the addresses are computed beforehand and this loop does nothing else.
     */
    public void prefetch(int count, long offset) {
        long checksum = 0;
        for (int index = 0; index < count; index++) {
            checksum += Memory.getLong(addresses[index] + offset);
        }
        prefetchChecksum += checksum;
    }

    /** Like {@link #prefetch} for the first and the last word of {@code sizeBytes}, which may be in two cache lines. */
    public void prefetchEnds(int count, long sizeBytes) {
        long lastOffset = sizeBytes - Long.BYTES;
        long checksum = 0;
        for (int index = 0; index < count; index++) {
            checksum += Memory.getLong(addresses[index]) + Memory.getLong(addresses[index] + lastOffset);
        }
        prefetchChecksum += checksum;
    }

    /** Copies one column of the rows at the first {@code count} addresses. */
    public void gatherWords(int count, int column, long[] target, int targetOffset) {
        for (int index = 0; index < count; index++) {
            target[targetOffset + index] = Memory.getWord(addresses[index], column);
        }
    }
}
