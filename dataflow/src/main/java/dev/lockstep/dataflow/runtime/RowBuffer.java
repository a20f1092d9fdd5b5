package dev.lockstep.dataflow.runtime;

import com.google.common.math.IntMath;
import java.util.Arrays;

/** Columns that an operator fills during part of a timestamp, in recycled arrays. It holds memory only until it is cleared. */
final class RowBuffer {
    private static final int MIN_CAPACITY = 32;
    private static final int MAX_INITIAL_CAPACITY = 1 << 15;
    private static final long[] NO_WORDS = {};

    private final Scratch scratch;
    private final HeapLedger.Charge charge;
    private final long[][] columns;
    private int capacity;
    private int rowCount;
    private int peakRowCount;
    private int initialCapacity = MIN_CAPACITY;

    RowBuffer(int columnCount, Scratch scratch) {
        this.scratch = scratch;
        this.charge = scratch.getHeap().openCharge(this::clear);
        this.columns = new long[columnCount][];
        Arrays.fill(columns, NO_WORDS);
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the columns, whose arrays {@link #addRows} may replace. */
    long[][] getColumns() {
        return columns;
    }

    /** Appends {@code count} rows whose words the caller sets, and returns the index of the first. */
    int addRows(int count) {
        if (rowCount + count > capacity) {
            grow(IntMath.ceilingPowerOfTwo(Math.max(initialCapacity, rowCount + count)));
        }
        rowCount += count;
        peakRowCount = Math.max(peakRowCount, rowCount);
        return rowCount - count;
    }

    /** Keeps only the rows {@code selection[0..count)}, which ascend. */
    void retainRows(int[] selection, int count) {
        for (long[] words : columns) {
            for (int index = 0; index < count; index++) {
                words[index] = words[selection[index]];
            }
        }
        rowCount = count;
    }

    /** Returns {@code count} words of a column from row {@code from} on, at the start of an array that is valid until a change. */
    long[] readChunk(int column, int from, int count) {
        return scratch.sliceWords(columns[column], from, count);
    }

    void clear() {
        for (int column = 0; column < columns.length; column++) {
            replaceColumn(column, NO_WORDS);
        }
        charge.releaseAll();
        initialCapacity = Math.clamp(peakRowCount, MIN_CAPACITY, MAX_INITIAL_CAPACITY);
        capacity = 0;
        rowCount = 0;
        peakRowCount = 0;
    }

    private void grow(int newCapacity) {
        charge.addBytesOrStop(
                (long) (newCapacity - capacity) * (columns.length * Long.BYTES + RepeatedKeys.BYTES_PER_ROW));
        for (int column = 0; column < columns.length; column++) {
            long[] words = scratch.getWordArrays().takeArray(newCapacity);
            System.arraycopy(columns[column], 0, words, 0, rowCount);
            replaceColumn(column, words);
        }
        capacity = newCapacity;
    }

    private void replaceColumn(int column, long[] words) {
        scratch.getWordArrays().returnArray(columns[column], columns[column].length);
        columns[column] = words;
    }
}
