package dev.lockstep.state;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.index.KeyIndex;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.index.RowStorage;
import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap multimap for state that is written far more often than it is read. Its content is the sum of the appended
 * rows: value columns add up by key, and a key whose sums are 0 is absent. Replicas agree only on that sum.
 *
 * <p>A row is appended to the bucket of its group key, which costs one cache miss and no comparison. A bucket is
 * consolidated each time that it has about doubled, and is split while it is large. A lookup scans the bucket, so a bucket
 * that is looked up often is split further. An incremental checkpoint is the rows appended since the last one.
 * {@link BucketRewriter} also packs the old rows of a large table.
 */
public final class DeltaTable {
    /** A bucket that is scanned more often than this between two rewrites is split. */
    private static final int LOOKUPS_PER_SPLIT = 4;

    /** Scanning a packed row costs less, and rewriting one more. */
    private static final int PACKED_LOOKUPS_PER_SPLIT = 64;

    private static final int PREFETCHED_GROUP_COUNT = 32;
    private static final int FREE_SLICE_ROW_COUNT = 1 << 15;

    /** The heap of a leaf with few pages, its parent, and its entries in the directory and the marks. */
    private static final int BUCKET_BYTES = 350;

    private final Allocator allocator;
    private final String name;
    private final TableLayout layout;
    private final int width;
    private final ValuePool pool;
    private final ProbeBuffers buffers;
    private final BucketTrie trie = new BucketTrie();
    private final BucketPages pages;
    private final BucketMarks marks = new BucketMarks();
    private final List<Bucket> fullBuckets = new ArrayList<>();
    private final PackedRows packed;
    private final BucketRewriter rewriter;

    /** Copies of the packed rows that lookups have found. Their ids are the complements of their indexes. */
    private final RowStorage foundRows;

    private @Nullable DeltaCapture capture;
    private int chargedBucketCount;

    /** Adds up rows with equal keys. The owner supplies it, because only the owner knows how values add. */
    public interface Consolidator {
        /**
         * Consolidates in place the rows that lie back to back in {@code words[from..to)}, keeps the reference counts of
         * their handles right, and returns the new end.
         */
        int consolidateRows(long[] words, int from, int to);
    }

    DeltaTable(StateStore store, String name, TableLayout layout) {
        this.allocator = store.getAllocator();
        this.name = name;
        this.layout = layout;
        this.width = layout.getWidth();
        this.pool = store.getPool();
        this.buffers = store.getProbeBuffers();
        this.pages = new BucketPages(store, width);
        this.packed = new PackedRows(store, width);
        this.rewriter = new BucketRewriter(layout, buffers, trie, pages, packed, marks);
        this.foundRows = new RowStorage(store.getAllocator(), width);
    }

    public String getName() {
        return name;
    }

    public TableLayout getLayout() {
        return layout;
    }

    /** Returns the number of stored rows, which depends on when buckets were last consolidated. */
    public int getRowCount() {
        return Math.addExact(pages.getRowCount(), packed.getRowCount());
    }

    public long getSizeBytes() {
        return pages.getSizeBytes() + packed.getSizeBytes();
    }

    /** Until this is called, as during a restore, buckets are split but not consolidated. */
    public void setConsolidator(Consolidator newConsolidator) {
        rewriter.setConsolidator(newConsolidator);
    }

    /** Prepares a table that is still empty for a restore of {@code rowCount} rows, which a mark or a consolidator ends. */
    public void reserveRows(int rowCount) {
        if (getRowCount() == 0) {
            rewriter.beginLoad(rowCount);
        }
    }

    /** Appends {@code count} rows, given as one array per key and value column. */
    public void appendRows(long[][] columns, int count) {
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            appendBlock(columns, from, Math.min(KeyIndex.BLOCK_SIZE, count - from));
            for (int index = 0; index < fullBuckets.size(); index++) {
                captureBucket(fullBuckets.get(index));
                rewriter.rewriteBucket(fullBuckets.get(index));
            }
            fullBuckets.clear();
        }
        chargeBuckets(trie.getLeaves().size());
    }

    /** Invalidates the ids that {@link #findRows} has listed, and reuses the memory of their rows. */
    public void clearFoundRows() {
        if (foundRows.getRowLimit() > 0) {
            foundRows.clear();
        }
    }

    /**
     * Passes the ids of the rows with this group key to {@code visitor}, one bucket at a time, so that the heap does not grow with the
     * group. All rows with equal keys are in one bucket. The ids are valid until the next split or append, which the visitor must
     * not cause.
     *
     * @param rowBuffer is overwritten for each bucket
     */
    public void findRows(long[] groupKey, IntArrayList rowBuffer, Consumer<IntArrayList> visitor) {
        trie.forEachLeaf(hashGroupKey(groupKey), leaf -> {
            rowBuffer.clear();
            scanBucket(leaf, groupKey, rowBuffer);
            visitor.accept(rowBuffer);
        });
    }

    /**
     * Loads the small buckets of some group keys from index {@code from} on, with their cache misses overlapped, and returns
     * the index after the last of them.
     */
    public int prefetchGroups(long[][] keyColumns, int from, int to) {
        int count = Math.min(PREFETCHED_GROUP_COUNT, to - from);
        int[] leafIndexes = hashGroupKeys(keyColumns, from, count);
        for (int index = 0; index < count; index++) {
            leafIndexes[index] = Math.max(0, trie.findLeafIndex(leafIndexes[index]));
        }
        Bucket[] buckets = new Bucket[count];
        for (int index = 0; index < count; index++) {
            buckets[index] = trie.getLeaves().get(leafIndexes[index]);
        }
        pages.prefetchSmallBuckets(buckets);
        return from + count;
    }

    /** Returns whether the group's bucket has been scanned often enough to repay {@link #splitBucket}, and the heap has room. */
    public boolean isSplitDue(long[] groupKey) {
        Bucket bucket = findFirstLeaf(groupKey);
        boolean isRepaid = bucket.packedRowCount > 0
                ? bucket.lookupCount > PACKED_LOOKUPS_PER_SPLIT
                : bucket.lookupCount > LOOKUPS_PER_SPLIT && pages.getRowCount(bucket) > BucketRewriter.MIN_BUCKET_ROWS;
        return isRepaid && allocator.getBudget().getHeap().hasBucketRoom();
    }

    /** Makes later lookups of this group, and of those that share its bucket, scan fewer rows. */
    public void splitBucket(long[] groupKey) {
        Bucket bucket = findFirstLeaf(groupKey);
        captureBucket(bucket);
        rewriter.splitBucket(bucket);
        chargeBuckets(trie.getLeaves().size());
    }

    private void chargeBuckets(int bucketCount) {
        if (bucketCount != chargedBucketCount) {
            allocator.addBucketBytes((long) (bucketCount - chargedBucketCount) * BUCKET_BYTES);
            chargedBucketCount = bucketCount;
        }
    }

    private Bucket findFirstLeaf(long[] groupKey) {
        int groupHash = hashGroupKey(groupKey);
        int leafIndex = trie.findLeafIndex(groupHash);
        return leafIndex == BucketTrie.DEEPER
                ? trie.findLeaf((long) groupHash << BucketTrie.GROUP_HASH_BITS)
                : trie.getLeaves().get(leafIndex);
    }

    /** Returns the address of a row that {@link #findRows} listed, for {@link Memory} to read. */
    public long getAddress(int row) {
        return row >= 0 ? pages.getAddress(row) : foundRows.getAddress(~row);
    }

    private void appendBlock(long[][] columns, int from, int count) {
        int[] leafIndexes = hashGroupKeys(columns, from, count);
        trie.findLeafIndexes(leafIndexes, count);
        for (int index = 0; index < count; index++) {
            if (leafIndexes[index] == BucketTrie.DEEPER) {
                leafIndexes[index] =
                        trie.findLeaf(BucketHash.computePath(gatherKey(columns, from + index), 0, layout)).index;
            }
        }
        int pageCount = pages.appendRows(leafIndexes, count, buffers.relatedRows);
        addPages(leafIndexes, buffers.relatedRows, pageCount);
        for (int column = 0; column < width; column++) {
            buffers.handles.retainAll(columns[column], from, from + count, pool);
            Memory.scatterWords(buffers.addresses, count, column, columns[column], from);
        }
    }

    /** Adds new pages to their buckets, and lists the buckets that are due for a rewrite. */
    private void addPages(int[] leafIndexes, int[] newPages, int count) {
        for (int index = 0; index < count; index++) {
            Bucket bucket = trie.getLeaves().get(leafIndexes[index]);
            if (bucket.pages.size() * BucketPages.PAGE_ROWS
                    >= Math.max(BucketRewriter.MIN_BUCKET_ROWS, bucket.rewriteCount)) {
                bucket.rewriteCount = Integer.MAX_VALUE;
                fullBuckets.add(bucket);
            }
            bucket.pages.add(newPages[index]);
        }
    }

    private void scanBucket(Bucket bucket, long[] groupKey, IntArrayList rows) {
        int count = pages.getRowCount(bucket);
        bucket.lookupCount++;
        if (bucket.packedRowCount > 0) {
            packed.findRows(bucket, groupKey, words -> rows.add(addFoundRow(words)));
        }
        if (bucket.pages.size() > BucketPages.MAX_SMALL_PAGE_COUNT) {
            pages.prefetchPages(bucket);
        }
        for (int from = 0; from < count; from += BucketPages.PAGE_ROWS) {
            int firstRow = BucketPages.getRow(bucket, from);
            long address = pages.getAddress(firstRow);
            for (int index = 0, end = Math.min(BucketPages.PAGE_ROWS, count - from); index < end; index++) {
                long rowAddress = address + (long) index * width * Long.BYTES;
                if (groupKey.length == 0
                        || (Memory.getLong(rowAddress) == groupKey[0] && hasKey(rowAddress, groupKey))) {
                    rows.add(firstRow + index);
                }
            }
        }
    }

    private static boolean hasKey(long address, long[] groupKey) {
        for (int column = 1; column < groupKey.length; column++) {
            if (Memory.getWord(address, column) != groupKey[column]) {
                return false;
            }
        }
        return true;
    }

    private int addFoundRow(long[] words) {
        int row = foundRows.allocateUninitializedRow();
        Memory.putWords(foundRows.getAddress(row), words, 0, width);
        return ~row;
    }

    private void captureBucket(Bucket bucket) {
        if (capture != null) {
            capture.captureBucket(bucket);
        }
    }

    private int hashGroupKey(long[] groupKey) {
        return BucketHash.hashWords(groupKey, 0, layout.groupWidth());
    }

    private int[] hashGroupKeys(long[][] columns, int from, int count) {
        return BucketHash.hashColumns(columns, layout.groupWidth(), from, count, buffers);
    }

    private long[] gatherKey(long[][] columns, int row) {
        long[] key = buffers.getBucketWords(layout.keyWidth());
        for (int column = 0; column < layout.keyWidth(); column++) {
            key[column] = columns[column][row];
        }
        return key;
    }

    int getPackedRowCount() {
        return packed.getRowCount();
    }

    TableSummary getSummary() {
        return new TableSummary(name, layout, true, getRowCount(), 0, 0);
    }

    void mark() {
        mark(false);
    }

    void confirmMark() {
        marks.confirmMark();
    }

    /** Sets a checkpoint mark, and returns the rows appended since the confirmed one, or all rows if {@code isFull}. */
    DeltaCapture beginCapture(BlockBuffer.Encoder encoder, boolean isFull) {
        boolean capturesAll = isFull || !marks.hasBase();
        mark(capturesAll);
        capture = new DeltaCapture(getSummary(), capturesAll, pages, packed, marks, trie.getLeaves(), encoder);
        return capture;
    }

    private void mark(boolean capturesAll) {
        if (capture != null) {
            capture.close();
        }
        rewriter.endLoad();
        marks.mark(pages, trie.getLeaves(), capturesAll);
    }

    /** Releases the handles of some more buckets; after the last it frees the memory and returns true. */
    boolean freeSlice() {
        if (capture != null && !capture.isClosed()) {
            return false;
        }
        List<Bucket> leaves = trie.getLeaves();
        for (int releasedCount = 0; releasedCount < FREE_SLICE_ROW_COUNT && !leaves.isEmpty(); releasedCount++) {
            Bucket bucket = leaves.removeLast();
            releasedCount += releaseRows(pages.getRowCount(bucket), words -> pages.takeRows(bucket, words));
            releasedCount += releaseRows(bucket.packedRowCount, words -> packed.takeRows(bucket, words));
        }
        if (leaves.isEmpty()) {
            freeMemory();
        }
        return leaves.isEmpty();
    }

    private int releaseRows(int count, Consumer<long[]> taker) {
        long[] words = buffers.getBucketWords(count * width);
        taker.accept(words);
        Arrays.stream(words, 0, count * width).forEach(pool::release);
        return count;
    }

    void freeMemory() {
        chargeBuckets(0);
        foundRows.free();
        pages.free();
    }
}
