package dev.lockstep.state;

import dev.lockstep.state.index.KeyIndex;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.index.RowStorage;
import dev.lockstep.state.memory.Memory;
import java.util.Arrays;

/** The rows of a {@link DeltaTable}'s buckets, in fixed-size pages. A row's id is its page times the page size plus its index. */
final class BucketPages {
    static final int PAGE_SHIFT = 5;
    static final int PAGE_ROWS = 1 << PAGE_SHIFT;

    static final int MAX_SMALL_PAGE_COUNT = 4;
    private static final int CACHE_LINE_BYTES = 64;

    private final RowStorage pages;
    private final ProbeBuffers buffers;
    private final int width;
    /** By leaf index, the id after the last row; it is a multiple of the page size if the next row needs a new page. */
    private int[] tails = new int[1];

    private int rowCount;

    BucketPages(StateStore store, int width) {
        this.pages = new RowStorage(store.getAllocator(), PAGE_ROWS * width);
        this.buffers = store.getProbeBuffers();
        this.width = width;
    }

    int getRowCount() {
        return rowCount;
    }

    long getSizeBytes() {
        return pages.getSizeBytes();
    }

    int getRowCount(Bucket bucket) {
        return bucket.pages.size() * PAGE_ROWS - (bucket.pages.isEmpty() ? 0 : -tails[bucket.index] & (PAGE_ROWS - 1));
    }

    long getAddress(int row) {
        return pages.getAddress(row >>> PAGE_SHIFT) + (long) (row & (PAGE_ROWS - 1)) * width * Long.BYTES;
    }

    /** Returns the id of a bucket's row number {@code index}. */
    static int getRow(Bucket bucket, int index) {
        return (bucket.pages.getInt(index >>> PAGE_SHIFT) << PAGE_SHIFT) + (index & (PAGE_ROWS - 1));
    }

    /** Appends an uninitialized row to a leaf and returns its id, or returns -1 if that needs a new page. */
    int tryAppendRow(int leafIndex) {
        int tail = tails[leafIndex];
        if ((tail & (PAGE_ROWS - 1)) == 0) {
            return -1;
        }
        tails[leafIndex] = tail + 1;
        rowCount++;
        return tail;
    }

    /** Starts a new page with an uninitialized row, and returns its id. */
    int appendPage(Bucket bucket) {
        int page = pages.allocateUninitializedRow();
        bucket.pages.add(page);
        tails[bucket.index] = Math.multiplyExact(page, PAGE_ROWS) + 1;
        rowCount++;
        return page << PAGE_SHIFT;
    }

    /** Loads a bucket's pages into the cache. */
    void prefetchPages(Bucket bucket) {
        prefetchPages(bucket.pages.elements(), bucket.pages.size());
    }

    /** Loads the pages of those buckets that have few. Each loop takes one step towards the rows for all buckets. */
    void prefetchSmallBuckets(Bucket[] buckets) {
        int[][] pageLists = new int[buckets.length][];
        int[] pageCounts = new int[buckets.length];
        for (int index = 0; index < buckets.length; index++) {
            pageLists[index] = buckets[index].pages.elements();
            pageCounts[index] = Math.ceilDiv(getRowCount(buckets[index]), PAGE_ROWS);
        }
        int[] pageIds = new int[MAX_SMALL_PAGE_COUNT * buckets.length];
        int count = 0;
        for (int index = 0; index < buckets.length; index++) {
            for (int page = 0; page < pageCounts[index] && pageCounts[index] <= MAX_SMALL_PAGE_COUNT; page++) {
                pageIds[count++] = pageLists[index][page];
            }
        }
        prefetchPages(pageIds, count);
    }

    private void prefetchPages(int[] pageIds, int count) {
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            int to = Math.min(count, from + KeyIndex.BLOCK_SIZE);
            pages.prefetchRows(pageIds, from, to, buffers);
            for (int offset = CACHE_LINE_BYTES; offset < PAGE_ROWS * width * Long.BYTES; offset += CACHE_LINE_BYTES) {
                buffers.prefetch(to - from, offset);
            }
        }
    }

    /** Moves all of a bucket's rows to {@code words}. */
    void takeRows(Bucket bucket, long[] words) {
        int count = getRowCount(bucket);
        prefetchPages(bucket);
        for (int index = 0; index < count; index += PAGE_ROWS) {
            int page = bucket.pages.getInt(index >>> PAGE_SHIFT);
            Memory.getWords(pages.getAddress(page), words, index * width, Math.min(PAGE_ROWS, count - index) * width);
            pages.freeRow(page);
        }
        bucket.pages.clear();
        rowCount -= count;
    }

    /** Fills a bucket that has no pages with the first {@code count} rows of {@code words}. */
    void putRows(Bucket bucket, long[] words, int count) {
        if (bucket.index >= tails.length) {
            tails = Arrays.copyOf(tails, 2 * bucket.index);
        }
        tails[bucket.index] = 0;
        for (int index = 0; index < count; index += PAGE_ROWS) {
            int pageRowCount = Math.min(PAGE_ROWS, count - index);
            Memory.putWords(getAddress(appendPage(bucket)), words, index * width, pageRowCount * width);
            tails[bucket.index] += pageRowCount - 1;
            rowCount += pageRowCount - 1;
        }
    }

    void free() {
        pages.free();
    }
}
