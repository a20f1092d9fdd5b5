package dev.lockstep.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link DeltaTable} from before a checkpoint mark, read while the table keeps changing. Appending leaves
 * them in place, and a bucket that is about to be rewritten is copied first.
 */
final class DeltaCapture implements RowCapture {
    private final TableSummary summary;
    private final boolean isFull;
    private final BucketPages pages;
    private final PackedRows packed;
    private final BucketMarks marks;
    private final List<Bucket> leaves;
    private final BlockBuffer buffer;
    private final long[] addresses = new long[BucketPages.PAGE_ROWS];
    private int nextLeafIndex;
    private boolean isClosed;

    /** @param leaves the table's own list; leaves that are added later have nothing to capture */
    DeltaCapture(
            TableSummary summary,
            boolean isFull,
            BucketPages pages,
            PackedRows packed,
            BucketMarks marks,
            List<Bucket> leaves,
            BlockBuffer.Encoder encoder) {
        this.summary = summary;
        this.isFull = isFull;
        this.pages = pages;
        this.packed = packed;
        this.marks = marks;
        this.leaves = leaves;
        this.buffer = new BlockBuffer(encoder, summary.layout(), RowBlock.Kind.ROWS, 0);
    }

    @Override
    public TableSummary getSummary() {
        return summary;
    }

    @Override
    public boolean isFull() {
        return isFull;
    }

    @Override
    public @Nullable RowBlock readBlock() {
        while (!buffer.hasBlock() && nextLeafIndex < leaves.size()) {
            captureBucket(leaves.get(nextLeafIndex++));
        }
        return buffer.takeBlock();
    }

    @Override
    public boolean releaseValues() {
        return buffer.releaseValues();
    }

    @Override
    public void close() {
        isClosed = true;
        buffer.discard();
    }

    boolean isClosed() {
        return isClosed;
    }

    void captureBucket(Bucket bucket) {
        if (isClosed) {
            return;
        }
        int from = marks.takeCaptureIndex(bucket.index);
        if (from == BucketMarks.PACKED_ROWS) {
            bucket.blocks.forEach(block -> packed.copyBlock(block, buffer));
            from = 0;
        }
        int to = marks.getMarkIndex(bucket.index);
        pages.prefetchRange(bucket, from, to);
        long rowBytes = (long) summary.layout().getWidth() * Long.BYTES;
        while (from < to) {
            int count = Math.min(to - from, BucketPages.PAGE_ROWS - from % BucketPages.PAGE_ROWS);
            long address = pages.getAddress(BucketPages.getRow(bucket, from));
            for (int index = 0; index < count; index++) {
                addresses[index] = address + index * rowBytes;
            }
            buffer.addRows(addresses, count);
            from += count;
        }
    }
}
