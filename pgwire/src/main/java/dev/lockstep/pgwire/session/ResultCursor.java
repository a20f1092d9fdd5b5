package dev.lockstep.pgwire.session;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.pgwire.feed.Subscription;
import dev.lockstep.pgwire.format.RowEncoder;
import dev.lockstep.pgwire.wire.ClientChannel;
import dev.lockstep.query.RowCursor;
import java.util.List;

/** A position in a result, from which Execute and FETCH take any number of rows. */
final class ResultCursor implements AutoCloseable {
    private final List<Column> columns;
    private final RowCursor source;
    private Batch batch = new Batch(0);
    private int rowIndex;
    private boolean isExhausted;
    private boolean isClosed;

    ResultCursor(List<Column> columns, RowCursor source) {
        this.columns = columns;
        this.source = source;
    }

    List<Column> getColumns() {
        return columns;
    }

    boolean isExhausted() {
        return isExhausted;
    }

    /**
     * Sends up to {@code maxRowCount} rows and returns their number. On a subscription it waits for one timestamp, but
     * not for further ones.
     */
    long sendRows(long maxRowCount, RowEncoder encoder, ClientChannel client) {
        if (isClosed && !isExhausted) {
            throw new LockstepException(ErrorCode.INVALID_CURSOR, "the cursor is closed");
        }
        if (rowIndex < batch.getRowCount()) {
            checkAccess();
        }
        long rowCount = 0;
        while (rowCount < maxRowCount && !isExhausted) {
            if (rowIndex < batch.getRowCount()) {
                encoder.writeRow(batch, rowIndex++, source.getPool(), client.getOutput());
                client.flushIfFull();
                rowCount++;
            } else if (rowCount > 0 && source instanceof Subscription subscription && subscription.isCaughtUp()) {
                break;
            } else {
                fetchBatch();
            }
        }
        return rowCount;
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            source.close();
        }
    }

    private void checkAccess() {
        try {
            source.checkAccess();
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    /** A failure closes the cursor, so that no later FETCH continues after a gap. */
    private void fetchBatch() {
        try {
            Batch next = source.fetchBatch();
            rowIndex = 0;
            isExhausted = next == null;
            batch = next == null ? new Batch(0) : next;
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
        if (isExhausted) {
            close();
        }
    }
}
