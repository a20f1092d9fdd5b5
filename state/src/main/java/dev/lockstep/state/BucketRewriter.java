package dev.lockstep.state;

import dev.lockstep.state.index.ProbeBuffers;
import java.util.Arrays;
import java.util.List;

/**
 * Consolidates, splits and packs the buckets of a {@link DeltaTable}. The ranges between the checkpoint marks are
 * consolidated separately, because the later ones are the next increment. In a large table the first range, which a
 * checkpoint holds, moves to {@link PackedRows}, and those are consolidated each time that they have about doubled.
 */
final class BucketRewriter {
    static final int MIN_BUCKET_ROWS = 32;
    private static final int MAX_BUCKET_ROWS = 2048;
    private static final int MIN_PACKED_ROWS = 384;
    private static final int MAX_PACKED_ROWS = 12_288;
    private static final int MIN_LARGE_TABLE_ROWS = 1 << 19;
    private static final long MAX_SMALL_TABLE_BYTES = 128 << 20;
    private static final int SMALL_TABLE_SLACK_FACTOR = 3;

    /** A bucket is rewritten on the heap, so its limits are divided for rows of more words than this. */
    private static final int MAX_UNSCALED_WIDTH = 128;

    private static final int MAX_ROW_LIMIT_DIVISOR = 8;

    private final TableLayout layout;
    private final int width;
    private final int maxBucketRows;
    private final int minPackedRows;
    private final int maxPackedRows;
    private final ProbeBuffers buffers;
    private final BucketTrie trie;
    private final BucketPages pages;
    private final PackedRows packed;
    private final BucketMarks marks;
    private DeltaTable.Consolidator consolidator = (words, from, to) -> to;

    /** Whether a large table is being restored, so that all of its rows are in a checkpoint. */
    private boolean isLoading;

    BucketRewriter(
            TableLayout layout,
            ProbeBuffers buffers,
            BucketTrie trie,
            BucketPages pages,
            PackedRows packed,
            BucketMarks marks) {
        this.layout = layout;
        this.width = layout.getWidth();
        int divisor = Math.clamp(Math.ceilDiv(width, MAX_UNSCALED_WIDTH), 1, MAX_ROW_LIMIT_DIVISOR);
        this.maxBucketRows = MAX_BUCKET_ROWS / divisor;
        this.minPackedRows = MIN_PACKED_ROWS / divisor;
        this.maxPackedRows = MAX_PACKED_ROWS / divisor;
        this.buffers = buffers;
        this.trie = trie;
        this.pages = pages;
        this.packed = packed;
        this.marks = marks;
    }

    /** Also ends a restore. */
    void setConsolidator(DeltaTable.Consolidator newConsolidator) {
        consolidator = newConsolidator;
        endLoad();
    }

    /** Splits an empty table for {@code rowCount} rows of a checkpoint. */
    void beginLoad(int rowCount) {
        isLoading = rowCount >= MIN_LARGE_TABLE_ROWS;
        while ((long) trie.getLeaves().size() * (isLoading ? maxPackedRows : maxBucketRows) * 3 / 4 < rowCount) {
            List.copyOf(trie.getLeaves()).forEach(trie::splitLeaf);
        }
        int expectedCount = rowCount / trie.getLeaves().size();
        for (Bucket bucket : trie.getLeaves()) {
            fillLeaf(bucket, new long[0], new int[BucketMarks.RANGE_COUNT]);
            bucket.mergeCount = addSlack(bucket, expectedCount, 1);
            bucket.rewriteCount = computeRewriteCount(bucket, isLoading ? 0 : expectedCount);
        }
    }

    void endLoad() {
        isLoading = false;
    }

    /** Rewrites a bucket that has grown to its {@link Bucket#rewriteCount}. */
    void rewriteBucket(Bucket bucket) {
        int[] ends = getRangeEnds(bucket);
        long[] words = buffers.getBucketWords((bucket.packedRowCount + ends[ends.length - 1]) * width);
        pages.takeRows(bucket, words);
        consolidateRanges(words, ends, ends.length);
        boolean hasBlocks = bucket.packedRowCount > 0;
        if (hasBlocks
                && bucket.packedRowCount + ends[0] < bucket.mergeCount
                && ends[ends.length - 1] - ends[0] <= maxBucketRows) {
            fillLeaf(bucket, words, ends);
            return;
        }
        if (hasBlocks) {
            prependPackedRows(bucket, words, ends);
            consolidateRanges(words, ends, 1);
        }
        storeRows(bucket, words, ends, Integer.MAX_VALUE);
    }

    /** Splits a bucket that is looked up often into about four. */
    void splitBucket(Bucket bucket) {
        int[] ends = getRangeEnds(bucket);
        int rowCount = bucket.packedRowCount + ends[ends.length - 1];
        long[] words = buffers.getBucketWords(rowCount * width);
        pages.takeRows(bucket, words);
        prependPackedRows(bucket, words, ends);
        consolidateRanges(words, ends, ends.length);
        storeRows(bucket, words, ends, Math.max(MIN_BUCKET_ROWS, rowCount / 4));
    }

    private int[] getRangeEnds(Bucket bucket) {
        int rowCount = pages.getRowCount(bucket);
        return isLoading ? new int[] {rowCount, rowCount, rowCount} : marks.getRangeEnds(bucket.index, rowCount);
    }

    private void prependPackedRows(Bucket bucket, long[] words, int[] ends) {
        int count = bucket.packedRowCount;
        if (count > 0) {
            System.arraycopy(words, 0, words, count * width, ends[ends.length - 1] * width);
            packed.takeRows(bucket, words);
            Arrays.setAll(ends, range -> ends[range] + count);
        }
    }

    /** Consolidates each of the first {@code rangeCount} ranges, and closes the gaps. */
    private void consolidateRanges(long[] words, int[] ends, int rangeCount) {
        for (int range = 0, from = 0, newEnd = 0; range < ends.length; range++) {
            int to = ends[range] * width;
            int length = (from < to && range < rangeCount ? consolidator.consolidateRows(words, from, to) : to) - from;
            System.arraycopy(words, from, words, newEnd, length);
            newEnd += length;
            ends[range] = newEnd / width;
            from = to;
        }
    }

    /** Stores all rows of a bucket, which is split while it is too large or has several groups above {@code maxRowCount}. */
    private void storeRows(Bucket bucket, long[] words, int[] ends, int maxRowCount) {
        int count = ends[ends.length - 1];
        int packedCount = countPackableRows(ends);
        boolean isSplit = count - packedCount > maxBucketRows
                || packedCount > maxPackedRows
                || (count > maxRowCount && hasSeveralGroups(words, count));
        if (!isSplit || bucket.depth == Long.SIZE) {
            bucket.lookupCount = 0;
            bucket.mergeCount = addSlack(bucket, Math.max(packedCount, maxBucketRows), 1);
            fillLeaf(bucket, words, ends);
            return;
        }
        byte[] childIndexes = new byte[count];
        int secondCount = 0;
        for (int index = 0; index < count; index++) {
            childIndexes[index] = (byte) selectChild(bucket, words, index * width);
            secondCount += childIndexes[index];
        }
        // The larger child keeps the array, because one group's rows stay together for 32 levels of the recursion.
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
        int packedCount = countPackableRows(ends);
        if (packedCount > 0) {
            packed.putRows(bucket, words, packedCount);
            Arrays.setAll(ends, range -> ends[range] - packedCount);
            System.arraycopy(words, packedCount * width, words, 0, ends[ends.length - 1] * width);
        }
        pages.putRows(bucket, words, ends[ends.length - 1]);
        marks.setRangeEnds(bucket.index, ends);
        bucket.rewriteCount = computeRewriteCount(bucket, ends[ends.length - 1]);
    }

    private int countPackableRows(int[] ends) {
        boolean isLarge = isLoading || pages.getRowCount() >= MIN_LARGE_TABLE_ROWS - packed.getRowCount();
        return isLarge && ends[0] >= minPackedRows ? ends[0] : 0;
    }

    private int selectChild(Bucket bucket, long[] words, int offset) {
        return bucket.selectChild(
                bucket.depth < BucketTrie.GROUP_HASH_BITS
                        ? (long) BucketHash.hashWords(words, offset, layout.groupWidth()) << BucketTrie.GROUP_HASH_BITS
                        : BucketHash.computePath(words, offset, layout));
    }

    /** A small table spends memory on more slack, which makes rewrites rarer. */
    private int computeRewriteCount(Bucket bucket, int rowCount) {
        if (isLoading || bucket.packedRowCount > 0) {
            return addSlack(bucket, Math.max(rowCount, minPackedRows), 1);
        }
        return addSlack(bucket, rowCount, pages.getSizeBytes() < MAX_SMALL_TABLE_BYTES ? SMALL_TABLE_SLACK_FACTOR : 1);
    }

    /** Buckets grow at the same rate, so equal thresholds would make all of them due in one step. */
    private static int addSlack(Bucket bucket, int rowCount, int factor) {
        int slack = rowCount / 2 + (int) ((rowCount * ((bucket.index * BucketHash.MULTIPLIER) >>> 56)) >>> 8);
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
