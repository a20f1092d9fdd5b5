package dev.lockstep.dataflow.join;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.AppendedRows;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.dataflow.runtime.Sums;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A join with a base table, of which every shard has a {@link TableCopy}. A left row whose key is in the open
 * copy is joined and stored on the shard that produced it; any other goes through the exchange to the key's owner. The join is linear
 * in its left input, so a row and its retraction may take different paths.
 *
 * <p>The copy changes after the timestamp's last local row, so all replicas choose the same path for a row.
 */
public final class ReplicatedJoin extends LookupJoin {
    /** The left rows before the exchange. */
    static final int LOCAL_INPUT = 2;

    /** The delta of the copy. */
    private static final int COPY_INPUT = 3;

    private final StoredSide localLeft;
    private final TableCopy copy;
    private final StoredRows copiedRows;
    private final int[] copiedColumns;
    private final ColumnCodec codec = new ColumnCodec();
    private final HeapLedger.Charge charge = scratch.getHeap().openCharge(() -> {});
    private @Nullable BypassOperator bypass;
    private @Nullable Batch receivedChanges;
    private boolean isCopyClosing;

    public ReplicatedJoin(
            PhysicalPlan plan, OperatorContext context, Operator.Join join, PhysicalNode bypassNode, StoredRows table) {
        super(plan, context, join, null, table);
        StreamShape shape = new StreamShape(leftCount, measureCount, bypassNode.distribution(), null);
        localLeft = new AppendedSide(new AppendedRows(context, "local", shape, leftKeys), scratch);
        copy = new TableCopy(context, table, rightKeys, ((Operator.Bypass) bypassNode.operator()).maxRowCount());
        copiedRows = copy.getRows();
        copiedColumns = Ints.concat(neededRightColumns, new int[] {rightCount});
    }

    public void connectBypass(BypassOperator newBypass) {
        bypass = newBypass;
        newBypass.setJoin(this);
    }

    boolean isCopyClosed() {
        return copy.isClosed();
    }

    /** Notes a chunk of this shard's delta of the table, even if the join has failed. */
    public void recordTableChanges(Batch delta) {
        copy.recordChanges(delta);
    }

    /** Returns what every shard, this one included, must pass to {@link #receiveTableChanges}, or null for nothing. */
    public byte @Nullable [] encodeTableChanges() {
        if (!copy.hasRecordedChanges()) {
            return null;
        }
        Batch changes = new Batch(rightCount);
        boolean closesCopy = !copy.collectChanges(changes);
        if (changes.isEmpty() && !closesCopy) {
            return null;
        }
        dropValuesIfFailed(changes);
        ByteWriter writer = new ByteWriter().writeBoolean(closesCopy);
        codec.encodeBatch(changes, pool, writer);
        return writer.toByteArray();
    }

    public void receiveTableChanges(ByteReader reader) {
        if (receivedChanges == null) {
            receivedChanges = new Batch(rightCount);
        }
        isCopyClosing |= reader.readBoolean();
        codec.decodeBatch(reader, receivedChanges, pool);
    }

    /** Returns whether a row from the exchange can match at this timestamp, once the changes of all shards are received. */
    public boolean needsExchange() {
        return isCopyClosing || copy.isClosed() || (receivedChanges != null && !copy.containsKeys(receivedChanges));
    }

    /** Applies the received changes to the copy, even if the join has failed. No local row may follow at this timestamp. */
    public void applyTableChanges() {
        if (receivedChanges != null) {
            Batch delta = copy.applyChanges(receivedChanges);
            if (isCopyClosing) {
                copy.close();
            }
            receivedChanges = null;
            scratch.forEachChunk(delta, chunk -> push(COPY_INPUT, chunk));
        }
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        switch (inputIndex) {
            case LOCAL_INPUT -> joinLocalChunk(passErrorKeys(rows));
            case COPY_INPUT -> joinRightChunk(rows, localLeft);
            default -> super.accept(inputIndex, rows);
        }
    }

    @Override
    boolean areLeftRowsEmittedAsUnmatched() {
        return !copy.isClosed();
    }

    private void joinLocalChunk(Batch rows) {
        long[][] rightColumns = scratch.allocateColumns(rightCount + 1);
        int[] matches = scratch.allocateIndexes();
        int knownCount = readRightRows(copiedRows, copiedColumns, rows, rightColumns, matches);
        localLeft.addRows(scratch.selectRows(rows, matches, knownCount), null);
        if (knownCount < rows.getRowCount()) {
            int[] others = listUnmatchedRows(rows, matches, knownCount);
            requireNonNull(bypass)
                    .push(
                            BypassOperator.RETURNED_INPUT,
                            scratch.selectRows(rows, others, rows.getRowCount() - knownCount));
        }
        long[] existenceFlags = rightColumns[rightCount];
        int matchCount = knownCount;
        if (Sums.containsZero(existenceFlags, rows.getRowCount())) {
            matchCount = selectTrueRows(existenceFlags, matches, knownCount);
        }
        emitLeftRows(rows, rightColumns, matches, matchCount, false);
    }

    /** Charges the broadcast to the join, which fails if the values are too large. The other shards then need only the keys. */
    private void dropValuesIfFailed(Batch changes) {
        charge.setOwner(this);
        long sizeBytes =
                Handles.sumByteCounts(changes, pool) * context.getShard().shardCount();
        boolean isAllowed = charge.tryAddEncodedBytes(sizeBytes);
        charge.releaseAll();
        for (int column = 0; column < rightCount && !isAllowed; column++) {
            if (!Ints.contains(rightKeys, column)) {
                Arrays.fill(changes.getColumn(column), Words.NULL);
            }
        }
    }
}
