package dev.lockstep.dataflow.table;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Words;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a column that ALTER TABLE has added. No row is rewritten for it. In a keyed table, the cells that differ
 * from the initial value are in a state table of their own, under the row's key. A keyless table pads its older chunks.
 */
public final class AddedColumn {
    private static final long DROPPED_WORD = Words.fromError(ErrorCode.UNDEFINED_COLUMN);

    private final StateStore store;
    private final long creationTimestamp;
    private final long initialWord;
    private final @Nullable RowTable cells;
    private long dropTimestamp = Long.MAX_VALUE;

    AddedColumn(StateStore store, CatalogTable table, int columnIndex) {
        this.store = store;
        creationTimestamp = store.getTimestamp();
        initialWord = Evaluator.evaluateConstant(table.getInitialValue(columnIndex), store.getPool());
        store.getPool().retain(initialWord);
        int keyWidth = table.definition().primaryKey().size();
        cells = keyWidth == 0
                ? null
                : store.openTable(
                        getStateName(table.id(), columnIndex),
                        TableLayout.of(keyWidth, 1).withVersioning(true));
    }

    /** Returns the name under which the state store and the checkpoints hold a column's cells. */
    public static String getStateName(int tableId, int columnIndex) {
        return "column/" + tableId + "/" + columnIndex;
    }

    /** Returns the timestamp at which this shard added or restored the column. */
    public long getCreationTimestamp() {
        return creationTimestamp;
    }

    /** Returns the word of the rows that have no stored cell at {@code timestamp}. */
    public long getInitialWord(long timestamp) {
        return timestamp < dropTimestamp ? initialWord : DROPPED_WORD;
    }

    /** Returns the keys and words of the stored cells, or null if the column is dropped at {@code timestamp}. */
    public @Nullable RowTable findCells(long timestamp) {
        if (timestamp >= dropTimestamp) {
            return null;
        }
        if (dropTimestamp < store.getDropHorizon()) {
            throw LockstepException.format(
                    ErrorCode.TIMESTAMP_COMPACTED, "a dropped column has no state for timestamp=%d", timestamp);
        }
        return cells;
    }

    /** Sets {@code words[0..count)} to the current cells of the keys in the leading arrays of {@code keyColumns}; {@code rowIds} is scratch space. */
    public void readWords(long[][] keyColumns, int count, int[] rowIds, long[] words) {
        Arrays.fill(words, 0, count, getInitialWord(store.getTimestamp()));
        RowTable table = findCells(store.getTimestamp());
        if (table != null && table.getRowCount() > 0) {
            table.findAndRead(
                    keyColumns, count, rowIds, new int[] {table.getLayout().keyWidth()}, new long[][] {words});
            for (int index = 0; index < count; index++) {
                words[index] = rowIds[index] == RowTable.ABSENT ? initialWord : words[index];
            }
        }
    }

    long getWord(long[] key) {
        RowTable table = findCells(store.getTimestamp());
        if (table == null) {
            return DROPPED_WORD;
        }
        int row = table.find(key);
        return row == RowTable.ABSENT ? initialWord : table.get(row, key.length);
    }

    void setWord(long[] key, long word) {
        RowTable table = findCells(store.getTimestamp());
        if (word == initialWord) {
            removeCell(key);
        } else if (table != null) {
            table.set(table.findOrInsert(key), key.length, word);
        }
    }

    void removeCell(long[] key) {
        RowTable table = findCells(store.getTimestamp());
        if (table != null) {
            int row = table.find(key);
            if (row != RowTable.ABSENT) {
                table.remove(row);
            }
        }
    }

    /** Frees the cells once no read of an earlier timestamp can need them. */
    void dropCells() {
        if (cells != null && dropTimestamp == Long.MAX_VALUE) {
            dropTimestamp = store.getTimestamp();
            store.dropTable(cells.getName());
        }
    }

    void releaseInitialWord() {
        store.getPool().release(initialWord);
    }
}
