package dev.lockstep.core;

/**
 * Operations on the handles in a column of words. Handles and inline words mix unpredictably in a column of short and long
 * texts, so they first list the handles without branching. An instance holds scratch space, so one thread owns it.
 */
public final class Handles {
    private int[] indexes = new int[0];
    private long[] addresses = new long[0];
    private long[] entryWords = new long[0];

    /** Returns whether all of {@code words[from..to)} are inline. */
    public static boolean areInline(long[] words, int from, int to) {
        long signs = 0;
        for (int index = from; index < to; index++) {
            signs |= Words.getSpecialSign(words[index]);
        }
        return signs >= 0;
    }

    /** Returns the bytes that the handles of all rows refer to, counted once for each occurrence. */
    public static long sumByteCounts(Batch rows, ValuePool pool) {
        long sizeBytes = 0;
        for (long[] words : rows.getColumns()) {
            sizeBytes += sumByteCounts(words, rows.getRowCount(), pool);
        }
        return sizeBytes;
    }

    /** Returns the bytes that the handles among the first {@code count} words refer to. */
    public static long sumByteCounts(long[] words, int count, ValuePool pool) {
        if (areInline(words, 0, count)) {
            return 0;
        }
        pool.prefetchHandles(words, 0, count);
        long sizeBytes = 0;
        for (int row = 0; row < count; row++) {
            sizeBytes += Words.isHandle(words[row]) ? pool.getByteCount(words[row]) : 0;
        }
        return sizeBytes;
    }

    /** Returns the end of the shortest run of rows from {@code from} on whose handles have at least {@code sizeBytes}, or {@code to}. */
    public static int findSizeLimit(long[][] columns, int from, int to, long sizeBytes, ValuePool pool) {
        boolean hasOnlyInlineWords = true;
        for (long[] words : columns) {
            hasOnlyInlineWords &= areInline(words, from, to);
        }
        int end = hasOnlyInlineWords ? to : from;
        for (long remainingBytes = sizeBytes; end < to && remainingBytes > 0; end++) {
            for (long[] words : columns) {
                remainingBytes -= Words.isHandle(words[end]) ? pool.getByteCount(words[end]) : 0;
            }
        }
        return end;
    }

    /** Sets {@code hashes[0..to - from)} to {@link ValuePool#hash} of each of {@code words[from..to)}. */
    public void hashAll(long[] words, int from, int to, long[] hashes, ValuePool pool) {
        System.arraycopy(words, from, hashes, 0, to - from);
        int count = prefetchEntries(words, from, to, pool);
        for (int index = 0; index < count; index++) {
            hashes[indexes[index] - from] = entryWords[index];
        }
    }

    /** Adds a reference for each handle among {@code words[from..to)}. */
    public void retainAll(long[] words, int from, int to, ValuePool pool) {
        int count = prefetchEntries(words, from, to, pool);
        for (int index = 0; index < count; index++) {
            pool.retain(words[indexes[index]]);
        }
    }

    /** Loads the hashes of the handles among {@code words[from..to)}, and returns their number. */
    int prefetchEntries(long[] words, int from, int to, ValuePool pool) {
        int count = listHandles(words, from, to);
        for (int index = 0; index < count; index++) {
            addresses[index] = pool.getEntryAddress(words[indexes[index]]);
        }
        PoolPage.gatherHashes(pool.getMemory(), addresses, count, entryWords);
        return count;
    }

    /** Like {@link #prefetchEntries}, and also loads the start of each long value. */
    void prefetchValues(long[] words, int from, int to, ValuePool pool) {
        int count = prefetchEntries(words, from, to, pool);
        PoolPage.prefetchValues(pool.getMemory(), addresses, count, entryWords);
    }

    private int listHandles(long[] words, int from, int to) {
        if (areInline(words, from, to)) {
            return 0;
        }
        if (indexes.length < to - from) {
            indexes = new int[2 * (to - from)];
            addresses = new long[indexes.length];
            entryWords = new long[indexes.length];
        }
        int[] found = indexes;
        int count = 0;
        for (int index = from; index < to; index++) {
            found[count] = index;
            count += (int) ((((words[index] ^ Words.FIRST_HANDLE) >>> Integer.SIZE) - 1) >>> (Long.SIZE - 1));
        }
        return count;
    }
}
