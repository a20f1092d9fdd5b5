package dev.lockstep.dataflow.table;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeList;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Handles;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.index.ChunkKeys;
import dev.lockstep.dataflow.index.IndexConditions;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.CatalogIndex;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.chunk.Chunk;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.chunk.ChunkLookup;
import dev.lockstep.state.chunk.ChunkScan;
import dev.lockstep.state.chunk.KeyRanges;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A multiset table: encoded chunks of rows, kept on the shard that decoded them. A row's position is its chunk's sequence
 * number. Updates and deletes rewrite whole chunks. A chunk's sort key is its earliest value in any timestamp column,
 * which bounds its first expiry under any retention setting.
 */
public final class KeylessTable extends BaseTable {

    /** A chunk ends after the row with which its long values reach this size, because it is encoded on the heap. */
    private static final int MAX_CHUNK_VALUE_BYTES = 4 << 20;

    private final ChunkLog log;

    private final BlockCodec codec;

    private int[] timestampColumns = {};

    /** The words of the added columns, which are the last ones, in the chunks that lack them. */
    private long[] initialWords = {};

    private @Nullable TableDelta delta;
    private long deltaSequence;
    private List<CatalogIndex> indexes = List.of();

    /** By first sequence number, the ends of the offloaded runs that the expiry queue has as one entry, its complement. */
    private final Long2LongMap scheduledRunEnds = new Long2LongOpenHashMap(0);

    /** About the number of offloaded chunks that have their own entry in the expiry queue, because their run was due. */
    private long scheduledChunkCount;

    /** What a scan does to a row. */
    private enum Verdict {
        KEEP,
        UPDATE,
        DELETE
    }

    /** Decides on a row, which it modifies for an update. */
    private interface RowEditor {
        Verdict edit(long[] row);
    }

    /** @param codec is shared by the tables of a shard, because it keeps buffers */
    KeylessTable(StateStore store, TableDefinition definition, BlockCodec codec) {
        super(store, definition);
        this.codec = codec;
        log = store.openLog(getStateName(definition.id()));
        mapColumns(definition);
    }

    KeylessTable(StateStore store, CatalogTable table, BlockCodec codec) {
        this(store, table.definition(), codec);
        addInitialWords(table, table.getOriginalColumnCount());
    }

    @Override
    void alterColumns(TableDefinition previous, CatalogTable table) {
        mapColumns(table.definition());
        addInitialWords(table, previous.columns().size());
    }

    /** Must be called once a dropped table is no longer readable. */
    void releaseInitialWords() {
        Arrays.stream(initialWords).forEach(store.getPool()::release);
    }

    private void addInitialWords(CatalogTable table, int firstColumn) {
        long[] words = evaluateInitialValues(table, firstColumn);
        Arrays.stream(words).forEach(store.getPool()::retain);
        initialWords = Longs.concat(initialWords, words);
    }

    /** Returns the number of columns with which the table was created. */
    public int getOriginalColumnCount() {
        return getDefinition().columns().size() - initialWords.length;
    }

    /** Returns the word of a column in the chunks that lack it, or NULL if all have it. */
    private long getInitialWord(int column) {
        int index = column - getOriginalColumnCount();
        return index < 0 ? Words.NULL : initialWords[index];
    }

    /** Lowers a stored sort key to the initial value of {@code column}, which its chunks may lack. */
    private long includeInitialTime(long sortKey, int column) {
        return Words.isInline(getInitialWord(column)) ? Math.min(sortKey, getInitialWord(column)) : sortKey;
    }

    private void mapColumns(TableDefinition definition) {
        timestampColumns = IntStream.range(0, definition.columns().size())
                .filter(column ->
                        isTimestamp(definition.columns().get(column).type().kind()))
                .toArray();
        log.setEncoderFactory(() -> new ChunkCompressor(definition.columns().size(), timestampColumns));
    }

    @Override
    public long getRowCount() {
        return log.getRowCount();
    }

    @Override
    public long getSizeBytes() {
        return log.getSizeBytes();
    }

    /** Returns a position below which no readable timestamp has rows. */
    public long getFirstPosition() {
        return log.getFirstSequence();
    }

    @Override
    public long getPositionLimit() {
        return log.getSequenceLimit();
    }

    /** Returns a position from which on there were no rows at a readable timestamp. */
    public long getPositionLimitAt(long timestamp) {
        return log.getSequenceLimitAt(timestamp);
    }

    /** Returns the number of rows at {@code position}, which must be below {@link #getPositionLimit}. */
    public int getChunkRowCount(long position) {
        return log.getRowCount(position);
    }

    @Override
    public long getRangeEnd(long fromPosition, int rowCount) {
        long sequence = Math.max(fromPosition, log.getFirstSequence());
        for (long remaining = rowCount; remaining > 0 && sequence < log.getSequenceLimit(); sequence++) {
            log.readAhead(sequence, _ -> true);
            remaining -= log.getRowCount(sequence);
        }
        return sequence;
    }

    @Override
    public void scanRange(long fromPosition, long toPosition, Consumer<Batch> consumer) {
        Batch rows = new Batch(getDefinition().columns().size());
        long end = Math.min(toPosition, log.getSequenceLimit());
        for (long sequence = Math.max(fromPosition, log.getFirstSequence()); sequence < end; sequence++) {
            log.readAhead(sequence, _ -> true);
            rows.clear();
            readChunk(sequence, store.getTimestamp(), _ -> true, rows);
            if (!rows.isEmpty()) {
                consumer.accept(rows);
            }
        }
    }

    /** Returns the stored chunks, which the caller must not modify. */
    public ChunkLog getLog() {
        return log;
    }

    public List<CatalogIndex> getIndexes() {
        return indexes;
    }

    public void setIndexes(List<CatalogIndex> newIndexes) {
        if (!newIndexes.equals(indexes)) {
            indexes = newIndexes;
            log.getIndexes()
                    .setColumns(
                            Set.copyOf(Lists.transform(
                                    indexes, index -> index.getColumns().getFirst())),
                            this::readKeys);
        }
    }

    /** A checkpoint may call this during a step. */
    private long[] readKeys(Chunk chunk, int column) {
        ValuePool pool = new ValuePool();
        ChunkReader reader = new ChunkReader(chunk.bytes(), codec, pool);
        long[] words = new long[reader.getRowCount()];
        if (!IntStream.rangeClosed(0, column).allMatch(read -> reader.tryReadColumn(words, 0, read == column))) {
            Arrays.fill(words, pool.importWord(getInitialWord(column), store.getPool()));
        }
        LongUnaryOperator encoder =
                ChunkKeys.createEncoder(getDefinition().columns().get(column).type(), pool);
        Arrays.setAll(words, row -> encoder.applyAsLong(words[row]));
        return words;
    }

    /** Returns a scan of at least the chunks in which {@code predicate} is true or fails for a row, and blocks while an index is read. */
    private ChunkScan openScan(Expression predicate) {
        ValuePool pool = new ValuePool();
        Map<Integer, KeyRanges> keys = indexes.isEmpty()
                ? Map.of()
                : ChunkKeys.findKeys(
                        indexes, getDefinition().columns(), IndexConditions.forWrite(predicate, pool), pool);
        return keys.isEmpty() ? log : new ChunkLookup(log, store.getTimestamp(), keys).completeLookup();
    }

    /** Appends the rows that were at a position at a readable timestamp. Columns that are not needed may be NULL. */
    public void readChunk(long position, long timestamp, IntPredicate isColumnNeeded, Batch rows) {
        decodeChunk(log.read(position, timestamp), isColumnNeeded, rows, store.getPool());
    }

    /**
     * Passes each chunk in which {@code predicate} is true or fails for a row, and its position, to {@code visitor} until that returns
     * false. The values are in {@code scanPool}, which is swept after each chunk, so a scan needs no memory for the table's values.
     */
    public void scanChunks(ValuePool scanPool, Expression predicate, BiPredicate<Supplier<Batch>, Long> visitor) {
        Batch rows = new Batch(getDefinition().columns().size());
        BitSet predicateColumns = Expressions.getReferencedColumns(predicate);
        BoundsFilter filter = new BoundsFilter(predicate);
        ChunkScan scan = openScan(predicate);
        try (RowSelector selector = new RowSelector(predicate, 0, scanPool)) {
            boolean continues = true;
            Prescan prescan = prescans.findScan(predicate);
            LongUnaryOperator nextCandidate = prescan == null ? LongUnaryOperator.identity() : prescan::findCandidate;
            for (long sequence = scan.seekChunk(nextCandidate.applyAsLong(log.getFirstSequence()), filter),
                            limit = log.getSequenceLimit();
                    continues && sequence < limit;
                    sequence = scan.seekChunk(nextCandidate.applyAsLong(sequence + 1), filter)) {
                Chunk chunk = scan.read(sequence, store.getTimestamp());
                Supplier<Batch> decoder = () -> {
                    rows.clear();
                    decodeChunk(chunk, _ -> true, rows, scanPool);
                    return rows;
                };
                rows.clear();
                decodeChunk(chunk, predicateColumns::get, rows, scanPool);
                continues = rows.isEmpty() || !selector.selectRows(rows) || visitor.test(decoder, sequence);
                scanPool.sweep();
            }
        }
    }

    @Override
    boolean hasIndexFor(Expression predicate) {
        ChunkScan scan = openScan(predicate);
        return scan instanceof ChunkLookup;
    }

    @Override
    boolean advancePrescan(Prescan scan, IntPredicate continues) {
        ValuePool scanPool = new ValuePool();
        Batch rows = new Batch(getDefinition().columns().size());
        BitSet columns = Expressions.getReferencedColumns(scan.predicate);
        BoundsFilter filter = new BoundsFilter(scan.predicate);
        try (RowSelector selector = new RowSelector(scan.predicate, getRowCount(), scanPool)) {
            do {
                scan.cursor = Math.min(
                        log.getSequenceLimit(), log.seekChunk(Math.max(scan.cursor, log.getFirstSequence()), filter));
                if (scan.cursor == log.getSequenceLimit()) {
                    return true;
                }
                if (!log.prefetchChunk(scan.cursor, store.getTimestamp())) {
                    return false;
                }
                rows.clear();
                decodeChunk(log.read(scan.cursor, store.getTimestamp()), columns::get, rows, scanPool);
                if (!rows.isEmpty() && selector.selectRows(rows)) {
                    scan.addCandidate(scan.cursor);
                }
                scan.cursor++;
                scanPool.sweep();
            } while (continues.test(rows.getRowCount() + 1));
        }
        return false;
    }

    /** Appends the rows of one of the log's chunks. Columns that are not needed may be NULL. */
    public void decodeChunk(Chunk chunk, IntPredicate isColumnNeeded, Batch rows, ValuePool pool) {
        if (chunk.isEmpty()) {
            return;
        }
        ChunkReader reader = new ChunkReader(chunk.bytes(), codec, pool);
        int offset = rows.getRowCount();
        int end = offset + reader.getRowCount();
        rows.ensureCapacity(end);
        for (int column = 0; column < rows.getColumnCount(); column++) {
            if (!reader.tryReadColumn(rows.getColumn(column), offset, isColumnNeeded.test(column))) {
                Arrays.fill(
                        rows.getColumn(column), offset, end, pool.importWord(getInitialWord(column), store.getPool()));
            }
        }
        Arrays.fill(rows.getWeights(), offset, end, 1);
        rows.setRowCount(end);
    }

    @Override
    void applyChanges(TableChanges changes, ApplyContext context) {
        for (int from = 0; from < changes.getCount(); ) {
            ChangeList.Group group = changes.getGroup(from);
            if (group.shape().getKind() == ChangeKind.INSERT) {
                int to = changes.findRunEnd(from, changes.getCount());
                appendRows(group.words(), changes.getRow(from), to - from, context);
                from = to;
            } else {
                applyBroadcast(group, context);
                from++;
            }
        }
    }

    void appendRows(Batch source, int firstRow, int rowCount, ApplyContext context) {
        for (int offset = 0, count; offset < rowCount; offset += count) {
            count = countChunkRows(source, firstRow + offset, rowCount - offset);
            for (int column = 0; column < source.getColumnCount(); column++) {
                System.arraycopy(
                        source.getColumn(column),
                        firstRow + offset,
                        getDelta().getRows().getColumn(column),
                        0,
                        count);
            }
            Arrays.fill(getDelta().getRows().getWeights(), 0, count, 1);
            getDelta().getRows().setRowCount(count);
            Chunk chunk = encodeChunk(getDelta().getRows());
            deltaSequence = log.append(chunk);
            scheduleExpiry(chunk.sortKey(), deltaSequence);
            flushDelta(context);
        }
    }

    @Override
    void deleteExpiredRows(ExpiryQueue queue, int column, long cutoff, ApplyContext context) {
        while (queue.hasDueEntry(cutoff)) {
            long id = queue.removeFirst();
            if (id >= 0) {
                expireChunk(id, queue, column, cutoff, context);
                continue;
            }
            // A run is read in one pass, because the times of many runs may overlap.
            long endSequence = scheduledRunEnds.remove(~id);
            scheduledChunkCount += endSequence - ~id;
            log.readAhead(~id, bounds -> !bounds.hasColumn(column) || bounds.getMinimum(column) <= cutoff);
            for (long sequence = ~id; sequence < endSequence; sequence++) {
                long sortKey = includeInitialTime(log.getSortKey(sequence), column);
                if (sortKey <= cutoff) {
                    expireChunk(sequence, queue, column, cutoff, context);
                } else if (sortKey != Long.MAX_VALUE) {
                    queue.add(sortKey, sequence);
                }
            }
        }
    }

    private void expireChunk(long sequence, ExpiryQueue queue, int column, long cutoff, ApplyContext context) {
        Batch kept = editChunk(
                sequence, loadChunk(sequence), deleteIf(row -> getDueTime(row[column], cutoff) <= cutoff), context);
        if (!kept.isEmpty()) {
            long[] times = kept.getColumn(column);
            long dueTime = Long.MAX_VALUE;
            for (int row = 0; row < kept.getRowCount(); row++) {
                dueTime = Math.min(dueTime, getDueTime(times[row], cutoff));
            }
            queue.add(dueTime, sequence);
        } else if (scheduledChunkCount > 0) {
            scheduledChunkCount--;
        }
    }

    @Override
    void fillExpiryQueue(ExpiryQueue queue, int column) {
        scheduledRunEnds.clear();
        scheduledChunkCount = 0;
        log.visitContent(sequence -> queue.add(includeInitialTime(log.getSortKey(sequence), column), sequence), run -> {
            queue.add(
                    run.bounds().hasColumn(column)
                            ? run.bounds().getMinimum(column)
                            : includeInitialTime(run.minSortKey(), column),
                    ~run.fromSequence());
            scheduledRunEnds.put(run.fromSequence(), run.toSequence());
        });
    }

    @Override
    public List<TimeRange> listTimeRanges(int column) {
        TimeRange.Merger merger = new TimeRange.Merger(log.getContentCount());
        Batch rows = new Batch(getDefinition().columns().size());
        log.visitContent(
                sequence -> {
                    rows.clear();
                    readChunk(sequence, store.getTimestamp(), index -> index == column, rows);
                    LongSummaryStatistics times = Arrays.stream(rows.getColumn(column), 0, rows.getRowCount())
                            .filter(Words::isInline)
                            .summaryStatistics();
                    merger.addRange(new TimeRange(times.getMin(), times.getMax(), times.getCount()));
                },
                run -> merger.addRange(
                        run.bounds().hasColumn(column)
                                ? new TimeRange(
                                        run.bounds().getMinimum(column),
                                        run.bounds().getMaximum(column),
                                        run.rowCount())
                                : new TimeRange(run.minSortKey(), run.minSortKey(), run.rowCount())));
        return merger.getRanges();
    }

    @Override
    long countExpiryEntries() {
        return log.getContentCount() + scheduledChunkCount;
    }

    @Override
    void drop() {
        store.dropLog(log.getName());
    }

    /** Passes the row count and the first word of each chunk to {@code consumer}. The first column must hold no handles. */
    void forEachChunk(ObjLongConsumer<Integer> consumer) {
        for (long sequence = log.getFirstSequence(); sequence < log.getSequenceLimit(); sequence++) {
            if (hasRows(sequence)) {
                consumer.accept(log.getRowCount(sequence), readFirstWord(sequence));
            }
        }
    }

    /** Deletes the rows that satisfy {@code isDeleted}, in the chunks whose first word satisfies {@code isExamined}. */
    void deleteRows(LongPredicate isExamined, Predicate<long[]> isDeleted, ApplyContext context) {
        for (long sequence = log.getFirstSequence(); sequence < log.getSequenceLimit(); sequence++) {
            if (hasRows(sequence) && isExamined.test(readFirstWord(sequence))) {
                editChunk(sequence, loadChunk(sequence), deleteIf(isDeleted), context);
            }
        }
    }

    /** Deletes the chunks whose first word satisfies {@code isDeleted}, without a delta. */
    void deleteChunks(LongPredicate isDeleted) {
        for (long sequence = log.getFirstSequence(); sequence < log.getSequenceLimit(); sequence++) {
            if (hasRows(sequence) && isDeleted.test(readFirstWord(sequence))) {
                log.replace(sequence, Chunk.EMPTY);
            }
        }
    }

    /** Returns whether a chunk has rows, for a caller that goes on to the next one. */
    private boolean hasRows(long sequence) {
        log.readAhead(sequence, _ -> true);
        return log.getRowCount(sequence) > 0;
    }

    private long readFirstWord(long sequence) {
        ChunkReader reader =
                new ChunkReader(log.read(sequence, store.getTimestamp()).bytes(), codec, store.getPool());
        long[] words = new long[reader.getRowCount()];
        reader.tryReadColumn(words, 0, true);
        return words[0];
    }

    private void applyBroadcast(ChangeList.Group group, ApplyContext context) {
        RuleEvaluator rule = new RuleEvaluator(group.shape().getRule(), getDefinition(), store.getPool(), context);
        RowEditor editor = group.shape().getKind().isDelete()
                ? deleteIf(rule::matches)
                : row -> rule.assign(row) ? Verdict.UPDATE : Verdict.KEEP;
        scanChunks(new ValuePool(), rule.getPredicate(), (_, sequence) -> {
            editChunk(sequence, loadChunk(sequence), editor, context);
            return true;
        });
    }

    private Batch loadChunk(long sequence) {
        Batch loadedRows = new Batch(getDefinition().columns().size());
        readChunk(sequence, store.getTimestamp(), _ -> true, loadedRows);
        return loadedRows;
    }

    /** Rewrites a chunk if the editor changes any of its rows, and returns its new rows. Those that no longer fit are appended. */
    private Batch editChunk(long sequence, Batch oldRows, RowEditor editor, ApplyContext context) {
        Batch newRows = new Batch(oldRows.getColumnCount(), oldRows.getRowCount());
        Batch changes = new Batch(oldRows.getColumnCount());
        boolean hasUpdate = false;
        for (int index = 0; index < oldRows.getRowCount(); index++) {
            long[] row = oldRows.copyRow(index);
            Verdict verdict = editor.edit(row);
            if (verdict != Verdict.KEEP) {
                changes.appendRow(oldRows, index, -1);
            }
            if (verdict == Verdict.UPDATE) {
                changes.appendRow(row, 1);
                hasUpdate = true;
            }
            if (verdict != Verdict.DELETE) {
                newRows.appendRow(row, 1);
            }
        }
        if (changes.isEmpty()) {
            return newRows;
        }
        int keptCount = hasUpdate ? countChunkRows(newRows, 0, newRows.getRowCount()) : newRows.getRowCount();
        Batch movedRows = new Batch(oldRows.getColumnCount(), newRows.getRowCount() - keptCount);
        for (int index = keptCount; index < newRows.getRowCount(); index++) {
            changes.appendRow(newRows, index, -1);
            movedRows.appendRow(newRows, index, 1);
        }
        newRows.setRowCount(keptCount);
        Chunk chunk = encodeChunk(newRows);
        log.replace(sequence, chunk);
        if (hasUpdate) {
            log.getIndexes().invalidateChunk(sequence);
        }
        for (Prescan scan : prescans.scans) {
            scan.addCandidate(sequence);
        }
        scheduleExpiry(hasUpdate ? chunk.sortKey() : Words.NULL, sequence);
        emitChanges(sequence, changes, context);
        appendRows(movedRows, 0, movedRows.getRowCount(), context);
        return newRows;
    }

    /** Returns how many of {@code rowCount} rows from {@code firstRow} on fit one chunk. */
    private int countChunkRows(Batch rows, int firstRow, int rowCount) {
        int end = firstRow + Math.min(TableDelta.MAX_ROW_COUNT, rowCount);
        return Handles.findSizeLimit(rows.getColumns(), firstRow, end, MAX_CHUNK_VALUE_BYTES, store.getPool())
                - firstRow;
    }

    private void emitChanges(long sequence, Batch changes, ApplyContext context) {
        deltaSequence = sequence;
        for (int index = 0; index < changes.getRowCount(); index++) {
            getDelta().getRows().appendRow(changes, index, changes.getWeight(index));
            if (getDelta().getRows().getRowCount() == TableDelta.MAX_ROW_COUNT) {
                flushDelta(context);
            }
        }
        flushDelta(context);
    }

    private void flushDelta(ApplyContext context) {
        getDelta().markInsertOrDelete();
        getDelta().flush(context.consumer());
    }

    private Chunk encodeChunk(Batch rows) {
        if (rows.isEmpty()) {
            return Chunk.EMPTY;
        }
        long earliestTime = Long.MAX_VALUE;
        for (int column : timestampColumns) {
            earliestTime = Math.min(earliestTime, findEarliestTime(rows, column));
        }
        ByteWriter chunkWriter = new ByteWriter();
        codec.getFastCodec().encodeBatch(rows, store.getPool(), chunkWriter);
        return new Chunk(rows.getRowCount(), earliestTime, chunkWriter.toByteArray());
    }

    private static long findEarliestTime(Batch rows, int column) {
        long[] words = rows.getColumn(column);
        long earliestTime = Long.MAX_VALUE;
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (words[row] < earliestTime && Words.isInline(words[row])) {
                earliestTime = words[row];
            }
        }
        return earliestTime;
    }

    private static RowEditor deleteIf(Predicate<long[]> predicate) {
        return row -> predicate.test(row) ? Verdict.DELETE : Verdict.KEEP;
    }

    private static boolean isTimestamp(TypeKind kind) {
        return kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
    }

    @Override
    boolean hasBuffers() {
        return delta != null;
    }

    @Override
    void releaseBuffers() {
        delta = null;
    }

    private TableDelta getDelta() {
        if (delta == null) {
            delta = new TableDelta(
                    getDefinition().id(),
                    new Batch(getDefinition().columns().size(), TableDelta.MAX_ROW_COUNT),
                    _ -> deltaSequence);
        }
        return delta;
    }
}
