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
        long valueBytes = Handles.sumByteCounts(rows, pool);
        if (!charge.tryAddEncodedBytes(valueBytes)) {
            return;
        }
        areBlocksSorted = blocks.isEmpty();
        long encodedBytes = 0;
        long[] rowChecksums = scratch.allocateColumn();
        DeltaChecksum.computeByRow(rows, pool, rowChecksums);
        for (int route = 0, from = 0; route < ends.length; from = ends[route++]) {
            if (from < ends[route]) {
                long checksum = 0;
                for (int index = from; index < ends[route]; index++) {
                    checksum += rowChecksums[sortedRows[index]];
                }
                ByteWriter writer = scratch.getEmptyWriter();
                codec.encode(rows, sortedRows, from, ends[route], pool, writer);
                blocks.add(new Block(route, ends[route] - from, checksum, writer.toByteArray()));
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
