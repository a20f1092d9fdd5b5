package dev.lockstep.state;

import java.util.Arrays;
import java.util.List;

/**
 * Where the checkpoint marks divide the rows of each leaf of a {@link DeltaTable}. They are arrays by leaf index, so that
 * setting a mark visits no bucket.
 *
 * <pre>
 * | in the last complete checkpoint | base: in checkpoints not known to be complete | mark: appended since |
 * </pre>
 */
final class BucketMarks {
    static final int RANGE_COUNT = 3;

    private int[] baseIndexes = new int[1];
    private int[] markIndexes = new int[1];

    private boolean isMarked;
    private boolean hasBase;

    /** Returns whether the last complete checkpoint holds the table. */
    boolean hasBase() {
        return hasBase;
    }

    /** Returns the ends of the three ranges of a leaf with {@code rowCount} rows. */
    int[] getRangeEnds(int leafIndex, int rowCount) {
        return new int[] {baseIndexes[leafIndex], markIndexes[leafIndex], rowCount};
    }

    /** Describes a leaf that was rewritten. */
    void setRangeEnds(int leafIndex, int[] ends) {
        ensureCapacity(leafIndex + 1);
        baseIndexes[leafIndex] = ends[0];
        markIndexes[leafIndex] = ends[1];
    }

    boolean isMarked() {
        return isMarked;
    }

    int getBaseIndex(int leafIndex) {
        return baseIndexes[leafIndex];
    }

    int getMarkIndex(int leafIndex) {
        return markIndexes[leafIndex];
    }

    /** Sets the mark after the rows of each leaf. */
    void mark(BucketPages pages, List<Bucket> leaves) {
        for (int index = 0; index < leaves.size(); index++) {
            markIndexes[index] = pages.getRowCount(leaves.get(index));
        }
        isMarked = true;
    }

    /** Makes the last mark the base. */
    void confirmMark() {
        System.arraycopy(markIndexes, 0, baseIndexes, 0, markIndexes.length);
        hasBase = isMarked;
    }

    private void ensureCapacity(int leafCount) {
        if (leafCount > markIndexes.length) {
            baseIndexes = Arrays.copyOf(baseIndexes, 2 * leafCount);
            markIndexes = Arrays.copyOf(markIndexes, 2 * leafCount);
        }
    }
}
