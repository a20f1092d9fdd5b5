package dev.lockstep.state.index;

import dev.lockstep.core.Handles;
import dev.lockstep.state.memory.Prefetcher;

/** Working memory for batched lookups, shared by the tables of one store so that it stays cached. */
public final class ProbeBuffers {
    /** Below this size an array is likely to be cached, and prefetching costs more than it saves. */
    static final int MIN_PREFETCH_BYTES = 16 << 10;

    public final long[] words = new long[KeyIndex.BLOCK_SIZE];
    public final int[] hashes = new int[KeyIndex.BLOCK_SIZE];
    public final long[] addresses = new long[KeyIndex.BLOCK_SIZE];
    public final int[] insertedRows = new int[KeyIndex.BLOCK_SIZE];
    public final int[] relatedRows = new int[KeyIndex.BLOCK_SIZE];

    public final Prefetcher prefetcher = new Prefetcher();
    public final Handles handles = new Handles();

    final long[] columnHashes = new long[KeyIndex.BLOCK_SIZE];

    final int[] selection = new int[KeyIndex.BLOCK_SIZE];

    final SmallKeyCache.Budget smallKeyBudget = new SmallKeyCache.Budget();
    private long[] bucketWords = new long[0];

    /** Returns an array of at least {@code wordCount} words for a {@link DeltaTable} to rewrite a bucket in. */
    public long[] getBucketWords(int wordCount) {
        if (bucketWords.length < wordCount) {
            bucketWords = new long[wordCount + wordCount / 2];
        }
        return bucketWords;
    }

    /** Prefetches {@code sizeBytes} from each of the first {@code count} addresses. */
    public void prefetch(int count, long sizeBytes) {
        prefetcher.prefetchRanges(addresses, count, sizeBytes);
    }
}
