package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.query.RowCursor;
import org.jspecify.annotations.Nullable;

/** Turns weighted rows into result rows: repeats each by its weight, drops trailing columns and throws error values. */
final class ExpandingCursor implements RowCursor {
    private static final int MAX_BATCH_ROW_COUNT = 4096;

    private final RowSource source;
    private final ValuePool pool;
    private final Batch output;
    private long remainingRowCount;
    private Batch input = new Batch(0);
    private int inputRow;
    private long emittedCopyCount;

    ExpandingCursor(RowSource source, int columnCount, long limit, ValuePool pool) {
        this.source = source;
        this.pool = pool;
        output = new Batch(columnCount);
        remainingRowCount = limit;
    }

    @Override
    public @Nullable Batch fetchBatch() {
        output.clear();
        while (remainingRowCount > 0 && output.getRowCount() < MAX_BATCH_ROW_COUNT) {
            if (inputRow < input.getRowCount()) {
                emitRow();
            } else if (!output.isEmpty() || !fetchInput()) {
                break;
            }
        }
        return output.isEmpty() ? null : output;
    }

    @Override
    public ValuePool getPool() {
        return pool;
    }

    @Override
    public void close() {
        remainingRowCount = 0;
        source.close();
    }

    private boolean fetchInput() {
        Batch next = source.fetchBatch();
        if (next == null) {
            close();
            return false;
        }
        input = next;
        inputRow = 0;
        return true;
    }

    private void emitRow() {
        for (long[] column : input.getColumns()) {
            if (Words.isError(column[inputRow])) {
                throw LockstepException.fromErrorWord(column[inputRow]);
            }
        }
        output.appendRow(input, inputRow, 1);
        remainingRowCount--;
        if (++emittedCopyCount >= input.getWeight(inputRow)) {
            emittedCopyCount = 0;
            inputRow++;
        }
    }
}
