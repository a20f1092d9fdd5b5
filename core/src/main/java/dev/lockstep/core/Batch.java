package dev.lockstep.core;

import java.util.Arrays;

/**
 * Weighted rows in columns of words: a Z-set that need not be consolidated. The arrays are exposed for inner loops;
 * they may be longer than the row count, and growth replaces them. Handles belong to a pool that the context names.
 */
public final class Batch {
    private final long[][] columns;
    private long[] weights;
    private int rowCount;

    public Batch(int columnCount) {
        this(columnCount, 0);
    }

    public Batch(int columnCount, int capacity) {
        this(new long[columnCount][capacity], new long[capacity], 0);
    }

    /** Wraps arrays without copying them. */
    public Batch(long[][] columns, long[] weights, int rowCount) {
        this.columns = columns;
        this.weights = weights;
        this.rowCount = rowCount;
    }

    public int getColumnCount() {
        return columns.length;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Truncates the batch, or extends it over rows that the caller wrote after {@link #ensureCapacity}. */
    public void setRowCount(int rowCount) {
        this.rowCount = rowCount;
    }

    public boolean isEmpty() {
        return rowCount == 0;
    }

    public void clear() {
        rowCount = 0;
    }

    public long[][] getColumns() {
        return columns;
    }

    public long[] getColumn(int columnIndex) {
        return columns[columnIndex];
    }

    public long[] getWeights() {
        return weights;
    }

    public long getWord(int columnIndex, int rowIndex) {
        return columns[columnIndex][rowIndex];
    }

    public long getWeight(int rowIndex) {
        return weights[rowIndex];
    }

    /** Returns the size of the arrays, without the values that handles refer to. */
    public long getCapacityBytes() {
        return (long) weights.length * (columns.length + 1) * Long.BYTES;
    }

    /** Returns the size of a row's words and of the values that its handles refer to. */
    public long getRowSizeBytes(int rowIndex, ValuePool pool) {
        long sizeBytes = (columns.length + 1L) * Long.BYTES;
        for (long[] column : columns) {
            sizeBytes += Words.isHandle(column[rowIndex]) ? pool.getByteCount(column[rowIndex]) : 0;
        }
        return sizeBytes;
    }

    /** Returns the sum of {@link #getRowSizeBytes} over all rows. */
    public long getSizeBytes(ValuePool pool) {
        return rowCount * (columns.length + 1L) * Long.BYTES + Handles.sumByteCounts(this, pool);
    }

    public void ensureCapacity(int capacity) {
        if (capacity > weights.length) {
            int newCapacity = Math.max(capacity, Math.max(8, 2 * weights.length));
            weights = Arrays.copyOf(weights, newCapacity);
            for (int index = 0; index < columns.length; index++) {
                columns[index] = Arrays.copyOf(columns[index], newCapacity);
            }
        }
    }

    /** Appends a row whose words the caller sets, and returns its index. */
    public int addRow(long weight) {
        ensureCapacity(rowCount + 1);
        weights[rowCount] = weight;
        return rowCount++;
    }

    public void appendRow(long[] words, long weight) {
        int rowIndex = addRow(weight);
        for (int index = 0; index < columns.length; index++) {
            columns[index][rowIndex] = words[index];
        }
    }

    /** Appends a row of a batch with the same columns and pool. */
    public void appendRow(Batch source, int sourceRowIndex, long weight) {
        int rowIndex = addRow(weight);
        for (int index = 0; index < columns.length; index++) {
            columns[index][rowIndex] = source.columns[index][sourceRowIndex];
        }
    }

    /** Appends all rows of a batch with the same columns and pool. */
    public void appendAll(Batch source) {
        ensureCapacity(rowCount + source.rowCount);
        for (int index = 0; index < columns.length; index++) {
            System.arraycopy(source.columns[index], 0, columns[index], rowCount, source.rowCount);
        }
        System.arraycopy(source.weights, 0, weights, rowCount, source.rowCount);
        rowCount += source.rowCount;
    }

    /** Returns a copy of one row's words. */
    public long[] copyRow(int rowIndex) {
        long[] words = new long[columns.length];
        for (int index = 0; index < words.length; index++) {
            words[index] = columns[index][rowIndex];
        }
        return words;
    }
}
