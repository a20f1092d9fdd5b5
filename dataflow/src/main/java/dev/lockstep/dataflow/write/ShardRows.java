package dev.lockstep.dataflow.write;

import com.google.common.collect.Lists;
import dev.lockstep.change.RowRule;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.dataflow.table.KeyedTable;
import dev.lockstep.dataflow.table.KeylessTable;
import dev.lockstep.dataflow.table.PredicateScan;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.state.RowTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** A shard's rows of one table at the end of the previous timestamp, with their handles in {@code pool}. */
record ShardRows(BaseTable table, ValuePool pool) implements StoredRows {
    private static final int BATCH_ROW_COUNT = TableDelta.MAX_ROW_COUNT / 2;

    /** Beyond this many matches, their evaluation outweighs the scan. */
    private static final int MAX_SORTED_MATCH_COUNT = 1 << 20;

    @Override
    public void lookUpRows(Batch keys, ValuePool keyPool, RowConsumer consumer) {
        KeyedTable keyedTable = (KeyedTable) table;
        long[][] keyColumns = new long[keys.getColumnCount()][keys.getRowCount()];
        for (int column = 0; column < keyColumns.length; column++) {
            long[] words = keys.getColumn(column);
            Arrays.setAll(keyColumns[column], row -> pool.importWord(words[row], keyPool));
        }
        int[] rowIds = new int[keys.getRowCount()];
        keyedTable.getRows().findAll(keyColumns, rowIds.length, rowIds);
        int foundCount = 0;
        for (int rowId : rowIds) {
            if (rowId != RowTable.ABSENT) {
                rowIds[foundCount++] = rowId;
            }
        }
        Batch rows = new Batch(table.getDefinition().columns().size());
        keyedTable.getRows().readRows(rowIds, foundCount, rows);
        keyedTable.restoreExactSums(rows);
        consumer.acceptRows(keyedTable.toTableOrder(rows), pool);
    }

    @Override
    public void lookUpTrimmedKeys(Batch keys, ValuePool keyPool, RowConsumer consumer) {
        Batch paddedKeys = new Batch(keys.getColumnCount());
        for (int row = 0; row < keys.getRowCount(); row++) {
            long[] key = Arrays.stream(keys.copyRow(row))
                    .map(word -> pool.importWord(word, keyPool))
                    .toArray();
            ((KeyedTable) table).listPaddedKeys(key).forEach(paddedKey -> paddedKeys.appendRow(paddedKey, 1));
        }
        lookUpRows(paddedKeys, pool, consumer);
    }

    @Override
    public void scanRows(List<RowRule> rules, int firstRuleIndex, boolean isMetered, RowConsumer consumer) {
        Expression predicate =
                isMetered ? Expressions.TRUE : Expressions.or(Lists.transform(rules, RowRule::predicate));
        if (table instanceof KeyedTable keyedTable
                && !predicate.equals(Expressions.TRUE)
                && tryScanMatches(keyedTable, predicate, consumer)) {
            return;
        }
        if (table instanceof KeylessTable keylessTable) {
            ValuePool scanPool = new ValuePool();
            keylessTable.scanChunks(scanPool, predicate, (chunk, _) -> consumer.acceptRows(chunk.get(), scanPool));
            return;
        }
        Batch rows = new Batch(table.getDefinition().columns().size());
        boolean continues = true;
        for (long position = 0, end; continues && position < table.getPositionLimit(); position = end) {
            end = table.getRangeEnd(position, BATCH_ROW_COUNT);
            rows.clear();
            table.scanRange(position, end, rows::appendAll);
            continues = consumer.acceptRows(rows, pool);
        }
    }

    /**
     * Passes on only the rows that {@code predicate} selects, but in the batches of a whole scan: a vote that exceeds a limit
     * depends on them, so replicas and replays must agree. Returns false, having passed on nothing, if there are too many.
     */
    private boolean tryScanMatches(KeyedTable keyedTable, Expression predicate, RowConsumer consumer) {
        RowTable stored = keyedTable.getRows();
        long[] key = new long[stored.getLayout().keyWidth()];
        long batchPositionCount = table.getRangeEnd(0, BATCH_ROW_COUNT);
        LongArrayList matches = new LongArrayList();
        if (!PredicateScan.visitMatches(keyedTable, predicate, row -> {
            Arrays.setAll(key, column -> stored.get(row, column));
            matches.add(((stored.getPosition(key) / batchPositionCount) << Integer.SIZE) | row);
            return matches.size() <= MAX_SORTED_MATCH_COUNT;
        })) {
            return false;
        }
        matches.unstableSort(null);
        Batch rows = new Batch(table.getDefinition().columns().size());
        IntArrayList rowIds = new IntArrayList();
        boolean continues = true;
        for (int index = 0; continues && index < matches.size(); ) {
            long batchIndex = matches.getLong(index) >> Integer.SIZE;
            rowIds.clear();
            while (index < matches.size() && (matches.getLong(index) >> Integer.SIZE) == batchIndex) {
                rowIds.add((int) matches.getLong(index++));
            }
            rows.clear();
            stored.readRows(rowIds.elements(), rowIds.size(), rows);
            continues = consumer.acceptRows(keyedTable.toTableOrder(rows), pool);
        }
        return true;
    }

    @Override
    public List<Expression> listInitialValues() {
        return table.getInitialValues();
    }

    @Override
    public long estimateScanSize() {
        // The scan of a keyless table may skip nearly all rows.
        return table instanceof KeylessTable ? 0 : table.getRowCount();
    }
}
