package dev.lockstep.dataflow.write;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The state of one row while statements are evaluated on it. The row remembers its version from before the transaction
 * that wrote it last, so discarding a transaction needs no pass over its rows.
 */
final class OverlayRow {
    /** The row in the table's column order, followed by the proposed row of an insert. */
    final long[] words;

    final int width;
    boolean isPresent;

    /** The number of the overlay's scanning rules that have been applied to the row. */
    int appliedRuleCount;

    @Nullable
    TransactionEvaluation writer;

    int writerStatementIndex;

    /** The version before {@link #writer}, or null if the row was absent. */
    long @Nullable [] previousWords;

    OverlayRow(int width) {
        this.width = width;
        words = new long[2 * width];
    }

    /** Makes this a row that no statement has seen. */
    void resetState(boolean isStored) {
        isPresent = isStored;
        appliedRuleCount = 0;
        writer = null;
        previousWords = null;
    }

    /** Makes this the stored row at {@code index} of {@code rows}, with its handles in {@code pool}. */
    void loadStoredRow(Batch rows, int index, ValuePool rowPool, ValuePool pool) {
        resetState(true);
        for (int column = 0; column < width; column++) {
            words[column] = pool.importWord(rows.getWord(column, index), rowPool);
        }
    }

    /** Makes the row what {@code transaction} sees, by undoing the changes of an earlier one that is discarded. */
    void beginRead(TransactionEvaluation transaction) {
        if (writer != null && writer != transaction && writer.isDiscarded()) {
            isPresent = previousWords != null;
            if (previousWords != null) {
                System.arraycopy(previousWords, 0, words, 0, width);
            }
            writer = null;
            previousWords = null;
        }
    }

    /** Must precede each change of {@link #words} or {@link #isPresent}. */
    void beginWrite(TransactionEvaluation transaction, int statementIndex) {
        if (writer != transaction) {
            previousWords = isPresent ? Arrays.copyOf(words, width) : null;
            writer = transaction;
        }
        writerStatementIndex = statementIndex;
    }
}
