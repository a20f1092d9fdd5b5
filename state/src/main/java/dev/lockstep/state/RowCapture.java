package dev.lockstep.state;

import org.jspecify.annotations.Nullable;

/** One table's part of a {@link StateCapture}. */
public interface RowCapture {
    TableSummary getSummary();

    /** Returns whether the blocks hold all rows, so that earlier checkpoints of the table are obsolete. */
    boolean isFull();

    /** Returns the next block, or null after the last. */
    @Nullable
    RowBlock readBlock();

    /** After the last block, does a bounded part of the work of {@link #close}. Returns whether that is quick now. */
    boolean releaseValues();

    /** Abandons what was not read. */
    void close();
}
