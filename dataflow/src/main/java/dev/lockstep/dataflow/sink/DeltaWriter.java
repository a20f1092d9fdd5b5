package dev.lockstep.dataflow.sink;

import com.google.common.primitives.Bytes;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Handles;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.output.DeltaChecksum;
import dev.lockstep.dataflow.output.DeltaCodec;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects the deltas of a sink's views for the current timestamp, encoding each chunk while it is still cached. */
final class DeltaWriter {
    private final int[] viewIds;
    private final DeltaCodec codec;
    private final ValuePool pool;
    private final Scratch scratch;
    private final HeapLedger.Charge charge;
    private final List<Block> blocks = new ArrayList<>(0);

    /** Whether the blocks are of one chunk, and therefore in the order of their routes. */
    private boolean areBlocksSorted = true;

    /** One view's encoded rows of one chunk. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Block(int route, int rowCount, long checksum, byte[] bytes) {}

    private interface BlockEncoder {
        /** Appends the changes from {@code from} up to {@code to} as one block, and returns its row count. */
        int encodeBlock(int from, int to, ByteWriter writer);
    }

    /** @param viewIds by route index */
    DeltaWriter(int[] viewIds, DeltaCodec codec, ValuePool pool, Scratch scratch) {
        this.viewIds = viewIds;
        this.codec = codec;
        this.pool = pool;
        this.scratch = scratch;
        this.charge = scratch.getHeap().openCharge(blocks::clear);
    }

    /**
     * Adds a chunk of the views' rows.
     *
     * @param sortedRows the row indexes, ordered by route
     * @param ends by route, where its rows end in {@code sortedRows}
     */
    void addRows(Batch rows, int[] sortedRows, int[] ends) {
        long[] checksums = scratch.allocateColumn();
        DeltaChecksum.computeByRow(rows, pool, checksums);
        addBlocks(
                Handles.sumByteCounts(rows, pool),
                ends.length == 1 ? checksums : scratch.gatherWords(checksums, sortedRows, 0, rows.getRowCount()),
                ends,
                (from, to, writer) -> {
                    codec.encode(rows, sortedRows, from, to, pool, writer);
                    return to - from;
                });
    }

    /** Adds updates that are ordered by route; {@code ends} has the end of each route's. */
    void addUpdates(UpdateBatch updates, int[] ends) {
        long valueBytes = Handles.sumByteCounts(updates.getNewRows(), pool);
        for (int column = 0; column < updates.getColumnCount(); column++) {
            if (updates.isChanged(column)) {
                valueBytes += Handles.sumByteCounts(updates.oldColumns()[column], updates.count(), pool);
            }
        }
        addBlocks(valueBytes, DeltaChecksum.computeByUpdate(updates, pool, scratch), ends, (from, to, writer) -> {
            codec.encodeUpdates(updates.oldColumns(), updates.newColumns(), from, to, pool, writer);
            return 2 * (to - from);
        });
    }

    /**
     * Adds a block for each route that has changes.
     *
     * @param valueBytes the size of the values that the changes' handles refer to
     * @param checksums of the changes, in the order of their routes
     */
    private void addBlocks(long valueBytes, long[] checksums, int[] ends, BlockEncoder encoder) {
        if (!charge.tryAddEncodedBytes(valueBytes)) {
            return;
        }
        areBlocksSorted = blocks.isEmpty();
        long encodedBytes = 0;
        for (int route = 0, from = 0; route < ends.length; from = ends[route++]) {
            int to = ends[route];
            if (from < to) {
                long checksum = 0;
                for (int index = from; index < to; index++) {
                    checksum += checksums[index];
                }
                ByteWriter writer = scratch.getEmptyWriter();
                int rowCount = encoder.encodeBlock(from, to, writer);
                blocks.add(new Block(route, rowCount, checksum, writer.toByteArray()));
                encodedBytes += writer.getSize();
            }
        }
        charge.tryAddEncodedBytes(encodedBytes - valueBytes);
    }

    /** Appends the nonempty deltas to {@code deltas}, and starts the next timestamp. */
    void takeDeltas(List<ViewDelta> deltas) {
        if (!areBlocksSorted) {
            blocks.sort(Comparator.comparingInt(Block::route));
            areBlocksSorted = true;
        }
        for (int from = 0, to = 0; from < blocks.size(); from = to) {
            while (to < blocks.size()
                    && blocks.get(to).route() == blocks.get(from).route()) {
                to++;
            }
            deltas.add(joinBlocks(from, to));
        }
        blocks.clear();
        charge.releaseAll();
    }

    private ViewDelta joinBlocks(int from, int to) {
        int rowCount = 0;
        long checksum = 0;
        byte[][] parts = new byte[to - from][];
        for (int index = from; index < to; index++) {
            Block block = blocks.get(index);
            rowCount += block.rowCount();
            checksum += block.checksum();
            parts[index - from] = block.bytes();
        }
        return new ViewDelta(
                viewIds[blocks.get(from).route()],
                rowCount,
                checksum,
                parts.length == 1 ? parts[0] : Bytes.concat(parts));
    }
}
