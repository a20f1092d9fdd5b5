package dev.lockstep.state;

import dev.lockstep.state.index.KeyIndex;
import dev.lockstep.state.index.RowBits;
import org.jspecify.annotations.Nullable;

/**
 * One table's changes up to a checkpoint mark, or all of its rows at the mark, read block by block while the table keeps
 * changing. A row that is about to change is copied first.
 */
final class TableCapture implements RowCapture {
    private final RowTable table;
    private final TableSummary summary;
    private final boolean isFull;
    private final RowBits pendingRows;
    private final @Nullable RowChanges changes;

    /** The rows that are copied whole while the others are patches, or null if all are copied whole. */
    private final @Nullable RowBits insertedRows;

    private final BlockBuffer keyBuffer;
    private final BlockBuffer rowBuffer;
    private final BlockBuffer patchBuffer;
    private final int[] rows;
    private final long[] rowAddresses;
    private final long[] patchAddresses;
    private long removedKeyOffset;
    private int nextRow;

    /** Scratch arrays, which the captures of one checkpoint share. */
    static final class Buffers {
        private final int[] rows = new int[KeyIndex.BLOCK_SIZE];
        private final long[] rowAddresses = new long[KeyIndex.BLOCK_SIZE];
        private final long[] patchAddresses = new long[KeyIndex.BLOCK_SIZE];
    }

    /** @param changes null for a full capture; they must not change until the capture is closed */
    TableCapture(
            RowTable table,
            BlockBuffer.Encoder encoder,
            RowBits pendingRows,
            @Nullable RowChanges changes,
            boolean allowsPatches) {
        TableLayout layout = table.getLayout();
        this.table = table;
        this.rows = encoder.buffers().rows;
        this.rowAddresses = encoder.buffers().rowAddresses;
        this.patchAddresses = encoder.buffers().patchAddresses;
        this.summary = table.getSummary();
        this.isFull = changes == null;
        this.pendingRows = pendingRows;
        this.changes = changes;
        this.insertedRows = changes != null && allowsPatches ? changes.insertedRows : null;
        this.keyBuffer = new BlockBuffer(encoder, layout, RowBlock.Kind.REMOVED_KEYS, 0);
        this.rowBuffer = new BlockBuffer(encoder, layout, RowBlock.Kind.ROWS, 0);
        this.patchBuffer =
                new BlockBuffer(encoder, layout, RowBlock.Kind.PATCHES, changes == null ? 0 : changes.columnMask);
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
        long[] key = new long[summary.layout().keyWidth()];
        while (changes != null && !keyBuffer.hasBlock() && removedKeyOffset < changes.removedWordCount) {
            for (int column = 0; column < key.length; column++) {
                key[column] = changes.removedKeys.getWord(removedKeyOffset++);
            }
            keyBuffer.addRow(key, 0);
        }
        RowBlock block = keyBuffer.takeBlock();
        if (block != null) {
            return block;
        }
        while (!rowBuffer.hasBlock() && !patchBuffer.hasBlock() && nextRow >= 0) {
            copyNextRows();
        }
        block = patchBuffer.hasBlock() ? null : rowBuffer.takeBlock();
        return block != null ? block : patchBuffer.takeBlock();
    }

    @Override
    public boolean releaseValues() {
        return keyBuffer.releaseValues() && rowBuffer.releaseValues() && patchBuffer.releaseValues();
    }

    @Override
    public void close() {
        table.getTracker().endCapture(this);
        nextRow = -1;
        removedKeyOffset = Long.MAX_VALUE;
        keyBuffer.discard();
        rowBuffer.discard();
        patchBuffer.discard();
    }

    /** Copies a pending row. */
    void copyRow(int row) {
        rows[0] = row;
        copyRows(1);
    }

    private void copyNextRows() {
        int count = 0;
        while (count < rows.length && (nextRow = pendingRows.findNext(nextRow)) >= 0) {
            rows[count++] = nextRow++;
        }
        table.prefetchRows(rows, 0, count);
        copyRows(count);
    }

    private void copyRows(int count) {
        int rowCount = 0;
        int patchCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            pendingRows.remove(row);
            if (insertedRows == null || insertedRows.contains(row)) {
                rowAddresses[rowCount++] = table.getAddress(row);
            } else {
                patchAddresses[patchCount++] = table.getAddress(row);
            }
        }
        if (rowCount > 0) {
            rowBuffer.addRows(rowAddresses, rowCount);
        }
        if (patchCount > 0) {
            patchBuffer.addRows(patchAddresses, patchCount);
        }
    }
}
