package dev.lockstep.dataflow.table;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.state.RowTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The scan of a write's predicate, made in slices between the steps before the write commits. Its units are the row ids of a keyed table, or
 * the chunks of a keyless one. Invariant: a unit in which the predicate is true or fails for a row is a candidate. Outcomes therefore do not
 * depend on whether a replica has the scan, and it is in no checkpoint.
 */
public final class Prescan {
    /** Sorting more candidates would delay a step. */
    private static final int MAX_SORTED_COUNT = 1 << 18;

    private static final int ROW_BIT_COUNT = Integer.SIZE - 1;

    final Expression predicate;
    private final BitSet columns;
    private final long firstUnit;

    /** Relative to {@link #firstUnit}. All units from {@link #cursor} on are candidates too. */
    private final BitSet candidates = new BitSet();

    long cursor;
    boolean isComplete;
    long useTimestamp;

    /** The timestamp from which on every selected row is still a candidate. */
    private long minReadTimestamp = Long.MAX_VALUE;

    private @Nullable SortedRows sortedRows;

    /** The candidates of a keyed table at {@code timestamp}, by position. */
    public record SortedRows(long timestamp, LongArrayList entries) {
        public int getCount() {
            return entries.size();
        }

        public int getRow(int index) {
            return (int) (entries.getLong(index) & Integer.MAX_VALUE);
        }

        public long getPosition(int index) {
            return entries.getLong(index) >> ROW_BIT_COUNT;
        }

        /** Returns the index of the first row at or after {@code position}. */
        public int findIndex(long position) {
            int index = Arrays.binarySearch(entries.elements(), 0, entries.size(), position << ROW_BIT_COUNT);
            return index < 0 ? ~index : index;
        }
    }

    Prescan(Expression predicate, long firstUnit) {
        this.predicate = predicate;
        this.columns = Expressions.getReferencedColumns(predicate);
        this.firstUnit = firstUnit;
        this.cursor = firstUnit;
    }

    /** Returns whether the candidates include the rows for which {@code other} is true or fails. */
    boolean coversPredicate(Expression other) {
        return isComplete
                && !other.equals(Expressions.TRUE)
                && Expressions.or(predicate, other).equals(Expressions.or(predicate));
    }

    void addCandidate(long unit) {
        candidates.set(Math.toIntExact(Math.max(0, unit - firstUnit)));
    }

    void recordUpdate(int row, int column) {
        if (columns.get(column)) {
            addCandidate(row);
        }
    }

    void recordDeletion(int row, long timestamp) {
        if (candidates.get(row) || row >= cursor) {
            minReadTimestamp = Math.max(minReadTimestamp, timestamp);
        }
    }

    void markComplete(long timestamp) {
        isComplete = true;
        minReadTimestamp = timestamp;
    }

    /** Returns the first candidate from {@code unit} on. */
    long findCandidate(long unit) {
        if (unit >= cursor) {
            return unit;
        }
        int index = candidates.nextSetBit(Math.toIntExact(Math.max(0, unit - firstUnit)));
        return index < 0 ? cursor : Math.min(cursor, firstUnit + index);
    }

    /** Like {@link RowTable#scanColumns}, for the candidates of a complete scan. */
    int scanColumns(RowTable table, int fromRow, int[] rows, int[] storedColumns, long[][] targets) {
        int count = 0;
        for (int row = candidates.nextSetBit(fromRow);
                row >= 0 && count < rows.length;
                row = candidates.nextSetBit(row + 1)) {
            if (table.contains(row)) {
                rows[count++] = row;
            }
        }
        for (int target = 0; target < targets.length; target++) {
            for (int index = 0; index < count; index++) {
                targets[target][index] = table.get(rows[index], storedColumns[target]);
            }
        }
        return count;
    }

    /** Returns at least the rows that the predicate selected at {@code readTimestamp}, or null if they are too many or one has been deleted. */
    public @Nullable SortedRows sortRows(RowTable table, long readTimestamp, long timestamp) {
        if (readTimestamp < minReadTimestamp) {
            return null;
        }
        if (sortedRows == null || sortedRows.timestamp < readTimestamp) {
            if (candidates.cardinality() > MAX_SORTED_COUNT) {
                minReadTimestamp = Long.MAX_VALUE;
                return null;
            }
            LongArrayList entries = new LongArrayList();
            long[] key = new long[table.getLayout().keyWidth()];
            candidates.stream().filter(table::contains).forEach(row -> {
                Arrays.setAll(key, column -> table.get(row, column));
                entries.add((table.getPosition(key) << ROW_BIT_COUNT) | row);
            });
            entries.unstableSort(null);
            sortedRows = new SortedRows(timestamp, entries);
        }
        return sortedRows;
    }
}
