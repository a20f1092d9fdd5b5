package dev.lockstep.dataflow.read;

import com.google.common.collect.Maps;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.table.AddedColumn;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.dataflow.table.KeyedTable;
import dev.lockstep.expression.Expressions;
import dev.lockstep.state.RowSnapshot;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Turns a keyed table's stored rows at a request's timestamp into table order, with the added columns that the request reads. */
final class KeyedRowReader implements UnaryOperator<Batch> {
    private final StateStore store;
    private final KeyedTable table;
    private final ReadRequest request;
    private final int keyWidth;

    /** The indexed undo logs of the added columns during a scan. A lookup has none, and searches the logs once. */
    private final Map<RowTable, RowSnapshot> snapshots = new HashMap<>();

    KeyedRowReader(StateStore store, KeyedTable table, ReadRequest request) {
        this.store = store;
        this.table = table;
        this.request = request;
        keyWidth = table.getDefinition().primaryKey().size();
    }

    /** Throws UNDEFINED_COLUMN if {@code request} reads a column that was added after its timestamp. */
    static void checkColumnsExist(BaseTable table, ReadRequest request) {
        listAddedColumns(table, request);
    }

    /** Returns the added columns that {@code request} reads, by index, or throws if one is newer than its timestamp. */
    private static Map<Integer, AddedColumn> listAddedColumns(BaseTable table, ReadRequest request) {
        BitSet columns = Expressions.getReferencedColumns(request.filter());
        request.columns().forEach(columns::set);
        columns.clear(0, table.getDefinition().getOriginalColumnCount());
        return columns.isEmpty()
                ? Map.of()
                : Maps.toMap(columns.stream().iterator(), column -> table.getAddedColumn(column, request.timestamp()));
    }

    /** Prepares a page of a scan, as {@link RowSnapshot#catchUp} does. */
    boolean catchUp(SnapshotCache cache) {
        for (AddedColumn column : listAddedColumns(table, request).values()) {
            RowTable cells = column.findCells(request.timestamp());
            if (cells != null) {
                snapshots.put(cells, cache.openSnapshot(cells, request.timestamp()));
            }
        }
        return snapshots.values().stream().allMatch(RowSnapshot::catchUp);
    }

    Map<RowTable, RowSnapshot> getSnapshots() {
        return snapshots;
    }

    @Override
    public Batch apply(Batch storedRows) {
        long[][] columns = Arrays.copyOf(
                storedRows.getColumns(), table.getDefinition().columns().size());
        for (int column = storedRows.getColumnCount(); column < columns.length; column++) {
            columns[column] = new long[storedRows.getWeights().length];
            Arrays.fill(columns[column], Words.NULL);
        }
        if (!storedRows.isEmpty()) {
            listAddedColumns(table, request).forEach((index, column) -> readColumn(column, storedRows, columns[index]));
        }
        Batch rows = new Batch(columns, storedRows.getWeights(), storedRows.getRowCount());
        if (request.keys() != null) {
            table.restoreExactSums(rows);
        }
        return table.toTableOrder(rows);
    }

    private void readColumn(AddedColumn column, Batch storedRows, long[] words) {
        int count = storedRows.getRowCount();
        RowTable cells = column.findCells(request.timestamp());
        if (cells == null || request.timestamp() == store.getTimestamp()) {
            column.readWords(storedRows.getColumns(), count, new int[count], words);
            return;
        }
        Arrays.fill(words, column.getInitialWord(request.timestamp()));
        List<long[]> keys = IntStream.range(0, count)
                .mapToObj(row -> copyKey(storedRows, row))
                .toList();
        Batch found = new Batch(keyWidth + 1);
        RowSnapshot snapshot = snapshots.get(cells);
        if (snapshot == null) {
            RowSnapshot.lookUp(store, cells, request.timestamp(), keys, found);
        } else {
            keys.forEach(key -> snapshot.readRange(cells.getPosition(key), 0, found));
        }
        Map<LongBuffer, Long> wordsByKey = new HashMap<>();
        for (int row = 0; row < found.getRowCount(); row++) {
            wordsByKey.put(LongBuffer.wrap(copyKey(found, row)), found.getWord(keyWidth, row));
        }
        for (int row = 0; row < count; row++) {
            words[row] = wordsByKey.getOrDefault(LongBuffer.wrap(keys.get(row)), words[row]);
        }
    }

    private long[] copyKey(Batch rows, int row) {
        return Arrays.copyOf(rows.copyRow(row), keyWidth);
    }
}
