package dev.lockstep.state.index;

import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import java.util.Objects;

/** A set of row ids, in native memory that counts towards the budget and does not spill. */
public final class RowBits {
    private static final int WORD_SHIFT = 6;
    private static final int MIN_WORD_COUNT = 8;

    private final Allocator allocator;
    private long address;
    private int wordCount;

    public RowBits(Allocator allocator) {
        this.allocator = allocator;
    }

    /** Makes room for the ids below {@code rowLimit}, which the methods that add and remove ids require. */
    public void ensureCapacity(int rowLimit) {
        int neededCount = 1 + (rowLimit >>> WORD_SHIFT);
        if (neededCount > wordCount) {
            grow(Math.max(MIN_WORD_COUNT, neededCount + neededCount / 8));
        }
    }

    public boolean contains(int row) {
        return row >>> WORD_SHIFT < wordCount && (Memory.getWord(address, row >>> WORD_SHIFT) & (1L << row)) != 0;
    }

    public void add(int row) {
        setWord(row >>> WORD_SHIFT, getWord(row >>> WORD_SHIFT) | 1L << row);
    }

    public void remove(int row) {
        setWord(row >>> WORD_SHIFT, getWord(row >>> WORD_SHIFT) & ~(1L << row));
    }

    public void clear() {
        Memory.clear(address, (long) wordCount * Long.BYTES);
    }

    /** Frees the memory, which leaves an empty set without capacity. */
    public void free() {
        if (wordCount > 0) {
            allocator.free(address);
            wordCount = 0;
        }
    }

    /** Adds all of {@code other}'s ids below {@code rowLimit}. */
    public void addAll(RowBits other, int rowLimit) {
        for (int index = 0; index < countWords(rowLimit); index++) {
            setWord(index, getWord(index) | other.getWord(index));
        }
    }

    /** Makes this the ids that both sets have. It must have none from {@code rowLimit} on. */
    public void setToIntersection(RowBits first, RowBits second, int rowLimit) {
        for (int index = 0; index < countWords(rowLimit); index++) {
            setWord(index, first.getWord(index) & second.getWord(index));
        }
    }

    /** Returns the lowest id that is at least {@code fromRow}, or -1. */
    public int findNext(int fromRow) {
        long mask = -1L << fromRow;
        for (int index = fromRow >>> WORD_SHIFT; index < wordCount; index++, mask = -1) {
            long bits = getWord(index) & mask;
            if (bits != 0) {
                return (index << WORD_SHIFT) + Long.numberOfTrailingZeros(bits);
            }
        }
        return -1;
    }

    /** Fills {@code rows} with the lowest ids that are at least {@code fromRow}, and returns their number. */
    public int listRows(int fromRow, int[] rows) {
        int count = 0;
        long mask = -1L << fromRow;
        for (int index = fromRow >>> WORD_SHIFT; index < wordCount && count < rows.length; index++, mask = -1) {
            for (long bits = getWord(index) & mask; bits != 0 && count < rows.length; bits &= bits - 1) {
                rows[count++] = (index << WORD_SHIFT) + Long.numberOfTrailingZeros(bits);
            }
        }
        return count;
    }

    /** Returns the lowest id that is at least {@code fromRow} and not in the set. */
    int findNextAbsent(int fromRow) {
        long mask = -1L << fromRow;
        int index = fromRow >>> WORD_SHIFT;
        for (; index < wordCount; index++, mask = -1) {
            long bits = ~getWord(index) & mask;
            if (bits != 0) {
                return (index << WORD_SHIFT) + Long.numberOfTrailingZeros(bits);
            }
        }
        return Math.max(fromRow, index << WORD_SHIFT);
    }

    /** Loads the bits of a block of rows into the cache; a negative id is ignored. */
    public void prefetch(int[] rows, int from, int to, ProbeBuffers buffers) {
        if (wordCount < ProbeBuffers.MIN_PREFETCH_BYTES / Long.BYTES) {
            return;
        }
        int[] wordIndexes = buffers.selection;
        for (int index = from; index < to; index++) {
            wordIndexes[index - from] = Math.clamp(rows[index] >> WORD_SHIFT, 0, wordCount - 1);
        }
        buffers.prefetcher.prefetchWords(address, wordIndexes, to - from);
    }

    private static int countWords(int rowLimit) {
        return Math.ceilDiv(rowLimit, Long.SIZE);
    }

    private void grow(int newWordCount) {
        long newAddress = allocator.allocate((long) newWordCount * Long.BYTES);
        Memory.copy(address, newAddress, (long) wordCount * Long.BYTES);
        free();
        address = newAddress;
        wordCount = newWordCount;
    }

    private long getWord(int index) {
        return Memory.getWord(address, Objects.checkIndex(index, wordCount));
    }

    private void setWord(int index, long word) {
        Memory.putWord(address, Objects.checkIndex(index, wordCount), word);
    }
}
