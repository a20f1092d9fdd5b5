package dev.lockstep.state;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.index.KeyIndex;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.index.RowStorage;
import dev.lockstep.state.memory.Memory;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The old rows of a large {@link DeltaTable}'s buckets, in blocks that are encoded by column as in a checkpoint. That takes
 * about a fifth of the memory, which is also what a restore has to fault in. A block keeps the references to its rows'
 * handles, so decoding it yields the same words.
 */
final class PackedRows {
    private static final int MAX_BLOCK_ROWS = 1024;
    private static final int CELL_BYTES = 512;

    private final RowStorage cells;
    private final ProbeBuffers buffers;
    private final ValuePool pool;
    private final int width;
    private final ColumnCodec codec = new ColumnCodec();
    private final ByteWriter bytes = new ByteWriter();
    private long[] column = new long[0];
    private long[] blockWords = new long[0];
    private int rowCount;

    /** Encoded rows, whose bytes are spread over {@code cells}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Block(int rowCount, int firstColumnBytes, int sizeBytes, int[] cells) {}

    PackedRows(StateStore store, int width) {
        this.cells = new RowStorage(store.getAllocator(), CELL_BYTES / Long.BYTES);
        this.buffers = store.getProbeBuffers();
        this.pool = store.getPool();
        this.width = width;
    }

    int getRowCount() {
        return rowCount;
    }

    long getSizeBytes() {
        return cells.getSizeBytes();
    }

    /** Adds the first {@code count} rows of {@code words} to a bucket's blocks. */
    void putRows(Bucket bucket, long[] words, int count) {
        int blockCount = Math.ceilDiv(count, MAX_BLOCK_ROWS);
        for (int index = 0; index < blockCount; index++) {
            bucket.addBlock(encodeBlock(words, count * index / blockCount, count * (index + 1) / blockCount));
        }
        rowCount = Math.addExact(rowCount, count);
    }

    /** Moves all rows of a bucket's blocks to the start of {@code words}. */
    void takeRows(Bucket bucket, long[] words) {
        int offset = 0;
        for (Block block : bucket.blocks) {
            decodeBlock(block, words, offset);
            offset += block.rowCount() * width;
            Arrays.stream(block.cells()).forEach(cells::freeRow);
            rowCount -= block.rowCount();
        }
        bucket.clearBlocks();
    }

    /** Adds the rows of a bucket's blocks that start with {@code groupKey} to {@code found}. */
    void findRows(Bucket bucket, long[] groupKey, Consumer<long[]> found) {
        for (Block block : bucket.blocks) {
            prefetchCells(block, block.firstColumnBytes());
        }
        for (Block block : bucket.blocks) {
            if (groupKey.length > 0 && !startsAnyRow(block, groupKey[0])) {
                continue;
            }
            if (blockWords.length == 0) {
                blockWords = new long[MAX_BLOCK_ROWS * width];
            }
            decodeBlock(block, blockWords, 0);
            for (int offset = 0; offset < block.rowCount() * width; offset += width) {
                if (Arrays.equals(blockWords, offset, offset + groupKey.length, groupKey, 0, groupKey.length)) {
                    found.accept(Arrays.copyOfRange(blockWords, offset, offset + width));
                }
            }
        }
    }

    RowBlock copyBlock(Block block) {
        prefetchCells(block, block.sizeBytes());
        readBytes(block, block.sizeBytes());
        return new RowBlock(RowBlock.Kind.ROWS, 0, block.rowCount(), bytes.toByteArray());
    }

    void free() {
        cells.free();
    }

    private Block encodeBlock(long[] words, int fromRow, int toRow) {
        int count = toRow - fromRow;
        long[] columnWords = getColumn();
        int firstColumnBytes = 0;
        bytes.clear();
        for (int columnIndex = 0; columnIndex < width; columnIndex++) {
            for (int index = 0, offset = fromRow * width + columnIndex; index < count; index++, offset += width) {
                columnWords[index] = words[offset];
            }
            codec.encode(columnWords, 0, count, pool, bytes);
            firstColumnBytes = columnIndex == 0 ? bytes.getSize() : firstColumnBytes;
        }
        int[] cellIds = new int[Math.ceilDiv(bytes.getSize(), CELL_BYTES)];
        byte[] array = bytes.reserve(CELL_BYTES);
        for (int index = 0; index < cellIds.length; index++) {
            cellIds[index] = cells.allocateUninitializedRow();
        }
        Block block = new Block(count, firstColumnBytes, bytes.getSize(), cellIds);
        prefetchCells(block, block.sizeBytes());
        for (int index = 0; index < cellIds.length; index++) {
            Memory.putBytes(cells.getAddress(cellIds[index]), array, index * CELL_BYTES, CELL_BYTES);
        }
        return block;
    }

    private void decodeBlock(Block block, long[] words, int firstOffset) {
        prefetchCells(block, block.sizeBytes());
        ByteReader reader = readBytes(block, block.sizeBytes());
        long[] columnWords = getColumn();
        for (int columnIndex = 0; columnIndex < width; columnIndex++) {
            codec.decode(reader, columnWords, 0, block.rowCount(), pool);
            for (int index = 0, offset = firstOffset + columnIndex;
                    index < block.rowCount();
                    index++, offset += width) {
                words[offset] = columnWords[index];
            }
        }
    }

    private boolean startsAnyRow(Block block, long word) {
        long[] columnWords = getColumn();
        codec.decode(readBytes(block, block.firstColumnBytes()), columnWords, 0, block.rowCount(), pool);
        for (int index = 0; index < block.rowCount(); index++) {
            if (columnWords[index] == word) {
                return true;
            }
        }
        return false;
    }

    private void prefetchCells(Block block, int sizeBytes) {
        int count = Math.ceilDiv(sizeBytes, CELL_BYTES);
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            cells.prefetchRows(block.cells(), from, Math.min(count, from + KeyIndex.BLOCK_SIZE), buffers);
        }
    }

    /** Copies a block's first {@code sizeBytes} to {@link #bytes}. */
    private ByteReader readBytes(Block block, int sizeBytes) {
        bytes.clear();
        byte[] array = bytes.reserve(sizeBytes + CELL_BYTES);
        for (int offset = 0; offset < sizeBytes; offset += CELL_BYTES) {
            Memory.getBytes(cells.getAddress(block.cells()[offset / CELL_BYTES]), array, offset, CELL_BYTES);
        }
        bytes.setSize(sizeBytes);
        return new ByteReader(array, 0, sizeBytes);
    }

    private long[] getColumn() {
        if (column.length == 0) {
            column = new long[MAX_BLOCK_ROWS];
        }
        return column;
    }
}
