package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Rows that wait for a timestamp, their crossing, stored without an index entry of their own. One step's rows whose crossings
 * are in one bucket are a single encoded value, under the first of those crossings. Nothing is consolidated: a row and its retraction both wait, and cancel when they
 * are taken. A restore into another shard count moves the rows to any shard.
 */
final class CrossingLog {
    /** Entries of single milliseconds would hold a row or two. With larger buckets, more rows are taken before they are due. */
    private static final long BUCKET_MILLIS = 32;

    /**
     * The key is the first crossing, the step's negated timestamp and the origin. Entries up to build 2bbc5462 have a positive timestamp,
     * and their rows have no column for the crossing, which is that of the key.
     */
    private static final int STEP_COLUMN = 1;

    private static final int ORIGIN_COLUMN = 2;

    private static final int ROWS_COLUMN = 3;

    private final ShardContext shard;
    private final ValuePool pool;
    private final RowTable table;
    private final BlockCodec codec;

    /** A number that hashes to this shard, which is where a partitioned table's rows must be. */
    private final long origin;

    /** Consecutive rows whose crossings are in one bucket. */
    private record Run(long bucket, int from, int count) {}

    CrossingLog(OperatorContext context) {
        shard = context.getShard();
        pool = shard.getPool();
        codec = shard.scratch().getBlockCodec();
        table = context.openTable(
                "log",
                TableLayout.of(ROWS_COLUMN, 1)
                        .withGroupWidth(1)
                        .withPartitioning(Partitioning.byColumns(ORIGIN_COLUMN)));
        origin = LongStream.iterate(0, number -> number + 1)
                .filter(number -> Hashing.getRangeIndex(Hashing.combine(Hashing.SEED, number), shard.shardCount())
                        == shard.shardIndex())
                .findFirst()
                .orElseThrow();
    }

    /** Returns the table, whose first column is the crossing. */
    RowTable getTable() {
        return table;
    }

    /** Stores all of a step's rows, whose last column is the crossing. It is called at most once per step. */
    void storeStep(Batch stepRows) {
        int crossingColumn = stepRows.getColumnCount() - 1;
        List<Run> runs = listRuns(stepRows.getColumn(crossingColumn), stepRows.getRowCount());
        Batch crossingRows = new Batch(stepRows.getColumnCount());
        Scratch scratch = shard.scratch();
        Batch entries = scratch.allocateBatch(ROWS_COLUMN + 1);
        int[] rowIds = scratch.allocateIndexes();
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            Batches.appendRange(stepRows, run.from(), run.count(), crossingRows);
            if (index + 1 == runs.size() || runs.get(index + 1).bucket() != run.bucket()) {
                long firstCrossing = Arrays.stream(
                                crossingRows.getColumn(crossingColumn), 0, crossingRows.getRowCount())
                        .min()
                        .orElseThrow();
                ByteWriter writer = scratch.getEmptyWriter();
                encodeRows(crossingRows, writer);
                crossingRows.clear();
                long handle = pool.intern(writer.getArray(), 0, writer.getSize());
                entries.appendRow(new long[] {firstCrossing, -shard.store().getTimestamp(), origin, handle}, 1);
            }
            if (index + 1 == runs.size() || entries.getRowCount() == Scratch.CHUNK_ROWS) {
                table.findOrInsertAll(entries.getColumns(), entries.getRowCount(), rowIds);
                for (int entry = 0; entry < entries.getRowCount(); entry++) {
                    table.set(rowIds[entry], ROWS_COLUMN, entries.getWord(ROWS_COLUMN, entry));
                }
                entries.clear();
            }
        }
    }

    /** Returns the runs in the order of their buckets. */
    private static List<Run> listRuns(long[] crossings, int rowCount) {
        List<Run> runs = new ArrayList<>();
        for (int from = 0, to = 0; from < rowCount; from = to) {
            while (to < rowCount && crossings[to] / BUCKET_MILLIS == crossings[from] / BUCKET_MILLIS) {
                to++;
            }
            runs.add(new Run(crossings[from] / BUCKET_MILLIS, from, to - from));
        }
        runs.sort(Comparator.comparingLong(Run::bucket));
        return runs;
    }

    /**
     * Moves the rows of the entries under {@code crossings[0..count)} to {@code rows}, with their cache misses overlapped. Each row's
     * last column is its own crossing, which may be later.
     *
     * @param crossings at most a chunk of distinct crossings; the array is overwritten
     * @param listener runs after each entry, and may empty {@code rows}
     */
    void takeRows(long[] crossings, int count, Batch rows, Runnable listener) {
        int[] rowIds = shard.scratch().allocateIndexes();
        long[] handles = shard.scratch().allocateColumn();
        for (int remainingCount = count; remainingCount > 0; ) {
            table.findGroups(new long[][] {crossings}, remainingCount, rowIds);
            int foundCount = 0;
            for (int index = 0; index < remainingCount; index++) {
                if (rowIds[index] != RowTable.ABSENT) {
                    crossings[foundCount] = crossings[index];
                    rowIds[foundCount] = rowIds[index];
                    handles[foundCount++] = table.get(rowIds[index], ROWS_COLUMN);
                }
            }
            pool.prefetchHandles(handles, 0, foundCount);
            for (int index = 0; index < foundCount; index++) {
                decodeEntry(rowIds[index], rows);
                listener.run();
            }
            table.removeAll(rowIds, foundCount);
            remainingCount = foundCount;
        }
    }

    private void encodeRows(Batch rows, ByteWriter writer) {
        writer.writeVarint(rows.getRowCount());
        for (long[] column : rows.getColumns()) {
            codec.encodeColumn(column, 0, rows.getRowCount(), pool, writer);
        }
        codec.encodeColumn(rows.getWeights(), 0, rows.getRowCount(), pool, writer);
    }

    private void decodeRows(ByteReader reader, Batch rows) {
        int offset = rows.getRowCount();
        int count = reader.readVarintAsInt();
        rows.ensureCapacity(offset + count);
        for (long[] column : rows.getColumns()) {
            codec.decodeColumn(reader, column, offset, count, pool);
        }
        codec.decodeColumn(reader, rows.getWeights(), offset, count, pool);
        rows.setRowCount(offset + count);
    }

    private void decodeEntry(int rowId, Batch rows) {
        ByteReader reader = new ByteReader(pool.getBytes(table.get(rowId, ROWS_COLUMN)));
        if (table.get(rowId, STEP_COLUMN) < 0) {
            decodeRows(reader, rows);
            return;
        }
        Batch values = new Batch(rows.getColumnCount() - 1);
        shard.scratch().getCodec().decodeBatch(reader, values, pool);
        for (int row = 0; row < values.getRowCount(); row++) {
            long[] words = Arrays.copyOf(values.copyRow(row), rows.getColumnCount());
            words[values.getColumnCount()] = table.get(rowId, 0);
            rows.appendRow(words, values.getWeight(row));
        }
    }
}
