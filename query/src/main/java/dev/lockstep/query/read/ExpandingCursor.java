package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.query.RowCursor;
import org.jspecify.annotations.Nullable;

/** Turns weighted rows into result rows: repeats each by its weight, drops trailing columns and throws error values. */
final class ExpandingCursor implements RowCursor {
    private static final int MAX_BATCH_ROW_COUNT = 4096;
    private static final int MAX_BATCH_BYTES = 256 << 10;

    /** The caller encodes a batch into a buffer that doubles, and an escape sequence has up to six bytes. */
    private static final int ENCODED_BYTES_PER_BYTE = 16;

    private final RowSource source;
    private final ValuePool pool;
    private final Batch output;
    private long remainingRowCount;
    private long outputBytes;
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
        outputBytes = 0;
        while (remainingRowCount > 0 && outputBytes < MAX_BATCH_BYTES && output.getRowCount() < MAX_BATCH_ROW_COUNT) {
            if (inputRow < input.getRowCount()) {
                emitRow();
            } else if (!output.isEmpty() || !fetchInput()) {
                break;
            }
        }
        WorkBudget.chargeCurrent(outputBytes + output.getRowCount() * WorkBudget.UNITS_PER_ROW);
        return output.isEmpty() ? null : output;
    }

    /** Returns the memory that the last batch needs until it is sent. */
    long getSizeBytes() {
        return ENCODED_BYTES_PER_BYTE * outputBytes;
    }

    @Override
    public ValuePool getPool() {
        return pool;
    }

    @Override
    public void close() {
        remainingRowCount = 0;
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
        outputBytes += output.getRowSizeBytes(output.getRowCount() - 1, pool);
        remainingRowCount--;
        if (++emittedCopyCount >= input.getWeight(inputRow)) {
            emittedCopyCount = 0;
            inputRow++;
        }
    }
}
