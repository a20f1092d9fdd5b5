package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Handles;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.stream.IntStream;

/** Column-wise helpers for batches. */
public final class Batches {
    /** Receives the error value of the row at index {@code row}. */
    public interface ErrorHandler {
        void handleError(long errorWord, int row);
    }

    private Batches() {}

    /** Returns the given columns of {@code rows} without copying them. */
    public static Batch projectColumns(Batch rows, int[] columnIndexes) {
        return new Batch(projectColumns(rows.getColumns(), columnIndexes), rows.getWeights(), rows.getRowCount());
    }

    public static long[][] projectColumns(long[][] columns, int[] columnIndexes) {
        long[][] projected = new long[columnIndexes.length][];
        for (int index = 0; index < projected.length; index++) {
            projected[index] = columns[columnIndexes[index]];
        }
        return projected;
    }

    /** Appends {@code count} rows of {@code source}, starting at {@code from}. */
    public static void appendRange(Batch source, int from, int count, Batch target) {
        int offset = target.getRowCount();
        target.ensureCapacity(offset + count);
        for (int column = 0; column < source.getColumnCount(); column++) {
            System.arraycopy(source.getColumn(column), from, target.getColumn(column), offset, count);
        }
        System.arraycopy(source.getWeights(), from, target.getWeights(), offset, count);
        target.setRowCount(offset + count);
    }

    /** Returns {@link ValuePool#hash} of the first {@code count} words, which is {@code words} itself without handles. */
    public static long[] hashHandles(long[] words, int count, ValuePool pool, Scratch scratch) {
        if (Handles.areInline(words, 0, count)) {

            return words;
        }
        long[] hashes = scratch.allocateColumn();
        pool.hashAll(words, count, hashes);
        return hashes;
    }

    public static boolean containsRetraction(Batch rows) {
        long[] weights = rows.getWeights();
        long bits = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            bits |= weights[row];
        }
        return bits < 0;
    }

    /** Returns a chunk without the rows that have an error value in one of the given columns. */
    public static Batch removeErrorRows(Batch rows, int[] columnIndexes, Scratch scratch, ErrorHandler handler) {
        if (!containsError(rows, columnIndexes)) {
            return rows;
        }
        int[] selection = scratch.allocateIndexes();
        int count = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            long error = findError(rows, columnIndexes, row);
            if (error == 0) {
                selection[count++] = row;
            } else {
                handler.handleError(error, row);
            }
        }
        return scratch.selectRows(rows, selection, count);
    }

    public static boolean containsError(Batch rows, int[] columnIndexes) {
        for (int column : columnIndexes) {
            if (Words.containsError(rows.getColumn(column), rows.getRowCount())) {
                return true;
            }
        }
        return false;
    }

    /** Returns the first error value among the given columns of one row, or 0 if there is none. */
    private static long findError(Batch rows, int[] columnIndexes, int row) {
        for (int column : columnIndexes) {
            long word = rows.getWord(column, row);
            if (Words.isError(word)) {
                return word;
            }
        }
        return 0;
    }

    /** Returns the integers from {@code from}, inclusive, to {@code to}, exclusive. */
    public static int[] listRange(int from, int to) {
        return IntStream.range(from, to).toArray();
    }
}
