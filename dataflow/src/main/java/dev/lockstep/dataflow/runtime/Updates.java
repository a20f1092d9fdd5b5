package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import java.util.stream.LongStream;

/** An update is a row of weight -1 followed by a row of weight 1. Operators keep such pairs adjacent where they can. */
public final class Updates {
    private static final long[] WEIGHTS =
            LongStream.range(0, Scratch.CHUNK_ROWS).map(row -> row % 2 * 2 - 1).toArray();

    private Updates() {}

    /** Returns a chunk of updates, given columns in which each old word is followed by its new word. */
    public static Batch createBatch(long[][] columns, int updateCount) {
        return new Batch(columns, WEIGHTS, 2 * updateCount);
    }

    /** Returns a word per row that is 0 if the next row has the opposite weight and the same leading columns. */
    static long[] compareAdjacentRows(Batch rows, int columnCount, Scratch scratch) {
        int lastRow = Math.max(0, rows.getRowCount() - 1);
        long[] weights = rows.getWeights();
        long[] differences = scratch.allocateColumn();
        for (int row = 0; row < lastRow; row++) {
            differences[row] = weights[row] + weights[row + 1];
        }
        differences[lastRow] = 1;
        for (int column = 0; column < columnCount; column++) {
            long[] words = rows.getColumn(column);
            for (int row = 0; row < lastRow; row++) {
                differences[row] |= words[row] ^ words[row + 1];
            }
        }
        return differences;
    }

    /** Returns a chunk without measures, less the adjacent pairs of rows that cancel. */
    public static Batch dropUnchanged(Batch rows, Scratch scratch) {
        int rowCount = rows.getRowCount();
        long[] differences = compareAdjacentRows(rows, rows.getColumnCount(), scratch);
        long signs = -1;
        for (int row = 0; row < rowCount - 1; row++) {
            signs &= differences[row] | -differences[row];
        }
        if (signs < 0) {
            return rows;
        }
        int[] selection = scratch.allocateIndexes();
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            if (differences[row] == 0) {
                row++;
            } else {
                selection[count++] = row;
            }
        }
        return scratch.selectRows(rows, selection, count);
    }
}
