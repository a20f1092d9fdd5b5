package dev.lockstep.dataflow.table;

import com.google.common.primitives.Ints;
import dev.lockstep.change.ChangeList;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.index.IndexConditions;
import dev.lockstep.dataflow.index.RowIndexes;
import dev.lockstep.dataflow.read.ViewSource;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.value.FixedPoint;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table with a primary key, hashed on that key. A stored row has the key's columns first and then the others in table
 * order. Keys are stored {@linkplain KeyNormalizer normalized}.
 */
public final class KeyedTable extends BaseTable {

    private static final int SCANNED_ROWS_PER_CANDIDATE = 16;
    private static final int MIN_CANDIDATE_LIMIT = 64;
    private static final int MAX_CANDIDATE_LIMIT = 1 << 18;

    private final RowTable rows;

    private final KeyNormalizer keyNormalizer;
    private final OverflowSums overflowSums;

    /** Covers the deleted keys, for reads of earlier timestamps, and the stored ones once {@link #hasStoredPaddings}. */
    private final KeyPaddings paddings;

    private int[] tableColumnByStored = {};
    private int[] storedColumnByTable = {};
    private boolean hasStoredPaddings;
    private @Nullable ViewSource source;
    private @Nullable RowIndexes indexes;
    private @Nullable KeyedRowWriter writer;
    private @Nullable KeyedChangeApplier applier;

    KeyedTable(StateStore store, TableDefinition definition) {
        super(store, definition);
        int[] key = Ints.toArray(definition.primaryKey());
        int columnCount = definition.columns().size();
        mapColumns();
        TableLayout layout =
                TableLayout.of(key.length, columnCount - key.length).withVersioning(true);
        rows = store.openTable(getStateName(definition.id()), key.length > 1 ? layout.withGroupWidth(1) : layout);
        rows.allowPatches();
        keyNormalizer = new KeyNormalizer(definition);
        overflowSums = new OverflowSums(store, definition.id(), rows);
        paddings = new KeyPaddings(definition, store.getPool(), store::createWordArray);
    }

    private void mapColumns() {
        int[] key = Ints.toArray(getDefinition().primaryKey());
        int columnCount = getDefinition().columns().size();
        IntStream others = IntStream.range(0, columnCount).filter(column -> !Ints.contains(key, column));
        tableColumnByStored = Ints.concat(key, others.toArray());
        storedColumnByTable = new int[columnCount];
        Arrays.setAll(storedColumnByTable, column -> Ints.indexOf(tableColumnByStored, column));
    }

    @Override
    void alterColumns(TableDefinition previous, CatalogTable table) {
        source = null;
        if (table.columns().size() > previous.columns().size()) {
            rows.addColumns(evaluateInitialValues(table, previous.columns().size()));
            mapColumns();
        }
    }

    /** Gives its exact sum to each overflowed cell whose column has become wide enough. */
    void resolveOverflows(ApplyContext context) {
        overflowSums.forEachCell((row, column) -> {
            DataType type =
                    getDefinition().columns().get(getTableColumn(column)).type();
            long word = type.isFixedPoint()
                    ? FixedPoint.checkRange(overflowSums.findSum(row, column), type, getPool())
                    : OverflowSums.OVERFLOW;
            if (word != OverflowSums.OVERFLOW) {
                getWriter().beginUpdate(row);
                getWriter().setCell(row, column, word);
                getWriter().flush(context);
            }
        });
    }

    /** See {@link OverflowSums#findRows}. */
    public @Nullable IntSet findOverflowedRows(long timestamp, int maxCount) {
        return overflowSums.findRows(timestamp, maxCount);
    }

    /** Returns the stored rows, which the caller must not modify. */
    public RowTable getRows() {
        return rows;
    }

    /** Returns how to read the table under its current definition. */
    public ViewSource getSource() {
        if (source == null) {
            List<Expression> storedColumns = Arrays.stream(tableColumnByStored)
                    .<Expression>mapToObj(column -> new Expression.ColumnReference(
                            column, getDefinition().columns().get(column).type()))
                    .toList();
            source = new ViewSource(rows, storedColumns, this::toTableOrder);
        }
        return source;
    }

    public void setIndexes(RowIndexes newIndexes) {
        indexes = newIndexes;
    }

    /** Returns the ascending ids of at least the rows for which {@code predicate} is true or fails, or null unless an index makes that faster than a scan. */
    int @Nullable [] findCandidates(Expression predicate) {
        IntSet candidates = indexes == null
                ? null
                : indexes.findCandidates(
                        IndexConditions.forWrite(predicate, getPool()),
                        store.getTimestamp(),
                        Math.clamp(
                                rows.getRowCount() / SCANNED_ROWS_PER_CANDIDATE,
                                MIN_CANDIDATE_LIMIT,
                                MAX_CANDIDATE_LIMIT));
        return candidates == null
                ? null
                : candidates.intStream().filter(rows::contains).sorted().toArray();
    }

    /** Returns the column of {@link #getRows} that holds a column of the table. */
    public int getStoredColumn(int tableColumn) {
        return storedColumnByTable[tableColumn];
    }

    /** Returns stored rows with their columns in table order, without copying them. */
    public Batch toTableOrder(Batch storedRows) {
        long[][] columns = new long[storedColumnByTable.length][];
        Arrays.setAll(columns, column -> storedRows.getColumn(storedColumnByTable[column]));
        return new Batch(columns, storedRows.getWeights(), storedRows.getRowCount());
    }

    /** Returns at least the keys of any readable timestamp that are {@code trimmedKey} without their trailing spaces. The first call reads all keys. */
    public List<long[]> listPaddedKeys(long[] trimmedKey) {
        if (!hasStoredPaddings) {
            for (int row = rows.getNextRow(0); row != RowTable.ABSENT; row = rows.getNextRow(row + 1)) {
                addPadding(row);
            }
            hasStoredPaddings = true;
        }
        return paddings.listPaddedKeys(trimmedKey);
    }

    /** Replaces each overflow error of a fixed-point column in {@code storedRows} by the cell's current exact sum. */
    public void restoreExactSums(Batch storedRows) {
        int keyWidth = rows.getLayout().keyWidth();
        for (int column = keyWidth; column < storedRows.getColumnCount(); column++) {
            long[] words = storedRows.getColumn(column);
            boolean isFixedPoint =
                    getDefinition().columns().get(getTableColumn(column)).type().isFixedPoint();
            for (int index = 0; isFixedPoint && index < storedRows.getRowCount(); index++) {
                if (words[index] == OverflowSums.OVERFLOW) {
                    int row = rows.find(Arrays.copyOf(storedRows.copyRow(index), keyWidth));
                    words[index] = row == RowTable.ABSENT ? words[index] : overflowSums.findSum(row, column);
                }
            }
        }
    }

    @Override
    public long getRowCount() {
        return rows.getRowCount();
    }

    @Override
    public long getSizeBytes() {
        return rows.getSizeBytes();
    }

    @Override
    public long getPositionLimit() {
        return RowTable.POSITION_LIMIT;
    }

    @Override
    public long getRangeEnd(long fromPosition, int rowCount) {
        return rows.getRangeEnd(fromPosition, rowCount);
    }

    @Override
    public void scanRange(long fromPosition, long toPosition, Consumer<Batch> consumer) {
        IntArrayList found = new IntArrayList();
        rows.scanRange(fromPosition, Math.min(toPosition, RowTable.POSITION_LIMIT), found);
        Batch chunk = new Batch(storedColumnByTable.length, found.isEmpty() ? 0 : TableDelta.MAX_ROW_COUNT);
        for (int from = 0; from < found.size(); from += TableDelta.MAX_ROW_COUNT) {
            int count = Math.min(TableDelta.MAX_ROW_COUNT, found.size() - from);
            chunk.clear();
            rows.readRows(Arrays.copyOfRange(found.elements(), from, from + count), count, chunk);
            consumer.accept(toTableOrder(chunk));
        }
    }

    @Override
    boolean hasIndexFor(Expression predicate) {
        return findCandidates(predicate) != null;
    }

    @Override
    boolean advancePrescan(Prescan scan, IntPredicate continues) {
        PredicateScan.visitMatches(
                this,
                scan.predicate,
                new PredicateScan.RowSource() {
                    int count;

                    @Override
                    public int scanColumns(int fromRow, int[] rowIds, int[] columns, long[][] targets) {
                        scan.cursor = Math.max(scan.cursor, fromRow);
                        if (count > 0 && !continues.test(count)) {
                            return 0;
                        }
                        count = rows.scanColumns((int) scan.cursor, rowIds, columns, targets);
                        scan.cursor = count == 0 ? Long.MAX_VALUE : scan.cursor;
                        return count;
                    }
                },
                row -> {
                    scan.addCandidate(row);
                    return true;
                });
        return scan.cursor == Long.MAX_VALUE;
    }

    /** Must follow the insertion of {@code row}. */
    void recordInsertion(int row) {
        for (Prescan scan : prescans.scans) {
            scan.addCandidate(row);
        }
        if (hasStoredPaddings) {
            addPadding(row);
        }
    }

    /** Must precede the removal of {@code row}. */
    void recordDeletion(int row) {
        for (Prescan scan : prescans.scans) {
            scan.recordDeletion(row, store.getTimestamp());
        }
        if (!hasStoredPaddings && paddings.hasVarcharColumn()) {
            addPadding(row);
        }
    }

    /** Must be called once a dropped table is no longer readable. */
    void freePaddings() {
        paddings.freeMemory();
    }

    OverflowSums getOverflowSums() {
        return overflowSums;
    }

    ValuePool getPool() {
        return store.getPool();
    }

    int getTableColumn(int storedColumn) {
        return tableColumnByStored[storedColumn];
    }

    /** Returns the key columns of a group of changes that name a key, after normalizing them in place. */
    long[][] prepareKeyColumns(ChangeList.Group group, ValuePool groupPool) {
        boolean isInsert = group.shape().getKind().isInsert();
        long[][] keyColumns = new long[rows.getLayout().keyWidth()][];
        Arrays.setAll(keyColumns, index -> group.words().getColumn(isInsert ? tableColumnByStored[index] : index));
        keyNormalizer.normalizeKeys(keyColumns, group.words().getRowCount(), groupPool);
        return keyColumns;
    }

    @Override
    void applyChanges(TableChanges changes, ApplyContext context) {
        getApplier().applyChanges(changes, context);
    }

    @Override
    void deleteExpiredRows(ExpiryQueue queue, int column, long cutoff, ApplyContext context) {
        while (queue.hasDueEntry(cutoff)) {
            int row = (int) queue.removeFirst();
            long time = rows.contains(row) ? rows.get(row, storedColumnByTable[column]) : Words.NULL;
            long dueTime = getDueTime(time, cutoff);
            if (dueTime <= cutoff) {
                getWriter().deleteRow(row);
                getWriter().flushIfFull(context);
            } else if (time <= cutoff && Words.isInline(time)) {
                queue.add(dueTime, row);
            }
        }
        if (writer != null) {
            writer.flush(context);
        }
    }

    @Override
    void fillExpiryQueue(ExpiryQueue queue, int column) {
        for (int row = rows.getNextRow(0); row != RowTable.ABSENT; row = rows.getNextRow(row + 1)) {
            queue.add(rows.get(row, storedColumnByTable[column]), row);
        }
    }

    @Override
    public List<TimeRange> listTimeRanges(int column) {
        int stride = 1 + rows.getRowCount() / TimeRange.MAX_COUNT;
        LongArrayList sample = new LongArrayList();
        for (int row = rows.getNextRow(0), index = 0; row != RowTable.ABSENT; row = rows.getNextRow(row + 1), index++) {
            if (index % stride == 0) {
                sample.add(rows.get(row, storedColumnByTable[column]));
            }
        }
        long[] times = sample.longStream().filter(Words::isInline).sorted().toArray();
        return IntStream.range(0, times.length)
                .mapToObj(index -> new TimeRange(times[Math.max(0, index - 1)], times[index], stride))
                .toList();
    }

    @Override
    void drop() {
        store.dropTable(rows.getName());
        overflowSums.dropState();
    }

    @Override
    boolean hasBuffers() {
        return writer != null;
    }

    @Override
    void forgetChanges() {
        if (applier != null) {
            applier.forgetChanges();
        }
    }

    @Override
    void releaseBuffers() {
        writer = null;
        applier = null;
    }

    private void addPadding(int row) {
        paddings.addKey(column -> rows.get(row, column));
    }

    private KeyedRowWriter getWriter() {
        if (writer == null) {
            writer = new KeyedRowWriter(this);
        }
        return writer;
    }

    private KeyedChangeApplier getApplier() {
        if (applier == null) {
            applier = new KeyedChangeApplier(this, getWriter());
        }
        return applier;
    }
}
