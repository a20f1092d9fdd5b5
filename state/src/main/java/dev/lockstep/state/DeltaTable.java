package dev.lockstep.state;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.index.KeyIndex;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap multimap for state that is written far more often than it is read. Its content is the sum of the appended
 * rows: value columns add up by key, and a key whose sums are 0 is absent. Replicas agree only on that sum.
 *
 * <p>A row is appended to the bucket of its group key, which costs one cache miss and no comparison. A bucket is
 * consolidated each time that it has about doubled, and is split while it is large. A lookup scans the bucket, so a bucket
 * that is looked up often is split further. An incremental checkpoint is the rows appended since the last one.
 */
public final class DeltaTable {
    private static final int MAX_BUCKET_ROWS = 2048;
    private static final int MIN_BUCKET_ROWS = 32;
    /** A bucket that is scanned more often than this between two rewrites is split. */
    private static final int LOOKUPS_PER_SPLIT = 4;

    private static final int PREFETCHED_GROUP_COUNT = 32;

    private static final long MAX_SMALL_TABLE_BYTES = 64 << 20;
    private static final int SMALL_TABLE_SLACK_FACTOR = 3;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final String name;
    private final TableLayout layout;
    private final int width;
    private final ValuePool pool;
    private final ProbeBuffers buffers;
    private final BucketTrie trie = new BucketTrie();
    private final BucketPages pages;
    private final BucketMarks marks = new BucketMarks();
    private final List<Bucket> fullBuckets = new ArrayList<>();
    private Consolidator consolidator = (words, from, to) -> to;
    private @Nullable DeltaCapture capture;

    /** Adds up rows with equal keys. The owner supplies it, because only the owner knows how values add. */
    public interface Consolidator {
        /**
         * Consolidates in place the rows that lie back to back in {@code words[from..to)}, keeps the reference counts of
         * their handles right, and returns the new end.
         */
        int consolidateRows(long[] words, int from, int to);
    }

    DeltaTable(StateStore store, String name, TableLayout layout) {
        this.name = name;
        this.layout = layout;
        this.width = layout.getWidth();
        this.pool = store.getPool();
        this.buffers = store.getProbeBuffers();
        this.pages = new BucketPages(store, width);
    }

    public String getName() {
        return name;
    }

    public TableLayout getLayout() {
        return layout;
    }

    /** Returns the number of stored rows, which depends on when buckets were last consolidated. */
    public int getRowCount() {
        return pages.getRowCount();
    }

    public long getSizeBytes() {
        return pages.getSizeBytes();
    }

    /** Until this is called, as during a restore, buckets are split but not consolidated. */
    public void setConsolidator(Consolidator newConsolidator) {
        consolidator = newConsolidator;
    }

    /** Splits a table that is still empty for {@code rowCount} rows, so that loading them rewrites few buckets. */
    public void reserveRows(int rowCount) {
        if (getRowCount() > 0) {
            return;
        }
        while ((long) trie.getLeaves().size() * (MAX_BUCKET_ROWS * 3 / 4) < rowCount) {
            List.copyOf(trie.getLeaves()).forEach(trie::splitLeaf);
        }
        for (Bucket bucket : trie.getLeaves()) {
            placeRows(bucket, new long[0], new int[BucketMarks.RANGE_COUNT], MAX_BUCKET_ROWS);
            bucket.rewriteCount =
                    computeRewriteCount(bucket, rowCount / trie.getLeaves().size());
        }
    }

    /** Appends {@code count} rows, given as one array per key and value column. */
    public void appendRows(long[][] columns, int count) {
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            appendBlock(columns, from, Math.min(KeyIndex.BLOCK_SIZE, count - from));
            for (int index = 0; index < fullBuckets.size(); index++) {
                rewriteBucket(fullBuckets.get(index), MAX_BUCKET_ROWS);
            }
            fullBuckets.clear();
        }
    }

    /** Appends the ids of the rows with this group key to {@code rows}. They are valid until the next split or append. */
    public void findRows(long[] groupKey, IntArrayList rows) {
        trie.forEachLeaf(hashWords(groupKey, 0, layout.groupWidth()), leaf -> scanBucket(leaf, groupKey, rows));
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

    /** Returns whether the group's bucket has been scanned often enough to repay {@link #splitBucket}. */
    public boolean isSplitDue(long[] groupKey) {
        Bucket bucket = findFirstLeaf(groupKey);
        return bucket.lookupCount > LOOKUPS_PER_SPLIT && pages.getRowCount(bucket) > MIN_BUCKET_ROWS;
    }

    /** Makes later lookups of this group, and of those that share its bucket, scan fewer rows. */
    public void splitBucket(long[] groupKey) {
        Bucket bucket = findFirstLeaf(groupKey);
        rewriteBucket(bucket, Math.max(MIN_BUCKET_ROWS, pages.getRowCount(bucket) / 4));
    }

    private Bucket findFirstLeaf(long[] groupKey) {
        int groupHash = hashWords(groupKey, 0, layout.groupWidth());
        int leafIndex = trie.findLeafIndex(groupHash);
        return leafIndex == BucketTrie.DEEPER
                ? trie.findLeaf((long) groupHash << BucketTrie.GROUP_HASH_BITS)
                : trie.getLeaves().get(leafIndex);
    }

    /** Returns the address of a row that {@link #findRows} listed, for {@link Memory} to read. */
    public long getAddress(int row) {
        return pages.getAddress(row);
    }

    private void appendBlock(long[][] columns, int from, int count) {
        int[] leafIndexes = hashGroupKeys(columns, from, count);
        trie.findLeafIndexes(leafIndexes, count, buffers.prefetcher);
        for (int index = 0; index < count; index++) {
            if (leafIndexes[index] == BucketTrie.DEEPER) {
                leafIndexes[index] = trie.findLeaf(computePath(gatherKey(columns, from + index), 0)).index;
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
            if (bucket.pages.size() * BucketPages.PAGE_ROWS >= Math.max(MIN_BUCKET_ROWS, bucket.rewriteCount)) {
                bucket.rewriteCount = Integer.MAX_VALUE;
                fullBuckets.add(bucket);
            }
            bucket.pages.add(newPages[index]);
        }
    }

    private void scanBucket(Bucket bucket, long[] groupKey, IntArrayList rows) {
        int count = pages.getRowCount(bucket);
        bucket.lookupCount++;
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

    /** Consolidates the ranges between the checkpoint marks separately, because the later ones are the next increment. */
    private void rewriteBucket(Bucket bucket, int maxRowCount) {
        if (capture != null) {
            capture.captureBucket(bucket);
        }
        int[] ends = marks.getRangeEnds(bucket.index, pages.getRowCount(bucket));
        long[] words = buffers.getBucketWords(pages.getRowCount(bucket) * width);
        pages.takeRows(bucket, words);
        for (int range = 0, from = 0, newEnd = 0; range < ends.length; range++) {
            int to = ends[range] * width;
            int length = from == to ? 0 : consolidator.consolidateRows(words, from, to) - from;
            System.arraycopy(words, from, words, newEnd, length);
            newEnd += length;
            ends[range] = newEnd / width;
            from = to;
        }
        placeRows(bucket, words, ends, maxRowCount);
    }

    /** {@code ends} are those of {@link BucketMarks#getRangeEnds}. */
    private void placeRows(Bucket bucket, long[] words, int[] ends, int maxRowCount) {
        int count = ends[ends.length - 1];
        boolean isSplit = count > maxRowCount
                && bucket.depth < Long.SIZE
                && (count > MAX_BUCKET_ROWS || hasSeveralGroups(words, count));
        if (!isSplit) {
            pages.putRows(bucket, words, count);
            marks.setRangeEnds(bucket.index, ends);
            bucket.lookupCount = 0;
            bucket.rewriteCount = computeRewriteCount(bucket, count);
            return;
        }
        long[][] childWords = {words, new long[count * width]};
        int[] counts = new int[2];
        int[][] childEnds = new int[2][ends.length];
        for (int range = 0, index = 0; range < ends.length; range++) {
            for (; index < ends[range]; index++) {
                int child = selectChild(bucket, words, index * width);
                System.arraycopy(words, index * width, childWords[child], counts[child]++ * width, width);
            }
            childEnds[0][range] = counts[0];
            childEnds[1][range] = counts[1];
        }
        Bucket[] children = trie.splitLeaf(bucket);
        for (int child = 0; child < children.length; child++) {
            placeRows(children[child], childWords[child], childEnds[child], maxRowCount);
        }
    }

    private int selectChild(Bucket bucket, long[] words, int offset) {
        return bucket.selectChild(
                bucket.depth < BucketTrie.GROUP_HASH_BITS
                        ? (long) hashWords(words, offset, layout.groupWidth()) << BucketTrie.GROUP_HASH_BITS
                        : computePath(words, offset));
    }

    /**
     * Buckets grow at the same rate, so equal thresholds would make all of them due in one step. A small table spends memory
     * on more slack, which makes rewrites rarer.
     */
    private int computeRewriteCount(Bucket bucket, int rowCount) {
        int slack = rowCount / 2 + (int) ((rowCount * ((bucket.index * MULTIPLIER) >>> 56)) >>> 8);
        return rowCount + slack * (pages.getSizeBytes() < MAX_SMALL_TABLE_BYTES ? SMALL_TABLE_SLACK_FACTOR : 1);
    }

    private boolean hasSeveralGroups(long[] words, int count) {
        int groupWidth = layout.groupWidth();
        for (int offset = width; offset < count * width; offset += width) {
            if (!Arrays.equals(words, 0, groupWidth, words, offset, offset + groupWidth)) {
                return true;
            }
        }
        return false;
    }

    /** Hashes handles as words, which is stable because the table retains them. */
    private int[] hashGroupKeys(long[][] columns, int from, int count) {
        long[] states = buffers.words;
        Arrays.fill(states, 0, count, 0);
        for (int column = 0; column < layout.groupWidth(); column++) {
            long[] words = columns[column];
            for (int index = 0; index < count; index++) {
                states[index] = mix(states[index], words[from + index]);
            }
        }
        for (int index = 0; index < count; index++) {
            buffers.hashes[index] = finishHash(states[index]);
        }
        return buffers.hashes;
    }

    private long[] gatherKey(long[][] columns, int row) {
        long[] key = buffers.getBucketWords(layout.keyWidth());
        for (int column = 0; column < layout.keyWidth(); column++) {
            key[column] = columns[column][row];
        }
        return key;
    }

    private long computePath(long[] words, int offset) {
        return ((long) hashWords(words, offset, layout.groupWidth()) << BucketTrie.GROUP_HASH_BITS)
                | Integer.toUnsignedLong(hashWords(words, offset, layout.keyWidth()) * (int) MULTIPLIER);
    }

    private static int hashWords(long[] words, int offset, int length) {
        long state = 0;
        for (int column = 0; column < length; column++) {
            state = mix(state, words[offset + column]);
        }
        return finishHash(state);
    }

    private static long mix(long state, long word) {
        long product = (state ^ word) * MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }

    private static int finishHash(long state) {
        return (int) ((state * MULTIPLIER) >>> Integer.SIZE);
    }

    TableSummary getSummary() {
        return new TableSummary(name, layout, true, getRowCount());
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
        capture = new DeltaCapture(getSummary(), capturesAll, pages, marks, trie.getLeaves(), encoder);
        return capture;
    }

    private void mark(boolean capturesAll) {
        if (capture != null) {
            capture.close();
        }
        marks.mark(pages, trie.getLeaves(), capturesAll);
    }

    /** Releases the handles of some more buckets; after the last it frees the memory and returns true. */
    boolean freeSlice() {
        if (capture != null && !capture.isClosed()) {
            return false;
        }
        List<Bucket> leaves = trie.getLeaves();
        for (int releasedCount = 0; releasedCount < 16 * MAX_BUCKET_ROWS && !leaves.isEmpty(); releasedCount++) {
            Bucket bucket = leaves.removeLast();
            int count = pages.getRowCount(bucket);
            long[] words = buffers.getBucketWords(count * width);
            pages.takeRows(bucket, words);
            Arrays.stream(words, 0, count * width).forEach(pool::release);
            releasedCount += count;
        }
        if (leaves.isEmpty()) {
            freeMemory();
        }
        return leaves.isEmpty();
    }

    void freeMemory() {
        pages.free();
    }
}
