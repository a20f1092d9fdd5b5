package dev.lockstep.state;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Handles;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.memory.BlockHeap;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The old rows of a large {@link DeltaTable}'s buckets, in blocks that are encoded by column as in a checkpoint. That takes
 * about a fifth of the memory, which is also what a restore has to fault in. The blocks are immutable and cold, so they are the first to spill. A block keeps the references to its rows'
 * handles, so decoding it yields the same words. A block with long values holds the words themselves, since those are smaller than the values.
 */
final class PackedRows {
    private static final int MAX_BLOCK_ROWS = 1024;
    private static final int MAX_BLOCK_HANDLE_BYTES = 1 << 19;

    private final BlockHeap heap;
    private final ValuePool pool;
    private final int width;
    private final ColumnCodec codec = new ColumnCodec();
    private final ByteWriter bytes = new ByteWriter();
    private long[] column = new long[0];
    private long[] blockWords = new long[0];
    private int rowCount;
    private long sizeBytes;

    /** Encoded rows, or if {@code hasRawWords} the words of each column. */
    record Block(int rowCount, int firstColumnBytes, int sizeBytes, long address, boolean hasRawWords) {}

    PackedRows(StateStore store, int width) {
        this.heap = store.getChunkHeap();
        this.pool = store.getPool();
        this.width = width;
    }

    int getRowCount() {
        return rowCount;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Adds the first {@code count} rows of {@code words} to a bucket's blocks. */
    void putRows(Bucket bucket, long[] words, int count) {
        int blockCount = Math.ceilDiv(count, MAX_BLOCK_ROWS);
        for (int from = 0, to; from < count; from = to) {
            to = Math.min(count, from + Math.ceilDiv(count, blockCount));
            boolean hasRawWords = hasLongValues(words, from, to);
            to = hasRawWords ? to : findBlockEnd(words, from, to);
            bucket.addBlock(encodeBlock(words, from, to, hasRawWords));
        }
        rowCount = Math.addExact(rowCount, count);
    }

    /** Moves all rows of a bucket's blocks to the start of {@code words}. */
    void takeRows(Bucket bucket, long[] words) {
        int offset = 0;
        for (Block block : bucket.blocks) {
            decodeBlock(block, words, offset);
            offset += block.rowCount() * width;
            heap.free(block.address(), block.sizeBytes());
            sizeBytes -= block.sizeBytes();
            rowCount -= block.rowCount();
        }
        bucket.clearBlocks();
    }

    /** Adds the rows of a bucket's blocks that start with {@code groupKey} to {@code found}. */
    void findRows(Bucket bucket, long[] groupKey, Consumer<long[]> found) {
        for (int index = 1; index < bucket.blocks.size(); index++) {
            heap.startRead(
                    bucket.blocks.get(index).address(), bucket.blocks.get(index).firstColumnBytes());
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

    void copyBlock(Block block, BlockBuffer target) {
        if (block.hasRawWords()) {
            long[] words = new long[block.rowCount() * width];
            decodeBlock(block, words, 0);
            for (int offset = 0; offset < words.length; offset += width) {
                target.addRow(words, offset);
            }
        } else {
            target.addBlock(new RowBlock(
                    RowBlock.Kind.ROWS, 0, block.rowCount(), heap.readBytes(block.address(), block.sizeBytes())));
        }
    }

    /** Returns {@code toRow}, or the earlier row at which long values have filled a block. */
    private int findBlockEnd(long[] words, int fromRow, int toRow) {
        if (Handles.areInline(words, fromRow * width, toRow * width)) {
            return toRow;
        }
        int offset = fromRow * width;
        for (long handleBytes = 0; offset < toRow * width && handleBytes < MAX_BLOCK_HANDLE_BYTES; offset++) {
            handleBytes += Words.isHandle(words[offset]) ? pool.getByteCount(words[offset]) : 0;
        }
        return Math.ceilDiv(offset, width);
    }

    /** Returns whether the rows' long values are larger than all their words. */
    private boolean hasLongValues(long[] words, int fromRow, int toRow) {
        if (Handles.areInline(words, fromRow * width, toRow * width)) {
            return false;
        }
        long valueBytes = Arrays.stream(words, fromRow * width, toRow * width)
                .map(word -> SharedValues.getSharedByteCount(word, pool))
                .sum();
        return valueBytes > (long) (toRow - fromRow) * width * Long.BYTES;
    }

    /** Returns a scratch array that starts with one column of the rows. */
    private long[] copyColumn(long[] words, int fromRow, int toRow, int columnIndex) {
        long[] columnWords = getColumn();
        for (int index = 0, offset = fromRow * width + columnIndex; index < toRow - fromRow; index++, offset += width) {
            columnWords[index] = words[offset];
        }
        return columnWords;
    }

    private Block encodeBlock(long[] words, int fromRow, int toRow, boolean hasRawWords) {
        int count = toRow - fromRow;
        int firstColumnBytes = 0;
        bytes.clear();
        for (int columnIndex = 0; columnIndex < width; columnIndex++) {
            long[] columnWords = copyColumn(words, fromRow, toRow, columnIndex);
            if (hasRawWords) {
                Arrays.stream(columnWords, 0, count).forEach(bytes::writeLong);
            } else {
                codec.encode(columnWords, 0, count, pool, bytes);
            }
            firstColumnBytes = columnIndex == 0 ? bytes.getSize() : firstColumnBytes;
        }
        sizeBytes += bytes.getSize();
        return new Block(
                count,
                firstColumnBytes,
                bytes.getSize(),
                heap.storeBytes(bytes.getArray(), 0, bytes.getSize()),
                hasRawWords);
    }

    private void decodeBlock(Block block, long[] words, int firstOffset) {
        ByteReader reader = readBytes(block, block.sizeBytes());
        for (int columnIndex = 0; columnIndex < width; columnIndex++) {
            long[] columnWords = decodeColumn(block, reader);
            for (int index = 0, offset = firstOffset + columnIndex;
                    index < block.rowCount();
                    index++, offset += width) {
                words[offset] = columnWords[index];
            }
        }
    }

    /** Returns a scratch array that starts with the next column of {@code reader}. */
    private long[] decodeColumn(Block block, ByteReader reader) {
        long[] columnWords = getColumn();
        if (block.hasRawWords()) {
            for (int index = 0; index < block.rowCount(); index++) {
                columnWords[index] = reader.readLong();
            }
        } else {
            codec.decode(reader, columnWords, 0, block.rowCount(), pool);
        }
        return columnWords;
    }

    private boolean startsAnyRow(Block block, long word) {
        long[] columnWords = decodeColumn(block, readBytes(block, block.firstColumnBytes()));
        for (int index = 0; index < block.rowCount(); index++) {
            if (columnWords[index] == word) {
                return true;
            }
        }
        return false;
    }

    /** Copies a block's first {@code length} bytes to {@link #bytes}. */
    private ByteReader readBytes(Block block, int length) {
        bytes.clear();
        byte[] array = bytes.reserve(length + Long.BYTES);
        heap.readBytes(block.address(), array, 0, length);
        return new ByteReader(array, 0, length);
    }

    private long[] getColumn() {
        if (column.length == 0) {
            column = new long[MAX_BLOCK_ROWS];
        }
        return column;
    }
}
