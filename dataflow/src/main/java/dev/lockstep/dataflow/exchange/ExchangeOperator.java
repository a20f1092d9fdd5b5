package dev.lockstep.dataflow.exchange;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.CountingSort;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;

/**
 * Sends each row to the shard that owns the hash of some of its columns. Rows are sorted by destination and encoded in
 * runs; those for this shard are never encoded. Received runs are gathered into full chunks before they are emitted.
 */
public final class ExchangeOperator extends StreamOperator {
    private static final int TARGET_RUN_ROWS = 128;
    private static final int MAX_PENDING_ROWS = 16 * Scratch.CHUNK_ROWS;

    private final int[] hashColumns;
    private final int shardCount;
    private final Outbox outbox;
    private final ColumnCodec codec = new ColumnCodec();
    private final int pendingLimit;
    private final Batch unsent;
    private final Batch received;
    private int[] destinations = new int[0];
    private int[] sortedRows = new int[0];
    private int channel;

    public ExchangeOperator(OperatorContext context, Operator.Exchange exchange, Outboxes outboxes) {
        super(context);
        PhysicalNode node = context.getNode();
        hashColumns = Ints.toArray(exchange.columns());
        shardCount = context.getShard().shardCount();
        outbox = outboxes.getOutbox(node.stage() - 1);
        pendingLimit = Math.min(MAX_PENDING_ROWS, TARGET_RUN_ROWS * shardCount);
        unsent = new Batch(node.valueTypes().size() + node.measureTypes().size());
        received = new Batch(unsent.getColumnCount());
    }

    /** Sets the {@link Section#channel} that identifies this operator on every shard. */
    public void setChannel(int channel) {
        this.channel = channel;
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        if (shardCount == 1) {
            emit(rows);
        } else if (unsent.isEmpty() && rows.getRowCount() >= pendingLimit) {
            sendRows(rows);
        } else {
            unsent.appendAll(rows);
            if (unsent.getRowCount() >= pendingLimit) {
                finishSending();
            }
        }
    }

    /** Sends the buffered rows. Called at the end of the stage before the operator's own. */
    public void finishSending() {
        if (!unsent.isEmpty()) {
            sendRows(unsent);
            unsent.clear();
        }
    }

    /** Accepts the body of a section from another shard. */
    public void receiveSection(ByteReader body) {
        if (!hasFailed()) {
            body.readVarint();
            body.readVarint();
            codec.decodeBatch(body, received, pool);
            if (received.getRowCount() >= Scratch.CHUNK_ROWS / 2) {
                flush();
            }
        }
    }

    @Override
    protected void flush() {
        if (!received.isEmpty()) {
            scratch.forEachChunk(received, this::emit);
            received.clear();
        }
    }

    private void sendRows(Batch rows) {
        int count = rows.getRowCount();
        if (destinations.length < count) {
            destinations = new int[2 * count];
            sortedRows = new int[2 * count];
        }
        computeDestinations(rows);
        int[] ends = new int[shardCount];
        CountingSort.sortIndexes(destinations, count, ends, sortedRows);
        for (int destination = 0, from = 0; destination < shardCount; destination++) {
            while (from < ends[destination]) {
                int runLength = Math.min(Scratch.CHUNK_ROWS, ends[destination] - from);
                sendRun(rows, from, runLength, destination);
                from += runLength;
            }
        }
    }

    private void computeDestinations(Batch rows) {
        long[][] columns = Batches.projectColumns(rows, hashColumns).getColumns();
        for (int row = 0; row < rows.getRowCount(); row++) {
            long hash = Hashing.SEED;
            for (long[] column : columns) {
                hash = Hashing.combine(hash, pool.hash(column[row]));
            }
            destinations[row] = Hashing.getRangeIndex(hash, shardCount);
        }
    }

    private void sendRun(Batch rows, int from, int count, int destination) {
        long mark = scratch.getMark();
        Batch run = scratch.gatherRows(rows, sortedRows, from, count);
        if (destination != context.getShard().shardIndex()) {
            int measureCount = context.getNode().measureTypes().size();
            outbox.addSection(destination, channel, body -> writeRows(run, measureCount, codec, pool, body));
        } else {
            received.appendAll(run);
            if (received.getRowCount() >= Scratch.CHUNK_ROWS / 2) {
                flush();
            }
        }
        scratch.release(mark);
    }

    /** Writes the body of a section. */
    static void writeRows(Batch rows, int measureCount, ColumnCodec codec, ValuePool pool, ByteWriter body) {
        body.writeVarint(rows.getColumnCount() - measureCount).writeVarint(measureCount);
        codec.encodeBatch(rows, pool, body);
    }
}
