package dev.lockstep.dataflow.graph;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Scratch;
import java.util.function.IntToLongFunction;

/**
 * Existing rows that a backfill reads, in the order of their positions. Invariant: the backfill's graph has received
 * exactly the current rows whose position is below the cursor, so a live change passes only if its position is.
 */
abstract class BackfillSource {
    static final long DONE = Long.MAX_VALUE;

    private long cursor;
    private long nextCursor;

    /** Returns the stage at whose end the source's rows are up to date. */
    abstract int getStage();

    abstract long getRowCount();

    abstract long getPositionLimit();

    /** Returns the end of a range of about {@code rowCount} rows. */
    abstract long getRangeEnd(long fromPosition, int rowCount);

    abstract void emitRange(long fromPosition, long toPosition);

    long getCursor() {
        return cursor;
    }

    void restoreCursor(long restoredCursor) {
        cursor = restoredCursor;
        nextCursor = restoredCursor;
    }

    /** Returns an estimate of the rows that remain to be read. */
    final long getRemainingRowCount() {
        return cursor == DONE ? 0 : (long) (getRowCount() * (1 - (double) cursor / Math.max(1, getPositionLimit())));
    }

    /** Chooses this timestamp's range, and returns whether it is the last. */
    final boolean planRange(int rowCount) {
        if (!isPlannedToEnd()) {
            long end = getRangeEnd(cursor, rowCount);
            nextCursor = end >= getPositionLimit() ? DONE : end;
        }
        return isPlannedToEnd();
    }

    final void planAllRows() {
        nextCursor = DONE;
    }

    final boolean isPlannedToEnd() {
        return nextCursor == DONE;
    }

    /** Emits the planned range, after the timestamp's live changes. */
    final void scanPlannedRange() {
        if (nextCursor != cursor) {
            emitRange(cursor, Math.min(nextCursor, getPositionLimit()));
            cursor = nextCursor;
        }
    }

    /** Returns the rows of a live chunk whose position is below the cursor. */
    final Batch selectScannedRows(Batch rows, IntToLongFunction positions, Scratch scratch) {
        if (cursor == DONE) {
            return rows;
        }
        int[] selection = scratch.allocateIndexes();
        int count = 0;
        for (int row = 0; row < rows.getRowCount() && cursor > 0; row++) {
            selection[count] = row;
            count += positions.applyAsLong(row) < cursor ? 1 : 0;
        }
        return scratch.selectRows(rows, selection, count);
    }
}
