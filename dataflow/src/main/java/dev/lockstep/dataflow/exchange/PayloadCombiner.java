package dev.lockstep.dataflow.exchange;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.ChunkBuffer;
import dev.lockstep.dataflow.runtime.CountingSort;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.Scratch;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges the payloads of one stage at a relay, and divides them among its routes. Rows of one exchange with equal values and
 * one destination add up, so the partial aggregates of many shards shrink to one row per group. It needs no plan. One thread
 * owns an instance.
 */
public final class PayloadCombiner {
    /** Summing costs several times as much as forwarding, so it must remove a part of the rows. */
    private static final double MAX_REMAINING_FRACTION = 0.75;

    /** After this many calls, summing is tried again on every channel. */
    private static final int RETRY_CALL_COUNT = 256;

    private final ValuePool pool = new ValuePool();
    private final Scratch scratch = new Scratch();
    private final ColumnCodec codec = new ColumnCodec();
    private final Map<Integer, List<PackedRun>> runsByChannel = new TreeMap<>();
    private final PayloadReader reader =
            new PayloadReader(PayloadReader.ALL_DESTINATIONS, pool, this::forwardSection, this::collectRun);
    private final Outbox outbox;
    private final int[] ends;
    private final IntSet incompressibleChannels = new IntOpenHashSet();
    private int callCount;

    public PayloadCombiner(int shardCount) {
        outbox = new Outbox(shardCount, pool);
        ends = new int[shardCount];
    }

    /** Returns payloads by route, with null for none, that have the same effect on each shard as all of {@code payloads}. */
    public byte[] @Nullable [] combinePayloads(List<byte[]> payloads, Routes routes) {
        if (++callCount % RETRY_CALL_COUNT == 0) {
            incompressibleChannels.clear();
        }
        payloads.forEach(reader::readPayload);
        runsByChannel.values().forEach(this::combineRuns);
        runsByChannel.clear();
        byte[] @Nullable [] combined = outbox.takePayloads(routes);
        pool.sweep();
        return combined;
    }

    private void forwardSection(Section section, int destination) {
        ByteReader body = section.body();
        outbox.addSection(
                destination,
                section.channel(),
                writer -> writer.writeRaw(body.getArray(), body.getPosition(), body.getRemaining()));
    }

    private void collectRun(PackedRun run) {
        runsByChannel.computeIfAbsent(run.getChannel(), _ -> new ArrayList<>()).add(run);
    }

    private void combineRuns(List<PackedRun> runs) {
        PackedRun first = runs.getFirst();
        ChunkBuffer summedRows = incompressibleChannels.contains(first.getChannel()) ? null : trySumRows(runs);
        if (summedRows == null) {
            decodeRuns(runs, rows -> sendRows(first, rows));
            return;
        }
        long rowCount = runs.stream().mapToLong(PackedRun::getRowCount).sum();
        if (summedRows.getRowCount() > MAX_REMAINING_FRACTION * (double) rowCount) {
            incompressibleChannels.add(first.getChannel());
        }
        summedRows.drain(rows -> sendRows(first, rows));
    }

    /** Returns null if a weight overflows; it must reach the operator, which then fails. */
    private @Nullable ChunkBuffer trySumRows(List<PackedRun> runs) {
        PackedRun first = runs.getFirst();
        RowAccumulator sums = new RowAccumulator(1 + first.getValueCount(), first.getMeasureCount(), pool, scratch);
        ChunkBuffer summedRows = new ChunkBuffer(getWidth(first), scratch);
        try {
            decodeRuns(runs, sums::addRows);
            sums.drain(rows -> summedRows.appendRows(rows, 0, rows.getRowCount()));
            return summedRows;
        } catch (ArithmeticException _) {
            return null;
        }
    }

    /** Returns the column count of the decoded rows, whose first column is their destination. */
    private static int getWidth(PackedRun run) {
        return 1 + run.getValueCount() + run.getMeasureCount();
    }

    private void decodeRuns(List<PackedRun> runs, Consumer<Batch> consumer) {
        scratch.release(0);
        Batch chunk = scratch.allocateBatch(getWidth(runs.getFirst()));
        for (PackedRun run : runs) {
            if (chunk.getRowCount() + run.getRowCount() > Scratch.CHUNK_ROWS) {
                consumer.accept(chunk);
                chunk.clear();
            }
            int from = chunk.getRowCount();
            run.appendTo(chunk, codec, pool);
            Arrays.fill(chunk.getColumn(0), from, chunk.getRowCount(), run.getDestination());
        }
        consumer.accept(chunk);
    }

    /** Sends {@code rows} on the channel of {@code template}. */
    private void sendRows(PackedRun template, Batch rows) {
        long mark = scratch.getMark();
        int[] destinations = scratch.allocateIndexes();
        for (int row = 0; row < rows.getRowCount(); row++) {
            destinations[row] = (int) rows.getWord(0, row);
        }
        int[] sortedRows = scratch.allocateIndexes();
        CountingSort.sortIndexes(destinations, rows.getRowCount(), ends, sortedRows);
        long[][] columns = Arrays.copyOfRange(rows.getColumns(), 1, rows.getColumnCount());
        outbox.packRows(new Batch(columns, rows.getWeights(), rows.getRowCount()), sortedRows, scratch);
        outbox.addRuns(template.getChannel(), template.getValueCount(), template.getMeasureCount(), ends, -1);
        scratch.release(mark);
    }
}
