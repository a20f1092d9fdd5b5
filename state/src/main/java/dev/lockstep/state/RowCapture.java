package dev.lockstep.state;

import org.jspecify.annotations.Nullable;

/** One table's part of a {@link StateCapture}. */
public interface RowCapture {
    String getName();

    TableLayout getLayout();

    /** Returns whether the table is a {@link DeltaTable}, whose rows are appended rather than overwritten. */
    boolean isDeltaTable();

    /** Returns whether the blocks hold all rows, so that earlier checkpoints of the table are obsolete. */
    boolean isFull();

    /** Returns the table's row count at the mark. */
    int getTableRowCount();

    /** Returns the next block, or null after the last. */
    TableCapture.@Nullable Block readBlock();

    /** Abandons what was not read. */
    void close();
}
