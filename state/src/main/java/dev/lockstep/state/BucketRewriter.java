package dev.lockstep.state;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.run.RowList;
import dev.lockstep.state.run.RowPositions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Consolidates and splits the buckets of a {@link DeltaTable}. The ranges between the checkpoint marks are consolidated
 * separately, because the later ones are the next increment. An offloaded bucket loses its first range.
 */
final class BucketRewriter {
    static final int MIN_BUCKET_ROWS = 32;

    private static final int MAX_BUCKET_ROWS = 2048;
    private static final long MAX_SMALL_TABLE_BYTES = 128 << 20;
    private static final int SMALL_TABLE_SLACK_FACTOR = 3;

    /** A bucket is rewritten on the heap, so its limit is divided for rows of more words than this. */
    private static final int MAX_UNSCALED_WIDTH = 128;

    private static final int MAX_ROW_LIMIT_DIVISOR = 8;

    /** Offloaded siblings merge if a checkpoint interval has given them less than one part in this many of a full bucket. */
    private static final int MERGE_DIVISOR = 8;

    private final TableLayout layout;
    private final int width;
    private final int maxBucketRows;
    private final ValuePool pool;
    private final ProbeBuffers buffers;
    private final BucketTrie trie;
    private final BucketPages pages;
    private final BucketMarks marks;
    private DeltaTable.Consolidator consolidator = (words, from, to) -> to;

    BucketRewriter(StateStore store, TableLayout layout, BucketTrie trie, BucketPages pages, BucketMarks marks) {
        this.layout = layout;
        this.width = layout.getWidth();
        this.maxBucketRows =
                MAX_BUCKET_ROWS / Math.clamp(Math.ceilDiv(width, MAX_UNSCALED_WIDTH), 1, MAX_ROW_LIMIT_DIVISOR);
        this.pool = store.getPool();
        this.buffers = store.getProbeBuffers();
        this.trie = trie;
        this.pages = pages;
        this.marks = marks;
    }

    DeltaTable.Consolidator getConsolidator() {
        return consolidator;
    }

    void setConsolidator(DeltaTable.Consolidator newConsolidator) {
        consolidator = newConsolidator;
    }

    /** Splits a table without rows in its pages for {@code rowCount} rows of a checkpoint. */
    void reserveRows(int rowCount) {
        while ((long) trie.getLeaves().size() * maxBucketRows * 3 / 4 < rowCount) {
            List<Bucket> leaves =
                    trie.getLeaves().stream().filter(trie::hasSeveralOwnHashes).toList();
            if (leaves.isEmpty()) {
                break;
            }
            leaves.forEach(trie::splitLeaf);
        }
        for (Bucket bucket : trie.getLeaves()) {
            fillLeaf(bucket, new long[0], new int[BucketMarks.RANGE_COUNT]);
            bucket.rewriteCount =
                    computeRewriteCount(bucket, rowCount / trie.getLeaves().size());
        }
    }

    /** Rewrites a bucket that has grown to its {@link Bucket#rewriteCount}. */
    void rewriteBucket(Bucket bucket) {
        rewriteBucket(bucket, Integer.MAX_VALUE);
    }

    /** Splits a bucket that is looked up often into about four. */
    void splitBucket(Bucket bucket) {
        rewriteBucket(bucket, Math.max(MIN_BUCKET_ROWS, pages.getRowCount(bucket) / 4));
    }

    /** Gives a leaf children, however few rows it has. */
    void splitLeaf(Bucket leaf) {
        int[] ends = getRangeEnds(leaf);
        splitRows(leaf, takeRows(leaf, ends, 0), ends, Integer.MAX_VALUE);
    }

    /** Frees the obsolete rows of an offloaded leaf. It will fill up again, so it keeps its {@link Bucket#rewriteCount}. */
    void evictRows(Bucket leaf) {
        int[] ends = getRangeEnds(leaf);
        leaf.evictedRowCount = ends[0];
        fillLeaf(leaf, takeRows(leaf, ends, 0), ends);
    }

    /** Merges a leaf with its siblings for as long as they are offloaded and were hardly used, as after a burst. */
    void mergeSparseLeaves(Bucket leaf) {
        for (Bucket node = leaf.parent; node != null && hasSparseChildren(node); node = node.parent) {
            RowList rows = new RowList(layout, pool);
            int[] ends = new int[BucketMarks.RANGE_COUNT];
            Bucket[] children = requireNonNull(node.children);
            for (Bucket child : children) {
                if (marks.getBaseIndex(child.index) > 0) {
                    evictRows(child);
                }
            }
            for (int range = 1; range < ends.length; range++) {
                for (Bucket child : children) {
                    int[] childEnds = getRangeEnds(child);
                    pages.copyRows(child, childEnds[range - 1], childEnds[range], rows);
                }
                ends[range] = rows.getRowCount();
            }
            for (Bucket child : children) {
                takeRows(child, getRangeEnds(child), 0);
                fillLeaf(child, rows.getWords(), new int[ends.length]);
            }
            trie.mergeChildren(node);
            fillLeaf(node, rows.getWords(), ends);
            node.isOffloaded = true;
            node.evictedRowCount = children[0].evictedRowCount + children[1].evictedRowCount;
            node.rewriteCount = computeRewriteCount(node, node.evictedRowCount + rows.getRowCount());
        }
    }

    private boolean hasSparseChildren(Bucket node) {
        int rowCount = 0;
        for (Bucket child : requireNonNull(node.children)) {
            if (child.children != null || !child.isOffloaded) {
                return false;
            }
            rowCount += pages.getRowCount(child) + child.evictedRowCount;
        }
        return rowCount < maxBucketRows / MERGE_DIVISOR;
    }

    /** Ends the offloading of the leaves under {@code node}, given all rows of the runs in its range. */
    void loadRows(Bucket node, RowList rows) {
        int[] order = rows.sortRows();
        List<Bucket> leaves = new ArrayList<>();
        BucketTrie.visitLeaves(node, leaves::add);
        int to = 0;
        for (Bucket leaf : leaves) {
            int from = to;
            while (to < rows.getRowCount() && rows.getPosition(order[to]) < leaf.getPositionLimit()) {
                to++;
            }
            if (leaf.isOffloaded) {
                loadLeaf(leaf, rows.getWords(), Arrays.copyOfRange(order, from, to));
            }
        }
    }

    private void loadLeaf(Bucket leaf, long[] source, int[] sourceRows) {
        int count = sourceRows.length;
        int[] ends = getRangeEnds(leaf);
        long[] words = takeRows(leaf, ends, count);
        System.arraycopy(words, 0, words, count * width, ends[ends.length - 1] * width);
        for (int index = 0; index < count; index++) {
            System.arraycopy(source, sourceRows[index] * width, words, index * width, width);
        }
        RowList.retainHandles(words, count * width, pool);
        Arrays.setAll(ends, range -> ends[range] + count);
        leaf.isOffloaded = false;
        consolidateRanges(words, ends);
        storeRows(leaf, words, ends, Integer.MAX_VALUE);
    }

    private void rewriteBucket(Bucket bucket, int maxRowCount) {
        int[] ends = getRangeEnds(bucket);
        long[] words = takeRows(bucket, ends, 0);
        consolidateRanges(words, ends);
        storeRows(bucket, words, ends, maxRowCount);
    }

    private int[] getRangeEnds(Bucket bucket) {
        return marks.getRangeEnds(bucket.index, pages.getRowCount(bucket));
    }

    /** Empties a leaf, and returns its rows that are not obsolete in a shared array with room for {@code spareRowCount} more. */
    private long[] takeRows(Bucket leaf, int[] ends, int spareRowCount) {
        long[] words = buffers.getBucketWords((ends[ends.length - 1] + spareRowCount) * width);
        pages.takeRows(leaf, words);
        int obsoleteCount = leaf.isOffloaded ? ends[0] : 0;
        if (obsoleteCount > 0) {
            RowList.releaseHandles(words, obsoleteCount * width, pool);
            Arrays.setAll(ends, range -> ends[range] - obsoleteCount);
            System.arraycopy(words, obsoleteCount * width, words, 0, ends[ends.length - 1] * width);
        }
        return words;
    }

    /** Consolidates each range, and closes the gaps. */
    private void consolidateRanges(long[] words, int[] ends) {
        for (int range = 0, from = 0, newEnd = 0; range < ends.length; range++) {
            int to = ends[range] * width;
            int length = (from < to ? consolidator.consolidateRows(words, from, to) : to) - from;
            System.arraycopy(words, from, words, newEnd, length);
            newEnd += length;
            ends[range] = newEnd / width;
            from = to;
        }
    }

    /** Stores all rows of a bucket, which is split while it is too large or has several groups above {@code maxRowCount}. */
    private void storeRows(Bucket bucket, long[] words, int[] ends, int maxRowCount) {
        int count = ends[ends.length - 1];
        boolean isSplit = count > maxBucketRows || (count > maxRowCount && hasSeveralGroups(words, count));
        if (isSplit && bucket.depth < RowPositions.BITS) {
            splitRows(splitDownToGroup(bucket, words, count), words, ends, maxRowCount);
        } else {
            fillLeaf(bucket, words, ends);
            bucket.rewriteCount = computeRewriteCount(bucket, count);
        }
    }

    /**
     * If all rows of an empty leaf's {@code words} have one group key, splits the leaf down to the depth of that group, and returns the
     * group's leaf. Otherwise returns {@code leaf}. Each of those levels would hash and move all rows only to keep them together.
     */
    private Bucket splitDownToGroup(Bucket leaf, long[] words, int count) {
        if (leaf.depth >= RowPositions.GROUP_HASH_BITS || hasSeveralGroups(words, count)) {
            return leaf;
        }
        Bucket groupLeaf = leaf;
        while (groupLeaf.depth < RowPositions.GROUP_HASH_BITS) {
            int child = selectChild(groupLeaf, words, 0);
            Bucket[] children = trie.splitLeaf(groupLeaf);
            storeRows(children[1 - child], words, new int[BucketMarks.RANGE_COUNT], Integer.MAX_VALUE);
            groupLeaf = children[child];
        }
        return groupLeaf;
    }

    private void splitRows(Bucket bucket, long[] words, int[] ends, int maxRowCount) {
        int count = ends[ends.length - 1];
        byte[] childIndexes = new byte[count];
        int secondCount = 0;
        for (int index = 0; index < count; index++) {
            childIndexes[index] = (byte) selectChild(bucket, words, index * width);
            secondCount += childIndexes[index];
        }
        // The larger child keeps the array, because a large group's rows stay together for many levels of the
        // recursion.
        long[][] childWords = {words, words};
        childWords[2 * secondCount > count ? 0 : 1] = new long[Math.min(secondCount, count - secondCount) * width];
        int[] counts = new int[2];
        int[][] childEnds = new int[2][ends.length];
        for (int range = 0, index = 0; range < ends.length; range++) {
            for (; index < ends[range]; index++) {
                int child = childIndexes[index];
                System.arraycopy(words, index * width, childWords[child], counts[child]++ * width, width);
            }
            childEnds[0][range] = counts[0];
            childEnds[1][range] = counts[1];
        }
        Bucket[] children = trie.splitLeaf(bucket);
        for (int child = 0; child < children.length; child++) {
            storeRows(children[child], childWords[child], childEnds[child], maxRowCount);
        }
    }

    /** Adds rows to a leaf that has no pages. */
    private void fillLeaf(Bucket bucket, long[] words, int[] ends) {
        pages.putRows(bucket, words, ends[ends.length - 1]);
        marks.setRangeEnds(bucket.index, ends);
        bucket.lookupCount = 0;
        bucket.rewrittenRowCount = ends[ends.length - 1];
        bucket.foundAppendedCount = 0;
    }

    private int selectChild(Bucket bucket, long[] words, int offset) {
        return bucket.selectChild(
                bucket.depth < RowPositions.GROUP_HASH_BITS
                        ? RowPositions.getGroupStart(RowPositions.hashWords(words, offset, layout.groupWidth(), pool))
                        : RowPositions.computePosition(words, offset, layout, pool));
    }

    /** A small table spends memory on more slack, which makes rewrites rarer. */
    private int computeRewriteCount(Bucket bucket, int rowCount) {

        return addSlack(bucket, rowCount, pages.getSizeBytes() < MAX_SMALL_TABLE_BYTES ? SMALL_TABLE_SLACK_FACTOR : 1);
    }

    /** Buckets grow at the same rate, so equal thresholds would make all of them due in one step. */
    private static int addSlack(Bucket bucket, int rowCount, int factor) {
        int slack = rowCount / 2 + (int) ((rowCount * (Hashing.combine(Hashing.SEED, bucket.index) >>> 56)) >>> 8);
        return rowCount + slack * factor;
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
}
