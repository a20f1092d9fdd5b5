package dev.lockstep.state.run;

import dev.lockstep.core.Handles;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.DeltaTable;
import dev.lockstep.state.TableLayout;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Rows of a delta table on the heap, back to back. The list holds no references, so its handles last until the next sweep. */
public final class RowList {
    private static final int MAX_INSERTION_SORT_COUNT = 48;

    private final TableLayout layout;
    private final int width;
    private final ValuePool pool;
    private long[] words = new long[0];
    private long[] positions = new long[0];
    private int[] order = new int[0];
    private int[] binEnds = new int[0];
    private int rowCount;

    public RowList(TableLayout layout, ValuePool pool) {
        this.layout = layout;
        this.width = layout.getWidth();
        this.pool = pool;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the backing array, which {@link #addRows} may replace. */
    public long[] getWords() {
        return words;
    }

    public void clear() {
        rowCount = 0;
    }

    /** Appends {@code count} uninitialized rows, and returns the offset of the first in {@link #getWords}. */
    public int addRows(int count) {
        int offset = rowCount * width;
        rowCount += count;
        words = LongArrays.grow(words, Math.multiplyExact(rowCount, width), offset);
        return offset;
    }

    /** Keeps only the rows from {@code fromPosition} up to {@code toPosition}, and returns their {@link Run#digest}. */
    long retainRange(long fromPosition, long toPosition) {
        long digest = 0;
        int keptCount = 0;
        for (int row = 0; row < rowCount; row++) {
            long position = RowPositions.computePosition(words, row * width, layout, pool);
            if (position >= fromPosition && position < toPosition) {
                digest += Run.computeRowDigest(position, getWeight(row));
                System.arraycopy(words, row * width, words, keptCount++ * width, width);
            }
        }
        rowCount = keptCount;
        return digest;
    }

    long countRetractions() {
        return IntStream.range(0, rowCount).filter(row -> getWeight(row) < 0).count();
    }

    /** Returns the last column of a row. */
    private long getWeight(int row) {
        return words[(row + 1) * width - 1];
    }

    public void consolidateRows(DeltaTable.Consolidator consolidator) {
        retainHandles(words, rowCount * width, pool);
        rowCount = consolidator.consolidateRows(words, 0, rowCount * width) / width;
        releaseHandles(words, rowCount * width, pool);
    }

    /** Adds a reference to each handle among the first {@code count} words. */
    public static void retainHandles(long[] words, int count, ValuePool pool) {
        for (int index = Handles.areInline(words, 0, count) ? count : 0; index < count; index++) {
            pool.retain(words[index]);
        }
    }

    /** Removes a reference from each handle among the first {@code count} words. */
    public static void releaseHandles(long[] words, int count, ValuePool pool) {
        for (int index = Handles.areInline(words, 0, count) ? count : 0; index < count; index++) {
            pool.release(words[index]);
        }
    }

    /** Returns a row's position, after {@link #sortRows}. */
    public long getPosition(int row) {
        return positions[row];
    }

    /** Returns the rows' indexes in the order of their positions, in an array that the next call reuses. */
    public int[] sortRows() {
        positions = LongArrays.grow(positions, rowCount, 0);
        order = IntArrays.grow(order, rowCount, 0);
        long minimum = RowPositions.LIMIT;
        long maximum = 0;
        for (int row = 0; row < rowCount; row++) {
            positions[row] = RowPositions.computePosition(words, row * width, layout, pool);
            minimum = Math.min(minimum, positions[row]);
            maximum = Math.max(maximum, positions[row]);
        }
        if (rowCount > 0) {
            distributeRows(minimum, maximum);
        }
        for (int index = 1; index < rowCount; index++) {
            int row = order[index];
            int target = index;
            for (; target > 0 && positions[order[target - 1]] > positions[row]; target--) {
                order[target] = order[target - 1];
            }
            order[target] = row;
        }
        return order;
    }

    /** Orders the rows by bins of about one row each, and sorts the bins that a large group fills. */
    private void distributeRows(long minimum, long maximum) {
        int shift = Math.max(0, Long.numberOfLeadingZeros(rowCount) - Long.numberOfLeadingZeros(maximum - minimum));
        int binCount = (int) ((maximum - minimum) >>> shift) + 1;
        binEnds = IntArrays.grow(binEnds, binCount + 1, 0);
        Arrays.fill(binEnds, 0, binCount + 1, 0);
        for (int row = 0; row < rowCount; row++) {
            binEnds[(int) ((positions[row] - minimum) >>> shift) + 1]++;
        }
        for (int bin = 1; bin < binCount; bin++) {
            binEnds[bin] += binEnds[bin - 1];
        }
        for (int row = 0; row < rowCount; row++) {
            order[binEnds[(int) ((positions[row] - minimum) >>> shift)]++] = row;
        }
        for (int bin = 0, from = 0; bin < binCount; from = binEnds[bin++]) {
            if (binEnds[bin] - from > MAX_INSERTION_SORT_COUNT) {
                LongArrays.quickSortIndirect(order, positions, from, binEnds[bin]);
            }
        }
    }
}
