package dev.lockstep.state;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.memory.Memory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link DeltaTable} from before a checkpoint mark, read while the table keeps changing. Appending leaves
 * them in place, and a bucket that is about to be rewritten is encoded first.
 */
final class DeltaCapture implements RowCapture {
    private static final int MIN_BLOCK_ROWS = 1024;

    private final BucketPages pages;
    private final List<Bucket> leaves;
    private final ValuePool pool;
    private final Summary summary;
    private final ColumnCodec codec = new ColumnCodec();
    private final Queue<TableCapture.Block> blocks = new ArrayDeque<>();
    private final Batch rows;
    private int nextLeafIndex;
    private boolean isClosed;

    /** @param leaves the table's own list; leaves that are added later have nothing to capture */
    DeltaCapture(DeltaTable table, BucketPages pages, List<Bucket> leaves, ValuePool pool, boolean isFull) {
        this.pages = pages;
        this.leaves = leaves;
        this.pool = pool;
        this.summary = new Summary(table.getName(), table.getLayout(), true, isFull, table.getRowCount());
        this.rows = new Batch(table.getLayout().getWidth());
    }

    @Override
    public Summary getSummary() {
        return summary;
    }

    @Override
    public TableCapture.@Nullable Block readBlock() {
        while (blocks.isEmpty() && rows.getRowCount() < MIN_BLOCK_ROWS && nextLeafIndex < leaves.size()) {
            copyRows(leaves.get(nextLeafIndex++));
        }
        encodeRows();
        return blocks.poll();
    }

    @Override
    public void close() {
        isClosed = true;
        blocks.clear();
    }

    boolean isClosed() {
        return isClosed;
    }

    void captureBucket(Bucket bucket) {
        if (!isClosed) {
            copyRows(bucket);
            encodeRows();
        }
    }

    private void copyRows(Bucket bucket) {
        rows.ensureCapacity(rows.getRowCount() + bucket.markIndex - bucket.captureFrom);
        while (bucket.captureFrom < bucket.markIndex) {
            int from = bucket.captureFrom;
            int count = Math.min(bucket.markIndex - from, BucketPages.PAGE_ROWS - from % BucketPages.PAGE_ROWS);
            long address = pages.getAddress(BucketPages.getRow(bucket, from));
            int width = rows.getColumnCount();
            for (int column = 0; column < width; column++) {
                long[] words = rows.getColumn(column);
                for (int index = 0; index < count; index++) {
                    words[rows.getRowCount() + index] = Memory.getWord(address, index * width + column);
                }
            }
            rows.setRowCount(rows.getRowCount() + count);
            bucket.captureFrom += count;
        }
    }

    private void encodeRows() {
        if (!rows.isEmpty()) {
            ByteWriter writer = new ByteWriter(4 * rows.getRowCount() * rows.getColumnCount());
            codec.encodeBatch(rows, pool, writer);
            blocks.add(new TableCapture.Block(false, writer.toByteArray()));
            rows.clear();
        }
    }
}
