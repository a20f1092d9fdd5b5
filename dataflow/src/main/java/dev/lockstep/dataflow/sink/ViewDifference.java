package dev.lockstep.dataflow.sink;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.read.ViewSource;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.state.RowSnapshot;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * One shard's part of a view's delta at the timestamp t at which its query is replaced: the new rows at t minus the old rows
 * at t - 1. Equal rows cancel on each shard, outside the heap. Unless both queries partition their rows alike, the others
 * are exchanged by their hash and cancel again.
 */
public final class ViewDifference {
    private final ShardContext shard;
    private final int viewId;
    private final int width;
    private final ColumnCodec codec = new ColumnCodec();
    private final HeapLedger.Charge charge;

    /** Each distinct row, followed by its net weight. */
    private final RowTable rows;

    private final int[] rowIds = new int[Scratch.CHUNK_ROWS];

    /** @param newSink fails if the delta exceeds the heap */
    public ViewDifference(ShardContext shard, int viewId, SinkOperator newSink) {
        this.shard = shard;
        this.viewId = viewId;
        width = newSink.getContext().getNode().valueTypes().size();
        rows = shard.store().openTable("difference/" + viewId, TableLayout.of(width, 1));
        charge = shard.scratch().getHeap().openCharge(() -> {});
        charge.setOwner(newSink);
    }

    /** Adds the rows that {@code source} has at {@code timestamp}, multiplied by {@code sign}. */
    public void addSource(ViewSource source, long timestamp, int sign) {
        RowSnapshot snapshot = new RowSnapshot(shard.store(), source.table(), timestamp);
        boolean isCaughtUp = false;
        while (!isCaughtUp) {
            isCaughtUp = snapshot.catchUp();
        }
        Batch storedRows = new Batch(source.table().getLayout().getWidth());
        for (long position = 0; position < RowTable.POSITION_LIMIT; storedRows.clear()) {
            position = snapshot.readRange(position, Scratch.CHUNK_ROWS / 2, storedRows);
            if (!storedRows.isEmpty()) {
                addRows(source.deriveRows(storedRows), sign);
            }
        }
    }

    /** Moves the rows that other shards own to {@code outbox}. */
    public void sendRows(Outbox outbox) {
        forEachChunk(chunk -> {
            Map<Integer, Batch> partsByShard = new TreeMap<>();
            for (int row = 0; row < chunk.getRowCount(); row++) {
                long hash = Hashing.SEED;
                for (long[] column : chunk.getColumns()) {
                    hash = Hashing.combine(hash, shard.getPool().hash(column[row]));
                }
                int destination = Hashing.getRangeIndex(hash, shard.shardCount());
                if (destination != shard.shardIndex()) {
                    partsByShard
                            .computeIfAbsent(destination, _ -> new Batch(width))
                            .appendRow(chunk, row, chunk.getWeight(row));
                    rows.set(rowIds[row], width, 0);
                }
            }
            partsByShard.forEach((destination, part) -> outbox.addSection(
                    destination,
                    Section.VIEW_DIFFERENCE,
                    body -> codec.encodeBatch(part, shard.getPool(), body.writeVarint(viewId))));
        });
    }

    /** Adds the rest of a section that {@link #sendRows} wrote, after its view id. */
    public void receiveRows(ByteReader body) {
        Batch part = new Batch(width);
        codec.decodeBatch(body, part, shard.getPool());
        addRows(part, 1);
    }

    /** Appends the delta, unless it is empty, and frees the rows. */
    public void takeDelta(List<ViewDelta> deltas) {
        DeltaWriter writer = new DeltaWriter(new int[] {viewId}, new DeltaCodec(), shard.getPool(), shard.scratch());
        int[] allRows = Batches.listRange(0, Scratch.CHUNK_ROWS);
        forEachChunk(chunk -> writer.addRows(chunk, allRows, new int[] {chunk.getRowCount()}));
        writer.takeDeltas(deltas);
        charge.releaseAll();
        shard.store().dropTable(rows.getName());
    }

    private void addRows(Batch delta, int sign) {
        int[] ids = new int[delta.getRowCount()];
        rows.findOrInsertAll(delta.getColumns(), ids.length, ids);
        for (int index = 0; index < ids.length; index++) {
            rows.set(ids[index], width, rows.get(ids[index], width) + sign * delta.getWeight(index));
        }
    }

    /** Passes on the rows whose weight is not 0, with their ids in {@link #rowIds}, for as long as their encoded form fits the heap. */
    private void forEachChunk(Consumer<Batch> encoder) {
        Batch stored = new Batch(width + 1, rowIds.length);
        for (int row = rows.getNextRow(0); row != RowTable.ABSENT; stored.clear()) {
            int count = 0;
            for (; row != RowTable.ABSENT && count < rowIds.length; row = rows.getNextRow(row + 1)) {
                rowIds[count] = row;
                count += rows.get(row, width) == 0 ? 0 : 1;
            }
            rows.readRows(rowIds, count, stored);
            Batch chunk = new Batch(Arrays.copyOf(stored.getColumns(), width), stored.getColumn(width), count);
            if (count == 0 || !charge.tryAddBytes(chunk.getSizeBytes(shard.getPool()))) {
                return;
            }
            long mark = shard.scratch().getMark();
            encoder.accept(chunk);
            shard.scratch().release(mark);
        }
    }
}
