package dev.lockstep.dataflow.exchange;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ChunkBuffer;
import dev.lockstep.dataflow.runtime.CountingSort;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sends each row to the shard that owns the hash of some of its columns. A chunk is sorted by destination and encoded
 * while it is cached; the rows for this shard are never encoded. Received runs are decoded into full chunks.
 */
public final class ExchangeOperator extends StreamOperator {

    /** Smaller chunks are buffered, so that a run has at least about this many rows. */
    private static final int MIN_RUN_ROWS = 48;

    /** The heap of a received run besides its bytes. */
    private static final int RUN_OVERHEAD_BYTES = 64;

    private final int[] hashColumns;
    private final int width;
    private final int measureCount;
    private final int shardIndex;
    private final int shardCount;
    private final Outbox outbox;
    private final ColumnCodec codec;
    private final HeapLedger.Charge charge;
    private final ChunkBuffer unsentRows;
    private final ChunkBuffer localRows;
    private final List<PackedRun> receivedRuns = new ArrayList<>(0);

    private int channel;

    public ExchangeOperator(OperatorContext context, Operator.Exchange exchange, Outboxes outboxes) {
        super(context);
        PhysicalNode node = context.getNode();
        hashColumns = Ints.toArray(exchange.columns());
        measureCount = node.measureTypes().size();
        width = node.valueTypes().size() + measureCount;
        shardIndex = context.getShard().shardIndex();
        shardCount = context.getShard().shardCount();
        outbox = outboxes.getOutbox(node.stage() - 1);
        codec = outboxes.getCodec();
        charge = scratch.getHeap().openCharge(receivedRuns::clear);
        unsentRows = new ChunkBuffer(width, scratch);
        localRows = new ChunkBuffer(width, scratch);
    }

    /** Sets the number that identifies this operator on every shard. */
    public void setChannel(int channel) {
        this.channel = channel;
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        int minChunkRows = Math.min(Scratch.CHUNK_ROWS, MIN_RUN_ROWS * shardCount);
        if (shardCount == 1) {
            emit(rows);
        } else if (rows.getRowCount() >= minChunkRows) {
            sendChunk(rows);
        } else {
            if (unsentRows.getRowCount() + rows.getRowCount() > Scratch.CHUNK_ROWS) {
                finishSending();
            }
            unsentRows.appendRows(rows, 0, rows.getRowCount());
        }
    }

    @Override
    protected void acceptUpdates(int inputIndex, UpdateBatch updates) {
        if (shardCount == 1) {
            emitUpdates(updates);
        } else {
            super.acceptUpdates(inputIndex, updates);
        }
    }

    /** Sends the buffered rows. Called at the end of the stage before the operator's own. */
    public void finishSending() {
        if (!unsentRows.isEmpty() && !hasFailed()) {
            unsentRows.drain(this::sendChunk);
        }
    }

    /** Accepts rows from another shard; their payload must stay unchanged until the step ends. */
    public void receiveRun(PackedRun run) {
        if (!hasFailed()) {
            charge.setOwner(this);
            charge.addBytes((long) RUN_OVERHEAD_BYTES + run.getSizeBytes());
            receivedRuns.add(run);
        }
    }

    @Override
    protected void flush() {
        charge.releaseAll();
        if (receivedRuns.isEmpty() && localRows.isEmpty()) {
            return;
        }
        Batch chunk = scratch.allocateBatch(width);
        localRows.drain(rows -> {
            emitIfFull(chunk, rows.getRowCount());
            chunk.appendAll(rows);
        });
        for (PackedRun run : receivedRuns) {
            emitIfFull(chunk, run.getRowCount());
            run.appendTo(chunk, codec, pool);
        }
        receivedRuns.clear();
        emit(chunk);
    }

    private void emitIfFull(Batch chunk, int rowCount) {
        if (chunk.getRowCount() + rowCount > Scratch.CHUNK_ROWS) {
            emit(chunk);
            chunk.clear();
        }
    }

    private void sendChunk(Batch rows) {
        long mark = scratch.getMark();
        int[] ends = new int[shardCount];
        int[] sortedRows = scratch.allocateIndexes();
        CountingSort.sortIndexes(computeDestinations(rows), rows.getRowCount(), ends, sortedRows);
        int localFrom = shardIndex == 0 ? 0 : ends[shardIndex - 1];
        int localCount = ends[shardIndex] - localFrom;
        if (localCount < rows.getRowCount()) {
            sendRemoteRows(rows, sortedRows, ends);
        }
        if (localCount > 0) {
            localRows.appendRows(scratch.gatherRows(rows, sortedRows, localFrom, localCount), 0, localCount);
        }
        scratch.release(mark);
        if (localRows.getRowCount() >= Scratch.CHUNK_ROWS) {
            localRows.drain(this::emit);
        }
    }

    private void sendRemoteRows(Batch rows, int[] sortedRows, int[] ends) {
        charge.setOwner(this);

        long valueBytes = outbox.packRows(rows, sortedRows, scratch);
        if (charge.tryAddEncodedBytes(valueBytes)) {
            long encodedBytes = outbox.addRuns(channel, width - measureCount, measureCount, ends, shardIndex);
            charge.tryAddEncodedBytes(encodedBytes - valueBytes);
        }
    }

    private int[] computeDestinations(Batch rows) {
        int count = rows.getRowCount();
        long[] hashes = scratch.allocateColumn();
        Arrays.fill(hashes, 0, count, Hashing.SEED);
        for (int column : hashColumns) {
            long[] words = Batches.hashHandles(rows.getColumn(column), count, pool, scratch);
            for (int row = 0; row < count; row++) {
                hashes[row] = Hashing.combine(hashes[row], words[row]);
            }
        }
        int[] destinations = scratch.allocateIndexes();
        for (int row = 0; row < count; row++) {
            destinations[row] = Hashing.getRangeIndex(hashes[row], shardCount);
        }
        return destinations;
    }
}
