package dev.lockstep.dataflow.order;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.CountingSort;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RepeatedKeys;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.state.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * An operator whose output is a function of each partition's rows. The state is the whole input. At each timestamp the
 * subclass summarizes every changed partition as it was, the consolidated delta is stored, and the subclass updates the
 * summary and outputs the difference. Summaries of large partitions stay on the heap; they are only a cache.
 *
 * @param <S> the summary of one partition
 */
abstract class PartitionOperator<S> extends StreamOperator {
    /** The most rows, duplicates included, of a partition that is sorted as a whole. */
    static final int MAX_EXPANDED_ROWS = 20_000_000;

    /** A smaller partition is summarized again at each change, so that many small ones cost no heap. */
    private static final int MIN_CACHED_ROWS = 12;

    /** Partitions are updated in blocks of about this many changes, so that their stored rows stay cached. */
    private static final int BLOCK_ROWS = 512;

    /** So few changed partitions are one block, whose changes are stored without sorting them. */
    private static final int MAX_SINGLE_BLOCK_PARTITIONS = 256;

    /** The summary of a partition of up to this size is cached only while the heap has room. */
    private static final int MAX_OPTIONAL_ROWS = 256;

    private static final long SUMMARY_OVERHEAD_BYTES = 256;
    private static final long ROW_OVERHEAD_BYTES = 24;

    private final int[] partitionColumns;
    private final Arrangement state;
    private final RowAccumulator input;

    private final RowAccumulator output;
    private final Map<Partition.Key, S> cache = new HashMap<>();
    private final HeapLedger.Charge cacheCharge = scratch.getHeap().openCharge(cache::clear);
    private final HeapLedger.Charge deltaCharge = scratch.getHeap().openCharge(this::discardDelta);
    private Batch delta;
    private Batch outputChunk = new Batch(0);

    PartitionOperator(OperatorContext context, StreamShape shape, int[] partitionColumns) {
        super(context);
        this.partitionColumns = partitionColumns;
        int width = shape.valueCount();
        state = new Arrangement(context, "rows", shape, partitionColumns, false);
        delta = new Batch(width);
        input = context.createAccumulator(shape);

        output = context.createAccumulator(context.getNode().valueTypes().size(), 0);
    }

    /** Returns the summary of a partition's stored rows, before its changes are stored. */
    abstract S createSummary(Partition partition);

    /** Called for each changed partition before its changes are stored. */
    void prepareSummary(Partition partition, S summary) {}

    /** Applies a partition's changes, which are now stored, to its summary, and calls {@link #addOutput}. */
    abstract void updateSummary(Partition partition, S summary);

    /** Returns a range that excludes only rows which change neither {@code summary} nor the output. */
    WordRange getRelevantRange(S summary) {
        return WordRange.ALL;
    }

    /** Returns about the heap that the summary of a partition with {@code rowCount} rows takes. */
    long estimateSummaryBytes(long rowCount) {
        return SUMMARY_OVERHEAD_BYTES + rowCount * getRowBytes();
    }

    /** Returns the heap of a summary that its partition's size does not determine. */
    long estimateExtraBytes(Partition partition, S summary) {
        return 0;
    }

    private long estimateTotalBytes(Partition partition, S summary) {
        return estimateSummaryBytes(partition.getSize()) + estimateExtraBytes(partition, summary);
    }

    private long getRowBytes() {
        return ROW_OVERHEAD_BYTES + (long) delta.getColumnCount() * Long.BYTES;
    }

    final void addInput(Batch rows) {
        input.addRows(rows);
    }

    final void addInput(UpdateBatch updates) {
        input.addUpdates(updates);
    }

    /** Adds a row to the timestamp's output, which is consolidated before it is emitted. */
    final void addOutput(long[] words, long weight) {
        outputChunk.appendRow(words, weight);
        if (outputChunk.getRowCount() == Scratch.CHUNK_ROWS) {
            scratch.chargeRows(Scratch.CHUNK_ROWS);
            output.addRows(outputChunk);
            outputChunk.clear();
        }
    }

    /** Emits a chunk of the consolidated output. */
    void emitOutput(Batch rows) {
        emit(rows);
    }

    /** Summarizes all stored partitions, of which there should be few. */
    final void forEachSummary(Consumer<S> visitor) {
        RowTable table = state.getTable();
        Set<Partition.Key> keys = new HashSet<>();
        for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
            keys.add(readKey(table, row));
        }
        keys.forEach(key -> visitPartition(key, (_, summary) -> visitor.accept(summary)));
    }

    /** Returns the leading columns of a row as the key of a partition. */
    final Partition.Key readKey(RowTable table, int row) {
        long[] key = new long[partitionColumns.length];
        Arrays.setAll(key, column -> table.get(row, column));
        return new Partition.Key(key);
    }

    /** Passes a partition without changes, and its summary, to {@code visitor}. */
    final void visitPartition(Partition.Key key, BiConsumer<Partition, S> visitor) {
        Partition partition = new Partition(state, cacheCharge, key, delta, new int[0], 0, 0);
        partition.setFirstRow(state.getTable().findGroup(key.words()));
        S summary = takeSummary(partition);
        cacheSummary(partition, summary, estimateTotalBytes(partition, summary));
        visitor.accept(partition, summary);
    }

    /** Runs {@code producer}, which calls {@link #addOutput}, and emits its consolidated output. */
    final void collectOutput(Runnable producer) {
        outputChunk = scratch.allocateBatch(context.getNode().valueTypes().size());
        producer.run();
        output.addRows(outputChunk);
        output.drain(this::emitOutput);
    }

    private S takeSummary(Partition partition) {
        S cached = partition.getSize() < MIN_CACHED_ROWS ? null : cache.remove(partition.getKey());
        if (cached != null) {
            return cached;
        }
        cacheCharge.addBytes(estimateSummaryBytes(partition.getSize()));
        S summary = createSummary(partition);
        cacheCharge.addBytes(estimateExtraBytes(partition, summary));
        return summary;
    }

    /** Caches or drops the result of {@link #takeSummary}, for which {@code chargedBytes} are charged. */
    private void cacheSummary(Partition partition, S summary, long chargedBytes) {
        long sizeBytes = estimateTotalBytes(partition, summary);
        boolean isCached = partition.getSize() >= MIN_CACHED_ROWS
                && (partition.getSize() > MAX_OPTIONAL_ROWS || cacheCharge.hasCacheRoom(sizeBytes));
        if (isCached) {
            cache.put(partition.getKey(), summary);
        }
        cacheCharge.addBytes((isCached ? sizeBytes : 0) - chargedBytes);
    }

    private void discardDelta() {
        delta = new Batch(delta.getColumnCount());
    }

    @Override
    protected void flush() {
        if (input.isEmpty()) {
            return;
        }
        input.drain(this::storeIrrelevantUpdates, this::appendToDelta);
        if (!delta.isEmpty()) {
            collectOutput(this::updateAllPartitions);
            discardDelta();
            deltaCharge.releaseAll();
        }
    }

    private void appendToDelta(Batch rows) {
        // A row is in the growing delta, and then also in a summary.
        deltaCharge.addBytes(2 * getRowBytes() * rows.getRowCount());
        delta.appendAll(rows);
    }

    /** Stores the updates that their partition's cached summary excludes, and appends the others to the delta. */
    private void storeIrrelevantUpdates(UpdateBatch chunk) {
        Consumer<UpdateBatch> appender = relevant -> relevant.forEachChunk(scratch, this::appendToDelta);
        if (cache.isEmpty()) {
            appender.accept(chunk);
            return;
        }
        UpdateBatch updates = chunk.removeKeyChanges(partitionColumns, scratch, appender);
        state.addUpdates(updates.removeUpdates(markRelevantUpdates(updates), scratch, appender));
    }

    /** Returns a scratch column that is 0 for the updates whose two rows are outside the {@link #getRelevantRange}. */
    private long[] markRelevantUpdates(UpdateBatch updates) {
        Batch keys = Batches.projectColumns(updates.getNewRows(), partitionColumns);
        WordRange[] ranges = new WordRange[updates.count()];
        long[] marks = scratch.allocateColumn();
        try (RepeatedKeys partitions = new RepeatedKeys(keys.getColumns(), updates.count(), scratch)) {
            int[] firstUpdates = partitions.listFirstRows();
            for (int index = 0; index < partitions.getKeyCount(); index++) {
                S summary = cache.get(new Partition.Key(keys.copyRow(firstUpdates[index])));
                ranges[firstUpdates[index]] = summary == null ? WordRange.ALL : getRelevantRange(summary);
            }
            for (int update = 0; update < updates.count(); update++) {
                WordRange range = ranges[partitions.getFirstRows()[update]];
                marks[update] =
                        range.excludes(updates.oldColumns(), update) && range.excludes(updates.newColumns(), update)
                                ? 0
                                : 1;
            }
        }
        return marks;
    }

    private void updateAllPartitions() {
        int[] rows = new int[delta.getRowCount()];
        int[] ends = sortByPartition(rows);
        for (int from = 0, to = 0; from < ends.length; from = to) {
            int firstIndex = from == 0 ? 0 : ends[from - 1];
            while (to < ends.length
                    && (to == from
                            || ends.length <= MAX_SINGLE_BLOCK_PARTITIONS
                            || ends[to] - firstIndex <= BLOCK_ROWS)) {
                to++;
            }
            long mark = scratch.getMark();
            updatePartitions(rows, firstIndex, Arrays.copyOfRange(ends, from, to));
            scratch.release(mark);
        }
    }

    /** Fills {@code rows} with the delta's row indexes, ordered by partition, and returns where each partition ends. */
    private int[] sortByPartition(int[] rows) {
        try (RepeatedKeys keys =
                new RepeatedKeys(Batches.projectColumns(delta.getColumns(), partitionColumns), rows.length, scratch)) {
            int[] ends = new int[keys.getKeyCount()];
            CountingSort.sortIndexes(keys.numberKeys(), rows.length, ends, rows);
            return ends;
        }
    }

    /** Updates consecutive partitions, whose changes are the delta's rows from {@code rows[firstIndex]} on. */
    private void updatePartitions(int[] rows, int firstIndex, int[] ends) {
        scratch.chargeRows(ends[ends.length - 1] - firstIndex);
        Batch deltaKeys = Batches.projectColumns(delta, partitionColumns);
        Batch keys = scratch.allocateBatch(partitionColumns.length);
        List<Partition> partitions = new ArrayList<>(ends.length);
        for (int index = 0, from = firstIndex; index < ends.length; from = ends[index++]) {
            keys.appendRow(deltaKeys, rows[from], 1);
            partitions.add(new Partition(
                    state, cacheCharge, new Partition.Key(keys.copyRow(index)), delta, rows, from, ends[index]));
        }
        state.prefetchRows(locatePartitions(keys, partitions), ends.length, MIN_CACHED_ROWS);
        List<S> summaries = new ArrayList<>(ends.length);
        long[] chargedBytes = scratch.allocateColumn();
        for (Partition partition : partitions) {
            S summary = takeSummary(partition);
            chargedBytes[summaries.size()] = estimateTotalBytes(partition, summary);
            summaries.add(summary);
            prepareSummary(partition, summary);
        }
        storeChanges(rows, firstIndex, ends[ends.length - 1]);
        locatePartitions(keys, partitions);
        for (int index = 0; index < ends.length; index++) {
            Partition partition = partitions.get(index);
            updateSummary(partition, summaries.get(index));
            cacheSummary(partition, summaries.get(index), chargedBytes[index]);
        }
    }

    /** Finds each partition's first stored row, and returns their ids. */
    private int[] locatePartitions(Batch keys, List<Partition> partitions) {
        int[] firstRows = scratch.allocateIndexes();
        state.getTable().findGroups(keys.getColumns(), keys.getRowCount(), firstRows);
        for (int index = 0; index < partitions.size(); index++) {
            partitions.get(index).setFirstRow(firstRows[index]);
        }
        return firstRows;
    }

    private void storeChanges(int[] rows, int from, int to) {
        if (to - from == delta.getRowCount()) {
            scratch.forEachChunk(delta, chunk -> {
                scratch.chargeRows(chunk.getRowCount());
                state.addRows(chunk);
            });
            return;
        }
        long mark = scratch.getMark();
        for (int start = from; start < to; start += Scratch.CHUNK_ROWS) {
            state.addRows(scratch.gatherRows(delta, rows, start, Math.min(Scratch.CHUNK_ROWS, to - start)));
            scratch.release(mark);
        }
    }
}
