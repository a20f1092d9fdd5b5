package dev.lockstep.dataflow.recursion;

import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.state.RowTable;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * The rows of UNION: each key once, in the first iteration that derives it. The derivations of later iterations are counted too. When a
 * row loses its first iteration, each of those is examined again in its turn, because it may have depended on the row itself.
 */
final class DistinctRows implements IterationRows {
    private final int keyCount;

    /** For each column of both tables, the column of a row: the key, the iteration and then the others. */
    private final int[] storedColumns;

    /** By all columns and grouped by the key, the number of derivations. */
    private final RowTable derivations;

    /** By key, the other columns of its first derivation. */
    private final RowTable firstRows;

    private final PendingChanges pendingChanges;
    private final ObjLongConsumer<long[]> listener;
    private final long[] storedWords;
    private final long[] keyWords;
    private final long[] readWords;

    DistinctRows(
            OperatorContext context,
            List<Integer> keyColumns,
            PendingChanges pendingChanges,
            ObjLongConsumer<long[]> listener) {
        this.pendingChanges = pendingChanges;
        this.listener = listener;
        StreamShape shape = context.getInputShape(1);
        int[] keys = keyColumns.stream().mapToInt(column -> column + 1).toArray();
        keyCount = keys.length;
        storedColumns = shape.extendToAllColumns(keys);
        derivations = context.openTable(
                "derivations", shape.createLayout(storedColumns, 1).withGroupWidth(keyCount));
        firstRows = context.openTable("rows", shape.createLayout(keys, storedColumns.length - keyCount));
        storedWords = new long[storedColumns.length];
        keyWords = new long[keyCount];
        readWords = new long[storedColumns.length];
    }

    @Override
    public void applyChange(long[] words, long weight) {
        for (int column = 0; column < storedWords.length; column++) {
            storedWords[column] = words[storedColumns[column]];
        }
        System.arraycopy(storedWords, 0, keyWords, 0, keyCount);
        boolean isDerived = CountedRows.addToValue(derivations, storedWords, weight) > 0;
        int row = firstRows.find(keyWords);
        if (isDerived && (row == RowTable.ABSENT || firstRows.get(row, keyCount) > words[0])) {
            replaceFirstRow(row);
            listener.accept(words, 1);
        } else if (!isDerived && row != RowTable.ABSENT && Arrays.equals(readRow(firstRows, row), words)) {
            firstRows.remove(row);
            listener.accept(words, -1);
            scheduleOtherDerivations();
        }
    }

    private void replaceFirstRow(int oldRow) {
        if (oldRow != RowTable.ABSENT) {
            listener.accept(readRow(firstRows, oldRow), -1);
        }
        int row = oldRow == RowTable.ABSENT ? firstRows.findOrInsert(keyWords) : oldRow;
        for (int column = keyCount; column < storedWords.length; column++) {
            firstRows.set(row, column, storedWords[column]);
        }
    }

    private void scheduleOtherDerivations() {
        for (int row = derivations.findGroup(keyWords); row != RowTable.ABSENT; row = derivations.getNextInGroup(row)) {
            pendingChanges.addRow(readRow(derivations, row), 0);
        }
    }

    @Override
    public void forEachRow(ObjLongConsumer<long[]> visitor) {
        for (int row = firstRows.getNextRow(0); row != RowTable.ABSENT; row = firstRows.getNextRow(row + 1)) {
            visitor.accept(readRow(firstRows, row), 1);
        }
    }

    /** Returns an array that is valid until the next call. */
    private long[] readRow(RowTable table, int row) {
        for (int column = 0; column < storedColumns.length; column++) {
            readWords[storedColumns[column]] = table.get(row, column);
        }
        return readWords;
    }
}
