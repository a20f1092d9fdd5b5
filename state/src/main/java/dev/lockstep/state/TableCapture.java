package dev.lockstep.state;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.index.KeyIndex;
import dev.lockstep.state.index.RowBits;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One table's changes between two checkpoint marks, or all of its rows at the later mark, read block by block while the
 * table keeps changing. A row that is about to change is copied first.
 */
public final class TableCapture implements RowCapture {
    private static final int MAX_BLOCK_WORD_COUNT = 1 << 14;
    private static final int MAX_BLOCK_HANDLE_BYTES = 1 << 19;

    private final RowTable table;
    private final ValuePool pool;
    private final Summary summary;
    private final RowBits pendingRows;
    private final LongArrayList removedKeys;
    private final BlockBuffer rowBuffer;
    private final BlockBuffer keyBuffer;
    private int removedKeyOffset;
    private int nextRow;

    /**
     * Rows, or the keys of removed rows, as {@link ColumnCodec#encodeBatch} writes them.
     *
     * @param isRemoval all removals of a capture precede its rows
     */
    public record Block(boolean isRemoval, byte[] bytes) {}

    TableCapture(RowTable table, ValuePool pool, boolean isFull, RowBits pendingRows, LongArrayList removedKeys) {
        this.table = table;
        this.pool = pool;
        this.summary = new Summary(table.getName(), table.getLayout(), false, isFull, table.getRowCount());
        this.pendingRows = pendingRows;
        this.removedKeys = removedKeys;
        this.rowBuffer = new BlockBuffer(table.getLayout().getWidth(), false);
        this.keyBuffer = new BlockBuffer(table.getLayout().keyWidth(), true);
    }

    @Override
    public Summary getSummary() {
        return summary;
    }

    @Override
    public @Nullable Block readBlock() {
        while (keyBuffer.blocks.isEmpty() && removedKeyOffset < removedKeys.size()) {
            copyRemovedKey();
        }
        Block removals = keyBuffer.takeBlock();
        if (removals != null) {
            return removals;
        }
        while (rowBuffer.blocks.isEmpty() && nextRow >= 0) {
            copyNextRows();
        }
        return rowBuffer.takeBlock();
    }

    @Override
    public void close() {
        table.getTracker().endCapture(this);
        nextRow = -1;
        while (removedKeyOffset < removedKeys.size()) {
            pool.release(removedKeys.getLong(removedKeyOffset++));
        }
        rowBuffer.discard();
        keyBuffer.discard();
    }

    /** Copies a pending row. */
    void copyRow(int row) {
        pendingRows.remove(row);
        rowBuffer.copyRow(table.getAddress(row));
    }

    private void copyNextRows() {
        int[] rows = new int[KeyIndex.BLOCK_SIZE];
        int count = 0;
        while (count < rows.length && (nextRow = pendingRows.findNext(nextRow)) >= 0) {
            rows[count++] = nextRow++;
        }
        table.prefetchRows(rows, 0, count);
        for (int index = 0; index < count; index++) {
            copyRow(rows[index]);
        }
    }

    private void copyRemovedKey() {
        int rowIndex = keyBuffer.batch.addRow(1);
        for (int column = 0; column < keyBuffer.batch.getColumnCount(); column++) {
            long word = removedKeys.getLong(removedKeyOffset++);
            keyBuffer.setWord(column, rowIndex, word);
            pool.release(word);
        }
        keyBuffer.encodeIfFull();
    }

    /** Rows that wait to be encoded, with their handles retained, and the encoded blocks that wait to be read. */
    private final class BlockBuffer {
        final Queue<Block> blocks = new ArrayDeque<>(1);
        final boolean isRemoval;
        final LongArrayList handles = new LongArrayList(0);
        Batch batch;
        long handleBytes;

        BlockBuffer(int width, boolean isRemoval) {
            this.batch = new Batch(width);
            this.isRemoval = isRemoval;
        }

        void copyRow(long address) {
            int rowIndex = batch.addRow(1);
            for (int column = 0; column < batch.getColumnCount(); column++) {
                setWord(column, rowIndex, Memory.getWord(address, column));
            }
            encodeIfFull();
        }

        void setWord(int column, int rowIndex, long word) {
            batch.getColumn(column)[rowIndex] = word;
            if (Words.isHandle(word)) {
                pool.retain(word);
                handles.add(word);
                handleBytes += pool.getByteCount(word);
            }
        }

        void encodeIfFull() {
            if (batch.getRowCount() * batch.getColumnCount() >= MAX_BLOCK_WORD_COUNT
                    || handleBytes >= MAX_BLOCK_HANDLE_BYTES) {
                encode();
            }
        }

        @Nullable
        Block takeBlock() {
            if (blocks.isEmpty() && !batch.isEmpty()) {
                encode();
            }
            return blocks.poll();
        }

        void discard() {
            releaseHandles();
            blocks.clear();
            batch = new Batch(batch.getColumnCount());
        }

        private void encode() {
            ByteWriter writer = new ByteWriter(4 * batch.getRowCount() * batch.getColumnCount());
            new ColumnCodec().encodeBatch(batch, pool, writer);
            blocks.add(new Block(isRemoval, writer.toByteArray()));
            batch.clear();
            releaseHandles();
        }

        private void releaseHandles() {
            handles.forEach((long handle) -> pool.release(handle));
            handles.clear();
            handleBytes = 0;
        }
    }
}
