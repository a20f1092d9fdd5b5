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
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Rows that wait for a timestamp, their crossing, stored without an index entry of their own. One step's rows with one
 * crossing are a single encoded value. Nothing is consolidated: a row and its retraction both wait, and cancel when they
 * are taken. A restore into another shard count moves the rows to any shard.
 */
final class CrossingLog {
    /** The key is the crossing, the step's timestamp and the origin. */
    private static final int ORIGIN_COLUMN = 2;

    private static final int ROWS_COLUMN = 3;

    private final ShardContext shard;
    private final ValuePool pool;
    private final RowTable table;

    /** A number that hashes to this shard, which is where a partitioned table's rows must be. */
    private final long origin;

    /** Consecutive rows with one crossing. */
    private record Run(long crossing, int from, int count) {}

    CrossingLog(OperatorContext context) {
        shard = context.getShard();
        pool = shard.getPool();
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
    void storeStep(Batch rowsWithCrossings) {
        int valueCount = rowsWithCrossings.getColumnCount() - 1;
        Batch stepRows = Batches.projectColumns(rowsWithCrossings, Batches.listRange(0, valueCount));
        List<Run> runs = listRuns(rowsWithCrossings.getColumn(valueCount), stepRows.getRowCount());
        Batch crossingRows = new Batch(valueCount);
        Scratch scratch = shard.scratch();
        Batch entries = scratch.allocateBatch(ROWS_COLUMN + 1);
        int[] rowIds = scratch.allocateIndexes();
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            Batches.appendRange(stepRows, run.from(), run.count(), crossingRows);
            if (index + 1 == runs.size() || runs.get(index + 1).crossing() != run.crossing()) {
                ByteWriter writer = scratch.getEmptyWriter();
                scratch.getCodec().encodeBatch(crossingRows, pool, writer);
                crossingRows.clear();
                long handle = pool.intern(writer.getArray(), 0, writer.getSize());
                entries.appendRow(new long[] {run.crossing(), shard.store().getTimestamp(), origin, handle}, 1);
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

    /** Returns the runs in the order of their crossings. */
    private static List<Run> listRuns(long[] crossings, int rowCount) {
        List<Run> runs = new ArrayList<>();
        for (int from = 0, to = 0; from < rowCount; from = to) {
            while (to < rowCount && crossings[to] == crossings[from]) {
                to++;
            }
            runs.add(new Run(crossings[from], from, to - from));
        }
        runs.sort(Comparator.comparingLong(Run::crossing));
        return runs;
    }

    /**
     * Moves the rows of {@code crossings[0..count)} to {@code rows}, with the cache misses of their entries overlapped.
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
                shard.scratch().getCodec().decodeBatch(new ByteReader(pool.getBytes(handles[index])), rows, pool);
                listener.run();
            }
            table.removeAll(rowIds, foundCount);
            remainingCount = foundCount;
        }
    }
}
