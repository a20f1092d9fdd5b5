package dev.lockstep.dataflow.exchange;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Hashing;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ChunkBuffer;
import dev.lockstep.dataflow.runtime.CountingSort;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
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

    private final int[] hashColumns;
    private final int width;
    private final int measureCount;
    private final int shardIndex;
    private final int shardCount;
    private final Outbox outbox;
    private final RunEncoder encoder;
    private final HeapLedger.Charge charge;
    private final ChunkBuffer unsentRows;
    private final ChunkBuffer localRows;
    private final List<ByteReader> receivedRuns = new ArrayList<>(0);
    private int channel;
    private long encodedBytes;

    public ExchangeOperator(OperatorContext context, Operator.Exchange exchange, Outboxes outboxes) {
        super(context);
        PhysicalNode node = context.getNode();
        hashColumns = Ints.toArray(exchange.columns());
        measureCount = node.measureTypes().size();
        width = node.valueTypes().size() + measureCount;
        shardIndex = context.getShard().shardIndex();
        shardCount = context.getShard().shardCount();
        outbox = outboxes.getOutbox(node.stage() - 1);
        encoder = outboxes.getEncoder();
        charge = scratch.getHeap().openCharge(receivedRuns::clear);
        unsentRows = new ChunkBuffer(width, scratch);
        localRows = new ChunkBuffer(width, scratch);
    }

    /** Sets the {@link Section#channel} that identifies this operator on every shard. */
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

    /** Sends the buffered rows. Called at the end of the stage before the operator's own. */
    public void finishSending() {
        if (!unsentRows.isEmpty() && !hasFailed()) {
            unsentRows.drain(this::sendChunk);
        }
    }

    /** Accepts the body of a section from another shard; its array must stay unchanged until the step ends. */
    public void receiveSection(ByteReader body) {
        if (!hasFailed()) {
            charge.setOwner(this);
            charge.addBytes(body.getRemaining());
            receivedRuns.add(body);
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
        for (ByteReader body : receivedRuns) {
            body.readVarint();
            body.readVarint();
            emitIfFull(
                    chunk, new ByteReader(body.getArray(), body.getPosition(), body.getRemaining()).readVarintAsInt());
            encoder.getCodec().decodeBatch(body, chunk, pool);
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
        charge.setOwner(this);
        long valueBytes = Handles.sumByteCounts(rows, pool);
        if (!charge.tryAddEncodedBytes(valueBytes)) {
            return;
        }
        encodedBytes = 0;
        long mark = scratch.getMark();
        int count = rows.getRowCount();
        int[] ends = new int[shardCount];
        int[] sortedRows = scratch.allocateIndexes();
        CountingSort.sortIndexes(computeRuns(rows), count, ends, sortedRows);
        Batch sorted = scratch.gatherRows(rows, sortedRows, 0, count);
        int remoteCount = ends[shardCount - 2];
        encoder.prepareRows(sorted, remoteCount, shardCount - 1);
        for (int run = 0, from = 0; from < remoteCount; from = ends[run++]) {
            if (from < ends[run]) {
                sendRun(from, ends[run] - from, (run + shardIndex + 1) % shardCount);
            }
        }
        charge.tryAddEncodedBytes(encodedBytes - valueBytes);
        localRows.appendRows(sorted, remoteCount, count);
        scratch.release(mark);
        if (localRows.getRowCount() >= Scratch.CHUNK_ROWS) {
            localRows.drain(this::emit);
        }
    }

    /** Returns each row's run: its destination counted from the next shard, so that this shard's own run is last. */
    private int[] computeRuns(Batch rows) {
        int count = rows.getRowCount();
        long[] hashes = scratch.allocateColumn();
        Arrays.fill(hashes, 0, count, Hashing.SEED);
        for (int column : hashColumns) {
            long[] words = Batches.hashHandles(rows.getColumn(column), count, pool, scratch);
            for (int row = 0; row < count; row++) {
                hashes[row] = Hashing.combine(hashes[row], words[row]);
            }
        }
        int[] runs = scratch.allocateIndexes();
        for (int row = 0; row < count; row++) {
            int run = Hashing.getRangeIndex(hashes[row], shardCount) - shardIndex - 1;
            runs[row] = run + ((run >> (Integer.SIZE - 1)) & shardCount);
        }
        return runs;
    }

    private void sendRun(int from, int count, int destination) {
        outbox.addSection(destination, channel, body -> {
            int start = body.getSize();
            encoder.writeRun(from, count, writeShape(body, width, measureCount));
            encodedBytes += body.getSize() - start;
        });
    }

    /** Writes the start of a section's body. */
    static ByteWriter writeShape(ByteWriter body, int width, int measureCount) {
        return body.writeVarint(width - measureCount).writeVarint(measureCount);
    }
}
