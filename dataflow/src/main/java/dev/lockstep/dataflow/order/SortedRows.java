package dev.lockstep.dataflow.order;

import dev.lockstep.core.ValuePool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Distinct rows with nonzero weights, in an ordering. They lie back to back in a list of small sorted arrays, so a search of a
 * few dozen rows reads a few adjacent cache lines, where a tree would follow a pointer for each comparison.
 */
final class SortedRows {
    private static final int INITIAL_BLOCK_ROWS = 4;
    private static final int MAX_BLOCK_ROWS = 128;

    private final RowOrdering ordering;
    private final int width;
    private final int stride;
    private final @Nullable ValuePool retainingPool;

    /** No block is empty. */
    private final List<Block> blocks = new ArrayList<>(1);

    private int size;

    /** Each row's words, followed by its weight. */
    private static final class Block {
        long[] words;
        int end;

        Block(long[] words, int end) {
            this.words = words;
            this.end = end;
        }
    }

    /** @param retainingPool holds a reference to each handle of the rows; null if their source keeps the handles valid */
    SortedRows(RowOrdering ordering, @Nullable ValuePool retainingPool) {
        this.retainingPool = retainingPool;
        this.ordering = ordering;
        this.width = ordering.getWidth();
        this.stride = width + 1;
    }

    int getSize() {
        return size;
    }

    /** Returns the heap of one row in a block that is half full, which is the least for one of several blocks. */
    long estimateRowBytes() {
        return 2L * stride * Long.BYTES;
    }

    boolean isEmpty() {
        return size == 0;
    }

    long[] copyFirstRow() {
        return Arrays.copyOf(blocks.getFirst().words, width);
    }

    long[] copyLastRow() {
        Block block = blocks.getLast();
        return Arrays.copyOfRange(block.words, block.end - stride, block.end - 1);
    }

    long getFirstWeight() {
        return blocks.getFirst().words[width];
    }

    long getLastWeight() {
        return blocks.getLast().words[blocks.getLast().end - 1];
    }

    /** Returns whether the last row sorts after {@code row}. */
    boolean endsAfter(long[] row) {
        return size > 0 && compareLastRow(blocks.getLast(), row) > 0;
    }

    /** Returns the row's weight, or 0 if it is absent. */
    long getWeight(long[] row) {
        if (size == 0) {
            return 0;
        }
        Block block = blocks.get(findBlock(row));
        int offset = findRow(block, row);
        return offset < 0 ? 0 : block.words[offset + width];
    }

    /** Adds to a row's weight, and inserts or removes the row as needed. */
    void addWeight(long[] row, long weight) {
        if (weight == 0) {
            return;
        }
        if (size == 0) {
            blocks.add(new Block(new long[INITIAL_BLOCK_ROWS * stride], 0));
        }
        int blockIndex = findBlock(row);
        Block block = blocks.get(blockIndex);
        int offset = findRow(block, row);
        if (offset < 0) {
            insertRow(blockIndex, ~offset, row, weight);
            return;
        }
        block.words[offset + width] += weight;
        if (block.words[offset + width] == 0) {
            removeRow(blockIndex, offset);
        }
    }

    void removeLastRow() {
        removeRow(blocks.size() - 1, blocks.getLast().end - stride);
    }

    void removeAllRows() {
        while (size > 0) {
            removeLastRow();
        }
    }

    void forEachRow(ObjLongConsumer<long[]> visitor) {
        for (Block block : blocks) {
            for (int offset = 0; offset < block.end; offset += stride) {
                visitor.accept(Arrays.copyOfRange(block.words, offset, offset + width), block.words[offset + width]);
            }
        }
    }

    /** Returns the first block that does not end before {@code row}, or else the last one. */
    private int findBlock(long[] row) {
        int lower = 0;
        int upper = blocks.size() - 1;
        while (lower < upper) {
            int middle = (lower + upper) >>> 1;
            if (compareLastRow(blocks.get(middle), row) < 0) {
                lower = middle + 1;
            } else {
                upper = middle;
            }
        }
        return lower;
    }

    /** Returns the row's offset, or the complement of the offset at which it belongs. */
    private int findRow(Block block, long[] row) {
        int lower = 0;
        int upper = block.end / stride;
        while (lower < upper) {
            int middle = (lower + upper) >>> 1;
            int order = ordering.compareAt(block.words, middle * stride, row);
            if (order == 0) {
                return middle * stride;
            }
            if (order < 0) {
                lower = middle + 1;
            } else {
                upper = middle;
            }
        }
        return ~(lower * stride);
    }

    private int compareLastRow(Block block, long[] row) {
        return ordering.compareAt(block.words, block.end - stride, row);
    }

    private void insertRow(int blockIndex, int offset, long[] row, long weight) {
        Block block = blocks.get(blockIndex);
        for (int column = 0; retainingPool != null && column < width; column++) {
            retainingPool.retain(row[column]);
        }
        if (block.end == block.words.length) {
            block.words = Arrays.copyOf(block.words, Math.min(2 * block.end, MAX_BLOCK_ROWS * stride));
        }
        System.arraycopy(block.words, offset, block.words, offset + stride, block.end - offset);
        System.arraycopy(row, 0, block.words, offset, width);
        block.words[offset + width] = weight;
        block.end += stride;
        size++;
        if (block.end == MAX_BLOCK_ROWS * stride) {
            block.end /= 2;
            blocks.add(blockIndex + 1, new Block(Arrays.copyOfRange(block.words, block.end, 2 * block.end), block.end));
        }
    }

    private void removeRow(int blockIndex, int offset) {
        Block block = blocks.get(blockIndex);
        for (int column = 0; retainingPool != null && column < width; column++) {
            retainingPool.release(block.words[offset + column]);
        }
        block.end -= stride;
        System.arraycopy(block.words, offset + stride, block.words, offset, block.end - offset);
        size--;
        if (block.end == 0) {
            blocks.remove(blockIndex);
        } else if (blocks.size() > 1 && 2 * block.end < block.words.length) {
            block.words = Arrays.copyOf(block.words, block.end + block.end / stride / 2 * stride);
        }
    }
}
