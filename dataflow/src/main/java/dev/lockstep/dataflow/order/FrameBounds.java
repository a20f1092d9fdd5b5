package dev.lockstep.dataflow.order;

import dev.lockstep.plan.logical.WindowFrame;

/**
 * Finds a row's window frame. Both bounds never decrease from one row to the next.
 *
 * @param startColumn the stored column of a {@link WindowFrame.SortValue} start
 * @param endColumn the stored column of a {@link WindowFrame.SortValue} end
 * @param hasCalendarOffset whether those columns can decrease, so that their running maximum applies
 */
record FrameBounds(WindowFrame frame, int startColumn, int endColumn, boolean hasCalendarOffset) {
    /** Returns an exclusive upper bound of the rows whose frame moves if {@code changedRow} is inserted or deleted. */
    int findMovedFramesEnd(SortedPartition rows, long[] changedRow) {
        return hasCalendarOffset
                ? Math.max(
                        findFirstLaterBound(rows, changedRow, startColumn),
                        findFirstLaterBound(rows, changedRow, endColumn))
                : 0;
    }

    private int findFirstLaterBound(SortedPartition rows, long[] changedRow, int column) {
        return column < 0
                ? 0
                : rows.findFirstIndex(row ->
                        rows.getOrdering().compareAsFirstKey(getBound(rows, row, column), changedRow[column]) > 0);
    }

    boolean startsAtFirstRow() {
        return frame.start() instanceof WindowFrame.Unbounded;
    }

    /** Returns the index of the frame's first row. */
    int findStart(SortedPartition rows, int row) {
        return switch (frame.start()) {
            case WindowFrame.Unbounded _ -> 0;
            case WindowFrame.Offset(long distance) -> findBoundary(rows, row, limitDistance(rows, distance));
            case WindowFrame.SortValue _ -> rows.findFirstIndex(index -> compare(rows, index, row, startColumn) >= 0);
        };
    }

    /** Returns the index after the frame's last row; the frame is empty if that is not above its start. */
    int findEnd(SortedPartition rows, int row) {
        return switch (frame.end()) {
            case WindowFrame.Unbounded _ -> rows.getSize();
            case WindowFrame.Offset(long distance) -> findBoundary(rows, row, limitDistance(rows, distance) + 1);
            case WindowFrame.SortValue _ -> rows.findFirstIndex(index -> compare(rows, index, row, endColumn) > 0);
        };
    }

    private static long limitDistance(SortedPartition rows, long distance) {
        return Math.clamp(distance, -1L - rows.getSize(), 1L + rows.getSize());
    }

    /** Returns the start of the row or peer group at {@code distance} from that of {@code row}. */
    private int findBoundary(SortedPartition rows, int row, long distance) {
        if (frame.unit() == WindowFrame.Unit.ROWS) {
            return Math.clamp(row + distance, 0, rows.getSize());
        }
        int index = distance > 0 ? row : rows.findPeerStart(row);
        for (long step = 0; step < distance && index < rows.getSize(); step++) {
            index = rows.findPeerEnd(index);
        }
        for (long step = 0; step > distance && index > 0; step--) {
            index = rows.findPeerStart(index - 1);
        }
        return index;
    }

    private int compare(SortedPartition rows, int index, int row, int boundColumn) {
        return rows.getOrdering().compareFirstKey(rows.getRow(index), getBound(rows, row, boundColumn));
    }

    private long getBound(SortedPartition rows, int row, int column) {
        return hasCalendarOffset ? rows.findRunningMaximum(column, row) : rows.getRow(row)[column];
    }
}
