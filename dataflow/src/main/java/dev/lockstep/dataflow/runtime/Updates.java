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

    /** Returns a chunk without measures, less the adjacent pairs of rows that cancel. */
    public static Batch dropUnchanged(Batch rows, Scratch scratch) {
        int rowCount = rows.getRowCount();
        long[] weights = rows.getWeights();
        long[] differences = scratch.allocateColumn();
        for (int row = 0; row < rowCount - 1; row++) {
            differences[row] = weights[row] + weights[row + 1];
        }
        for (long[] column : rows.getColumns()) {
            for (int row = 0; row < rowCount - 1; row++) {
                differences[row] |= column[row] ^ column[row + 1];
            }
        }
        int[] selection = scratch.allocateIndexes();
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            if (differences[row] == 0 && row + 1 < rowCount) {
                row++;
            } else {
                selection[count++] = row;
            }
        }
        return scratch.selectRows(rows, selection, count);
    }
}
