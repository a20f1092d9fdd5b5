package dev.lockstep.state;

import org.jspecify.annotations.Nullable;

/** One table's part of a {@link StateCapture}. */
public interface RowCapture {
    /**
     * The table at the mark.
     *
     * @param isDeltaTable whether its rows are appended, as in a {@link DeltaTable}, rather than overwritten
     * @param isFull whether the blocks hold all rows, so that earlier checkpoints of the table are obsolete
     */
    record Summary(String name, TableLayout layout, boolean isDeltaTable, boolean isFull, int rowCount) {}

    Summary getSummary();

    /** Returns the next block, or null after the last. */
    TableCapture.@Nullable Block readBlock();

    /** Abandons what was not read. */
    void close();
}
