package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import java.util.Arrays;
import java.util.function.Consumer;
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

    /** Returns whether a chunk consists of pairs of a retraction and an insertion that agree on the leading columns. */
    public static boolean areUpdates(Batch rows, int keyCount) {
        int count = rows.getRowCount();
        if (count % 2 != 0 || !Arrays.equals(rows.getWeights(), 0, count, WEIGHTS, 0, count)) {
            return false;
        }
        for (int column = 0; column < keyCount; column++) {
            if (!isUnchanged(rows.getColumn(column), count / 2)) {
                return false;
            }
        }
        return true;
    }

    /** Like {@link #areUpdates}, for any two weights that add up to 0, as when an update joins unconsolidated rows. */
    public static boolean areOppositePairs(Batch rows, int keyCount) {
        int count = rows.getRowCount();
        long[] weights = rows.getWeights();
        if (count % 2 != 0 || (count > 0 && weights[0] + weights[1] != 0)) {
            return false;
        }
        long sumBits = 0;
        for (int pair = 0; pair < count / 2; pair++) {
            sumBits |= weights[2 * pair] + weights[2 * pair + 1];
        }
        for (int column = 0; sumBits == 0 && column < keyCount; column++) {
            if (!isUnchanged(rows.getColumn(column), count / 2)) {
                return false;
            }
        }
        return sumBits == 0;
    }

    /** Returns the updates of a chunk, and passes its other rows to {@code otherRows}, if there are any. */
    static Batch selectUpdates(Batch rows, Scratch scratch, Consumer<Batch> otherRows) {
        if (areUpdates(rows, 0)) {
            return rows;
        }
        if (!Batches.containsRetraction(rows)) {
            otherRows.accept(rows);
            return createBatch(rows.getColumns(), 0);
        }
        long[] weights = rows.getWeights();
        int[] paired = scratch.allocateIndexes();
        int[] others = scratch.allocateIndexes();
        int pairedCount = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (weights[row] == -1 && row + 1 < rows.getRowCount() && weights[row + 1] == 1) {
                paired[pairedCount++] = row++;
                paired[pairedCount++] = row;
            } else {
                others[row - pairedCount] = row;
            }
        }
        otherRows.accept(scratch.selectRows(rows, others, rows.getRowCount() - pairedCount));
        return scratch.gatherRows(rows, paired, 0, pairedCount);
    }

    /** Returns the leading columns of a chunk of updates with one word per update, in scratch arrays. */
    public static long[][] selectNewKeys(Batch updates, int keyCount, Scratch scratch) {
        long[][] keys = scratch.allocateColumns(keyCount);
        for (int column = 0; column < keyCount; column++) {
            long[] words = updates.getColumn(column);
            long[] newWords = keys[column];
            for (int update = 0; update < updates.getRowCount() / 2; update++) {
                newWords[update] = words[2 * update + 1];
            }
        }
        return keys;
    }

    private static boolean isUnchanged(long[] words, int updateCount) {
        long difference = 0;
        for (int update = 0; update < updateCount; update++) {
            difference |= words[2 * update] ^ words[2 * update + 1];
        }
        return difference == 0;
    }

    /** Returns whether the column that changes in the first update changes in all of them. */
    private static boolean changesEveryRow(Batch updates) {
        for (long[] words : updates.getColumns()) {
            if (words[0] != words[1]) {
                for (int row = 0; row < updates.getRowCount(); row += 2) {
                    if (words[row] == words[row + 1]) {
                        return false;
                    }
                }
                return true;
            }
        }
        return false;
    }

    /** Returns a word per row that is 0 if the next row has the opposite weight and the same leading columns. */
    public static long[] compareAdjacentRows(Batch rows, int columnCount, Scratch scratch) {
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
        if (areUpdates(rows, 0) && changesEveryRow(rows)) {
            return rows;
        }
        long[] differences = compareAdjacentRows(rows, rows.getColumnCount(), scratch);
        if (!Sums.containsZero(differences, rowCount)) {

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
