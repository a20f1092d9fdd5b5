package dev.lockstep.state;

import dev.lockstep.state.run.RowList;
import dev.lockstep.state.run.RowPositions;
import dev.lockstep.state.run.RunSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link DeltaTable} from before a checkpoint mark, read in the order of the buckets while the table keeps
 * changing. Nothing is copied on write: a rewrite keeps the sum of the rows between two marks, and no buckets merge while a capture is open.
 */
public final class DeltaCapture implements RowCapture {
    private static final int SLICE_WORD_COUNT = 1 << 14;

    private final DeltaTable table;
    private final TableSummary summary;
    private final RunSet runs;
    private final boolean isFull;
    private final BlockBuffer buffer;
    private final RowList sliceRows;
    private long position;
    private boolean isClosed;

    DeltaCapture(DeltaTable table, boolean isFull, BlockBuffer.Encoder encoder) {
        this.table = table;
        this.summary = table.getSummary();
        this.runs = table.getRuns();
        this.isFull = isFull;
        this.buffer = new BlockBuffer(encoder, summary.layout(), RowBlock.Kind.ROWS, 0);
        this.sliceRows = new RowList(summary.layout(), encoder.store().getPool());
    }

    @Override
    public TableSummary getSummary() {
        return summary;
    }

    @Override
    public boolean isFull() {
        return isFull;
    }

    /** Returns the runs that hold the table's other rows. */
    public RunSet getRuns() {
        return runs;
    }

    public DeltaTable.Consolidator getConsolidator() {
        return table.getConsolidator();
    }

    @Override
    public @Nullable RowBlock readBlock() {
        while (!buffer.hasBlock() && position < RowPositions.LIMIT) {
            sliceRows.clear();
            readRows(sliceRows);
            for (int row = 0; row < sliceRows.getRowCount(); row++) {
                buffer.addRow(sliceRows.getWords(), row * summary.layout().getWidth());
            }
        }
        return buffer.takeBlock();
    }

    /** Appends the rows of the next range of positions to {@code rows}, and returns whether that was the last. */
    public boolean readRows(RowList rows) {
        while (position < RowPositions.LIMIT
                && rows.getRowCount() * summary.layout().getWidth() < SLICE_WORD_COUNT) {
            position = table.copyMarkedRows(position, isFull, rows);
        }
        return position == RowPositions.LIMIT;
    }

    /** Returns the end of the bucket at {@code fromPosition}. */
    public long findBucketEnd(long fromPosition) {
        return table.findBucketEnd(fromPosition);
    }

    /** Appends the rows of the buckets that overlap a range of positions. It does not affect {@link #readRows}. */
    public void copyBuckets(long fromPosition, long toPosition, RowList rows) {
        for (long next = fromPosition; next < toPosition; ) {
            next = table.copyMarkedRows(next, isFull, rows);
        }
    }

    @Override
    public boolean releaseValues() {
        return buffer.releaseValues();
    }

    @Override
    public void close() {
        isClosed = true;
        position = RowPositions.LIMIT;
        buffer.discard();
    }

    boolean isClosed() {
        return isClosed;
    }
}
