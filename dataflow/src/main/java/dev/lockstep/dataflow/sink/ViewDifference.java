package dev.lockstep.dataflow.sink;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.read.ViewSource;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.state.RowSnapshot;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of the delta with which a view changes from one sink to another: the new rows minus the old ones. It reads both sinks' rows
 * as of one timestamp in slices, and adds their later deltas, so the change itself costs only the rows that do not cancel on this shard.
 * The result does not depend on when it starts, so it is in no checkpoint, and replicas need not agree on its progress.
 *
 * <p>All differences of a plan are encoded at one timestamp and outside any operator, so each must have {@linkplain #tryReserveHeap reserved} that heap.
 */
public final class ViewDifference {
    private final ShardContext shard;
    private final int viewId;
    private final Side oldSide;
    private final Side newSide;
    private final int width;
    private final HeapLedger.Reservation reservation;
    private final Deque<Scan> scans = new ArrayDeque<>(2);

    /** Each distinct row, followed by its nonzero weight. */
    private final RowTable rows;

    private boolean isStarted;
    private boolean isDiscarded;
    private long scanPosition;
    /** The total size of the values that the handles of {@link #rows} refer to, once for each cell. */
    private long valueBytes;

    /** A sink of the view, and the operator that feeds it. */
    public record Side(SinkOperator sink, StreamOperator input) {}

    private record Scan(ViewSource source, RowSnapshot snapshot, StateStore.Pin pin, int sign) {
        void close() {
            snapshot.close();
            pin.close();
        }
    }

    public ViewDifference(ShardContext shard, int viewId, Side oldSide, Side newSide) {
        this.shard = shard;
        this.viewId = viewId;
        this.oldSide = oldSide;
        this.newSide = newSide;
        width = newSide.sink.getContext().getNode().valueTypes().size();
        rows = shard.store().createTemporaryTable(TableLayout.of(width, 1));
        reservation = shard.scratch().getHeap().openReservation();
    }

    public SinkOperator getNewSink() {
        return newSide.sink;
    }

    /** Returns whether the view gets no delta, so that it must fail too. */
    public boolean hasFailed() {
        return isDiscarded || oldSide.sink.hasFailed() || newSide.sink.hasFailed();
    }

    /** Returns the number of stored rows that a complete scan reads. */
    public long countStoredRows() {
        return (long) createSource(oldSide).table().getRowCount()
                + createSource(newSide).table().getRowCount();
    }

    public boolean isScanned() {
        return isStarted && scans.isEmpty();
    }

    /** Reads about {@code rowBudget} stored rows, and returns the rest of that budget. Both sinks must have all rows of the current timestamp. */
    public long scanRows(long rowBudget) {
        if (!isStarted) {
            startScans(shard.store().getTimestamp());
            setObserver(oldSide, delta -> addRows(delta, -1));
            setObserver(newSide, delta -> addRows(delta, 1));
        }
        long remainingCount = rowBudget;
        for (; remainingCount > 0 && !scans.isEmpty() && !hasFailed(); remainingCount -= Scratch.CHUNK_ROWS / 2) {
            scanRange(scans.getFirst());
        }
        return remainingCount;
    }

    /** Reserves the heap for the encoding of the current rows until {@link #replaceDelta}, and returns false if that exceeds the limit. */
    public boolean tryReserveHeap() {
        return reservation.tryResize(estimateEncodedBytes(), false);
    }

    public void releaseHeap() {
        reservation.release();
    }

    /** Must precede the changes of the timestamp at which the view moves, because the old sink's last delta is not published. */
    public void detachOldSink() {
        setObserver(oldSide, null);
    }

    /** Completes the difference after the last stage of that timestamp, and moves the rows that other shards own to {@code outbox}. Returns false, and has failed from then on, if they exceed the heap. */
    public boolean trySendRows(Outbox outbox) {
        if (!isStarted) {
            startScans(shard.store().getTimestamp() - 1);
        }
        scanRows(Long.MAX_VALUE);
        isDiscarded = !reservation.tryResize(estimateEncodedBytes(), true);
        if (isDiscarded) {
            return false;
        }
        ColumnCodec codec = new ColumnCodec();
        forEachChunk((chunk, rowIds) -> {
            Map<Integer, Batch> partsByShard = new TreeMap<>();
            for (int row = 0; row < chunk.getRowCount(); row++) {
                int destination = computeShard(chunk, row);
                if (destination != shard.shardIndex()) {
                    partsByShard
                            .computeIfAbsent(destination, _ -> new Batch(width))
                            .appendRow(chunk, row, chunk.getWeight(row));
                    rows.remove(rowIds[row]);
                    valueBytes -= sumValueBytes(chunk, row);
                }
            }
            partsByShard.forEach((destination, part) -> outbox.addSection(
                    destination,
                    Section.VIEW_DIFFERENCE,
                    body -> codec.encodeBatch(part, shard.getPool(), body.writeVarint(viewId))));
        });
        return true;
    }

    /** Adds the rest of a section that {@link #trySendRows} wrote, after its view id. */
    public void receiveRows(ByteReader body, ColumnCodec codec) {
        Batch part = new Batch(width);
        codec.decodeBatch(body, part, shard.getPool());
        addRows(part, 1);
    }

    /** Replaces the old sink's delta in {@code deltas}. */
    public void replaceDelta(List<ViewDelta> deltas) {
        deltas.removeIf(delta -> delta.viewId() == viewId);
        releaseHeap();
        DeltaWriter writer = new DeltaWriter(new int[] {viewId}, new DeltaCodec(), shard.getPool(), shard.scratch());
        int[] allRows = Batches.listRange(0, Scratch.CHUNK_ROWS);
        forEachChunk((chunk, _) -> writer.addRows(chunk, allRows, new int[] {chunk.getRowCount()}));
        writer.takeDeltas(deltas);
    }

    public void close() {
        detachOldSink();
        setObserver(newSide, null);
        scans.forEach(Scan::close);
        releaseHeap();
        shard.store().dropTemporaryTable(rows);
    }

    private void setObserver(Side side, @Nullable Consumer<Batch> observer) {
        side.sink.setObserver(side.sink.getViewIds().indexOf(viewId), observer);
    }

    private ViewSource createSource(Side side) {
        return side.sink.createSource(side.sink.getViewIds().indexOf(viewId), side.input);
    }

    private void startScans(long oldTimestamp) {
        isStarted = true;
        addScan(oldSide, oldTimestamp, -1);
        addScan(newSide, shard.store().getTimestamp(), 1);
    }

    private void addScan(Side side, long timestamp, int sign) {
        ViewSource source = createSource(side);
        scans.add(new Scan(
                source,
                new RowSnapshot(shard.store(), source.table(), timestamp),
                shard.store().pin(timestamp),
                sign));
    }

    private void scanRange(Scan scan) {
        if (!scan.snapshot.catchUp()) {
            return;
        }
        Batch storedRows = new Batch(scan.source.table().getLayout().getWidth());
        scanPosition = scan.snapshot.readRange(scanPosition, Scratch.CHUNK_ROWS / 2, storedRows);
        if (!storedRows.isEmpty()) {
            addRows(scan.source.deriveRows(storedRows), scan.sign);
        }
        if (scanPosition == RowTable.POSITION_LIMIT) {
            scanPosition = 0;
            scans.removeFirst().close();
        }
    }

    private void addRows(Batch delta, int sign) {
        int[] rowIds = new int[delta.getRowCount()];
        rows.findOrInsertAll(delta.getColumns(), rowIds.length, rowIds);
        for (int index = 0; index < rowIds.length; index++) {
            long oldWeight = rows.get(rowIds[index], width);
            long newWeight = oldWeight + sign * delta.getWeight(index);
            rows.set(rowIds[index], width, newWeight);
            if ((oldWeight == 0) != (newWeight == 0)) {
                valueBytes += (newWeight == 0 ? -1 : 1) * sumValueBytes(delta, index);
            }
        }
        for (int row : rowIds) {
            if (rows.contains(row) && rows.get(row, width) == 0) {
                rows.remove(row);
            }
        }
    }

    private long estimateEncodedBytes() {
        return (long) rows.getRowCount() * width * Long.BYTES + valueBytes;
    }

    private long sumValueBytes(Batch chunk, int row) {
        long byteCount = 0;
        for (long[] column : chunk.getColumns()) {
            byteCount += Words.isHandle(column[row]) ? shard.getPool().getByteCount(column[row]) : 0;
        }
        return byteCount;
    }

    private int computeShard(Batch chunk, int row) {
        long hash = Hashing.SEED;
        for (long[] column : chunk.getColumns()) {
            hash = Hashing.combine(hash, shard.getPool().hash(column[row]));
        }
        return Hashing.getRangeIndex(hash, shard.shardCount());
    }

    /** Passes on the weighted rows with their ids. */
    private void forEachChunk(BiConsumer<Batch, int[]> consumer) {
        int[] rowIds = new int[Scratch.CHUNK_ROWS];
        Batch stored = new Batch(width + 1, rowIds.length);
        for (int row = rows.getNextRow(0); row != RowTable.ABSENT; stored.clear()) {
            int count = 0;
            for (; row != RowTable.ABSENT && count < rowIds.length; row = rows.getNextRow(row + 1)) {
                rowIds[count++] = row;
            }
            rows.readRows(rowIds, count, stored);
            long mark = shard.scratch().getMark();
            consumer.accept(
                    new Batch(Arrays.copyOf(stored.getColumns(), width), stored.getColumn(width), count), rowIds);
            shard.scratch().release(mark);
        }
    }
}
