package dev.lockstep.state;

import dev.lockstep.state.index.KeyIndex;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.index.RowStorage;
import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.run.RowList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of a {@link DeltaTable}'s buckets, in fixed-size pages. A row's id is its page times the page size plus its
 * index.
 */
final class BucketPages {
    static final int PAGE_SHIFT = 5;
    static final int PAGE_ROWS = 1 << PAGE_SHIFT;

    static final int MAX_SMALL_PAGE_COUNT = 4;

    private final Allocator allocator;
    private RowStorage pages;
    private final ProbeBuffers buffers;
    private final int width;
    /** By leaf index, the id after the last row; it is a multiple of the page size if the next row needs a new page. */
    private int[] tails = new int[1];

    private int rowCount;

    BucketPages(StateStore store, int width) {
        this.allocator = store.getAllocator();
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

    /**
     * Appends an uninitialized row to each of the first {@code count} leaves, and leaves their addresses in the shared
     * buffer. The caller adds the pages that this starts to their buckets, in a loop of its own in which those misses
     * overlap.
     *
     * @param leafIndexes is overwritten with the leaf of each new page
     * @return the number of elements of {@code newPages}
     */
    int appendRows(int[] leafIndexes, int count, int[] newPages) {
        buffers.prefetcher.prefetchElements(tails, leafIndexes, count);
        long[] addresses = buffers.addresses;
        int pageCount = 0;
        for (int index = 0; index < count; index++) {
            int leafIndex = leafIndexes[index];
            int row = tails[leafIndex];
            if ((row & (PAGE_ROWS - 1)) == 0) {
                row = allocatePage();
                newPages[pageCount] = row >>> PAGE_SHIFT;
                leafIndexes[pageCount++] = leafIndex;
            }
            tails[leafIndex] = row + 1;
            addresses[index] = row;
        }
        // Allocating a page can move a small table, so the ids become addresses only now.
        for (int index = 0; index < count; index++) {
            addresses[index] = getAddress((int) addresses[index]);
        }
        pages.prefetchRanges(count, (long) width * Long.BYTES, buffers);
        rowCount += count;
        return pageCount;
    }

    /** Returns the id of a new page's first row. */
    private int allocatePage() {
        return Math.multiplyExact(pages.allocateUninitializedRow(), PAGE_ROWS);
    }

    /** Loads a bucket's pages into the cache. */
    void prefetchPages(Bucket bucket) {
        prefetchPages(bucket.pages.elements(), bucket.pages.size());
    }

    /** Appends a bucket's rows from index {@code from} up to {@code to} to {@code rows}. */
    void copyRows(Bucket bucket, int from, int to, RowList rows) {
        int[] pageIds = Arrays.copyOfRange(bucket.pages.elements(), from >>> PAGE_SHIFT, Math.ceilDiv(to, PAGE_ROWS));
        prefetchPages(pageIds, from < to ? pageIds.length : 0);
        for (int index = from, count; index < to; index += count) {
            count = Math.min(to - index, PAGE_ROWS - index % PAGE_ROWS);
            int offset = rows.addRows(count);
            Memory.getWords(getAddress(getRow(bucket, index)), rows.getWords(), offset, count * width);
        }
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
            pages.prefetchRows(pageIds, from, Math.min(count, from + KeyIndex.BLOCK_SIZE), buffers);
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
            int row = allocatePage();
            Memory.putWords(getAddress(row), words, index * width, pageRowCount * width);
            bucket.pages.add(row >>> PAGE_SHIFT);
            tails[bucket.index] = row + pageRowCount;
        }
        rowCount += count;
    }

    /** Moves the pages of {@code leaves}, which must be all, to new memory of the size that they need. */
    void compactPages(List<Bucket> leaves) {
        RowStorage oldPages = pages;
        pages = new RowStorage(allocator, PAGE_ROWS * width);
        for (Bucket leaf : leaves) {
            leaf.pages.replaceAll((int oldPage) -> {
                int page = pages.allocateUninitializedRow();
                Memory.copy(
                        oldPages.getAddress(oldPage), pages.getAddress(page), (long) PAGE_ROWS * width * Long.BYTES);
                return page;
            });
            if (!leaf.pages.isEmpty()) {
                tails[leaf.index] = leaf.pages.topInt() << PAGE_SHIFT | (tails[leaf.index] & (PAGE_ROWS - 1));
            }
        }
        oldPages.free();
    }

    void free() {
        pages.free();
    }
}
