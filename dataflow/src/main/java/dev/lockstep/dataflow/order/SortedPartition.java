package dev.lockstep.dataflow.order;

import com.google.common.math.LongMath;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A window partition's rows in order, duplicates repeated, with the searches that frames need. Each row is followed by the results
 * that the operator has emitted for it, which are retained. Rows lie back to back in blocks, so a change moves few of them.
 */
final class SortedPartition {
    /** The result of a row that has no output. No value has this word. */
    static final long NO_RESULT = Words.MIN_INLINE - 1;

    private static final long SEARCH_UNITS = 8 * WorkBudget.UNITS_PER_ROW;

    /** The property is for tests. */
    private static final int MAX_BLOCK_ROWS = Integer.getInteger("lockstep.windowBlockRows", 256);

    private final RowOrdering ordering;
    private final ValuePool pool;
    private final int width;
    private final int stride;
    private final List<Block> blocks = new ArrayList<>(1);

    /** The index of each block's first row, and then the number of rows. */
    private final IntArrayList blockStarts = IntArrayList.of(0, 0);

    /** The block of the last access, because accesses are mostly consecutive. */
    private Block current = new Block();

    private int currentIndex;
    private int currentStart;

    /** A change of a row's weight. */
    @SuppressWarnings("ArrayRecordComponent")
    record Change(long[] row, long weight) {}

    /** The aggregate of one block for one function: a word, which is retained, and a count. */
    record BlockAggregate(long value, long count) {}

    private static final class Block {
        long[] words = new long[0];
        int rowCount;

        /** By function; a cache that any change of the block clears. */
        @Nullable
        BlockAggregate @Nullable [] aggregates;
    }

    /** @param rows the initial rows, in order; they have no results yet */
    SortedPartition(RowOrdering ordering, int functionCount, List<long[]> rows, ValuePool pool) {
        this.ordering = ordering;
        this.pool = pool;
        this.width = ordering.getWidth();
        this.stride = width + functionCount;
        blocks.add(current);
        for (int index = 0; index < rows.size(); index++) {
            insertRow(advanceTo(index), rows.get(index));
        }
        updateBlockStarts(0);
    }

    int getSize() {
        return blockStarts.getInt(blockStarts.size() - 1);
    }

    long getWord(int row, int column) {
        int offset = seekRow(row);
        return current.words[offset + column];
    }

    long getResult(int row, int function) {
        return getWord(row, width + function);
    }

    void setResult(int row, int function, long word) {
        int offset = seekRow(row) + width + function;
        pool.retain(word);
        pool.release(current.words[offset]);
        current.words[offset] = word;
    }

    /** Returns the index after the block that starts at {@code row}, or -1 if none does. */
    int findBlockEnd(int row) {
        return seekRow(row) == 0 ? row + current.rowCount : -1;
    }

    /** Returns the aggregate of the block that starts at {@code row}, which {@code aggregator} computes unless it is cached. */
    BlockAggregate getBlockAggregate(int row, int function, Supplier<BlockAggregate> aggregator) {
        seekRow(row);
        if (current.aggregates == null) {
            current.aggregates = new BlockAggregate[stride - width];
        }
        @Nullable BlockAggregate[] aggregates = current.aggregates;
        BlockAggregate aggregate = aggregates[function];
        if (aggregate == null) {
            aggregate = aggregator.get();
            pool.retain(aggregate.value());
            aggregates[function] = aggregate;
        }
        return aggregate;
    }

    /**
     * Returns the first index that satisfies a predicate that holds from some index on, or the size. The time is logarithmic in the
     * result's distance from {@code nearIndex}.
     */
    int findFirstIndex(int nearIndex, IntPredicate predicate) {
        int low = nearIndex;
        int high = nearIndex;
        for (int step = 1; high < getSize() && !predicate.test(high); step *= 2) {
            low = high + 1;
            high = Math.min(getSize(), high + step);
        }
        for (int step = 1; low > 0 && low <= nearIndex && predicate.test(low - 1); step *= 2) {
            high = low - 1;
            low = Math.max(0, low - step);
        }
        return search(low, high, predicate);
    }

    boolean isFirstPeer(int row) {
        return row == 0 || !arePeers(row - 1, row);
    }

    int findPeerStart(int row) {
        return isFirstPeer(row) ? row : findFirstIndex(row, index -> arePeers(index, row));
    }

    /** Returns the index after the row's last peer. */
    int findPeerEnd(int row) {
        return row + 1 == getSize() || isFirstPeer(row + 1)
                ? row + 1
                : findFirstIndex(row + 1, index -> !arePeers(index, row));
    }

    /** Compares a row's first sort key with {@code word}. */
    int compareFirstKey(int row, long word) {
        int offset = seekRow(row);
        return ordering.compareFirstKey(current.words, offset, word);
    }

    /** Returns the changes of {@code partition} in the order of the rows. */
    List<Change> sortChanges(Partition partition) {
        List<Change> changes = new ArrayList<>();
        partition.forEachChange((words, weight) -> changes.add(new Change(words.clone(), weight)));
        changes.sort(Comparator.comparing(Change::row, ordering::compareCharged));
        return changes;
    }

    /**
     * Applies sorted changes, and returns for each the new index at which its copies were inserted or removed. Copies are
     * interchangeable, so it changes the last ones, which leaves the results of the others as they are.
     *
     * @param removalListener receives the words and results of each removed row
     */
    int[] applyChanges(List<Change> changes, Consumer<long[]> removalListener) {
        int[] indexes = new int[changes.size()];
        long growth = 0;
        for (int position = 0, end = getSize(); position < indexes.length; position++) {
            Change change = changes.get(position);
            end = findRowEnd(change.row(), end);
            indexes[position] = (int) (end + growth + Math.min(0, change.weight()));
            growth = Math.addExact(growth, change.weight());
            Partition.checkRowCount(LongMath.saturatedAdd(getSize(), growth));
        }
        seekRow(indexes[0]);
        int firstBlockIndex = currentIndex;
        for (int position = 0; position < indexes.length; position++) {
            Change change = changes.get(position);
            WorkBudget.chargeCurrent(Math.abs(change.weight()) * WorkBudget.UNITS_PER_ROW);
            for (int copy = 0; copy < change.weight(); copy++) {
                insertRow(advanceTo(indexes[position] + copy), change.row());
            }
            for (int copy = 0; copy > change.weight(); copy--) {
                removeRow(advanceTo(indexes[position]), removalListener);
            }
        }
        updateBlockStarts(firstBlockIndex);
        return indexes;
    }

    /** Releases the results and aggregates, after which the partition must not be used. */
    void release() {
        for (Block block : blocks) {
            clearAggregates(block);
            for (int row = 0; row < block.rowCount; row++) {
                releaseResults(block, row);
            }
        }
    }

    /** Returns the index after the last copy of {@code row}, or where it would be inserted, which is often {@code likelyIndex}. */
    private int findRowEnd(long[] row, int likelyIndex) {
        IntPredicate isAfter = index -> {
            int offset = seekRow(index);
            return ordering.compareAt(current.words, offset, row) > 0;
        };
        if (likelyIndex == getSize() && (likelyIndex == 0 || !isAfter.test(likelyIndex - 1))) {
            return likelyIndex;
        }
        int block = search(1, blocks.size(), index -> ordering.compareAt(blocks.get(index).words, 0, row) > 0) - 1;
        return search(blockStarts.getInt(block), blockStarts.getInt(block + 1), isAfter);
    }

    private static int search(int from, int to, IntPredicate predicate) {
        WorkBudget.chargeCurrent(SEARCH_UNITS);
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private boolean arePeers(int firstRow, int secondRow) {
        int firstOffset = seekRow(firstRow);
        long[] firstWords = current.words;
        int secondOffset = seekRow(secondRow);
        return ordering.arePeers(firstWords, firstOffset, current.words, secondOffset);
    }

    /** Makes the row's block current, and returns the offset of the row's words in it. The size belongs to the last block. */
    private int seekRow(int row) {
        if (row < currentStart || row >= currentStart + current.rowCount) {
            int found = Arrays.binarySearch(blockStarts.elements(), 0, blocks.size(), row);
            int index = found >= 0 ? found : ~found - 1;
            selectBlock(index, blockStarts.getInt(index));
        }
        return (row - currentStart) * stride;
    }

    /** Moves forward to the block of {@code row} without {@link #blockStarts}, and returns the row's index in it. */
    private int advanceTo(int row) {
        while (row >= currentStart + current.rowCount && currentIndex + 1 < blocks.size()) {
            selectBlock(currentIndex + 1, currentStart + current.rowCount);
        }
        return row - currentStart;
    }

    private void selectBlock(int index, int start) {
        current = blocks.get(index);
        currentIndex = index;
        currentStart = start;
    }

    /** Inserts a row at {@code index} of the current block, and splits that if it is then full. */
    private void insertRow(int index, long[] row) {
        clearAggregates(current);
        if (current.words.length == current.rowCount * stride) {
            current.words = Arrays.copyOf(current.words, Math.min(MAX_BLOCK_ROWS, 2 * current.rowCount + 4) * stride);
        }
        int offset = index * stride;
        System.arraycopy(current.words, offset, current.words, offset + stride, current.rowCount++ * stride - offset);
        System.arraycopy(row, 0, current.words, offset, width);
        Arrays.fill(current.words, offset + width, offset + stride, NO_RESULT);
        if (current.rowCount == MAX_BLOCK_ROWS) {
            Block next = new Block();
            next.rowCount = index == MAX_BLOCK_ROWS - 1 && currentIndex == blocks.size() - 1 ? 1 : MAX_BLOCK_ROWS / 2;
            current.rowCount -= next.rowCount;
            next.words = Arrays.copyOfRange(current.words, current.rowCount * stride, MAX_BLOCK_ROWS * stride);
            blocks.add(currentIndex + 1, next);
        }
    }

    private void removeRow(int index, Consumer<long[]> listener) {
        int offset = index * stride;
        long[] removed = Arrays.copyOfRange(current.words, offset, offset + stride);
        clearAggregates(current);
        releaseResults(current, index);
        System.arraycopy(current.words, offset + stride, current.words, offset, --current.rowCount * stride - offset);
        if (3 * current.rowCount * stride < current.words.length) {
            current.words = Arrays.copyOf(current.words, current.rowCount * stride);
        }
        listener.accept(removed);
    }

    /** Removes the empty blocks from {@code firstIndex} on, unless no other remains, and recomputes the starts of the rest. */
    private void updateBlockStarts(int firstIndex) {
        blocks.subList(firstIndex, blocks.size()).removeIf(block -> block.rowCount == 0);
        if (blocks.isEmpty()) {
            blocks.add(new Block());
        }
        blockStarts.size(firstIndex + 1);
        for (int index = firstIndex; index < blocks.size(); index++) {
            blockStarts.add(getSize() + blocks.get(index).rowCount);
        }
        selectBlock(0, 0);
    }

    private void releaseResults(Block block, int index) {
        for (int offset = index * stride + width; offset < (index + 1) * stride; offset++) {
            pool.release(block.words[offset]);
        }
    }

    private void clearAggregates(Block block) {
        if (block.aggregates != null) {
            for (BlockAggregate aggregate : block.aggregates) {
                pool.release(aggregate == null ? 0 : aggregate.value());
            }
            block.aggregates = null;
        }
    }
}
