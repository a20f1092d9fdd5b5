package dev.lockstep.state.index;

import java.util.Arrays;

/** A set of row ids. Unlike a {@link java.util.BitSet}, it can be prefetched, and copied without allocating. */
public final class RowBits {
    private static final int WORD_SHIFT = 6;

    private long[] words = new long[1];

    /** Makes room for the ids below {@code rowLimit}, which the other methods require. */
    public void ensureCapacity(int rowLimit) {
        int wordCount = 1 + (rowLimit >>> WORD_SHIFT);
        if (wordCount > words.length) {
            words = Arrays.copyOf(words, wordCount + wordCount / 8);
        }
    }

    public boolean contains(int row) {
        return (words[row >>> WORD_SHIFT] & (1L << row)) != 0;
    }

    public void add(int row) {
        words[row >>> WORD_SHIFT] |= 1L << row;
    }

    public void remove(int row) {
        words[row >>> WORD_SHIFT] &= ~(1L << row);
    }

    public void clear() {
        Arrays.fill(words, 0);
    }

    /** Adds all of {@code other}'s ids below {@code rowLimit}. */
    public void addAll(RowBits other, int rowLimit) {
        for (int index = 0; index <= rowLimit >>> WORD_SHIFT; index++) {
            words[index] |= other.words[index];
        }
    }

    /** Makes this the ids that both sets have. It must have none from {@code rowLimit} on. */
    public void setToIntersection(RowBits first, RowBits second, int rowLimit) {
        for (int index = 0; index <= rowLimit >>> WORD_SHIFT; index++) {
            words[index] = first.words[index] & second.words[index];
        }
    }

    /** Returns the lowest id that is at least {@code fromRow}, or -1. */
    public int findNext(int fromRow) {
        long mask = -1L << fromRow;
        for (int index = fromRow >>> WORD_SHIFT; index < words.length; index++, mask = -1) {
            if ((words[index] & mask) != 0) {
                return (index << WORD_SHIFT) + Long.numberOfTrailingZeros(words[index] & mask);
            }
        }
        return -1;
    }

    /** Returns the lowest id that is at least {@code fromRow} and not in the set. */
    int findNextAbsent(int fromRow) {
        long mask = -1L << fromRow;
        int index = fromRow >>> WORD_SHIFT;
        for (; index < words.length; index++, mask = -1) {
            if ((~words[index] & mask) != 0) {
                return (index << WORD_SHIFT) + Long.numberOfTrailingZeros(~words[index] & mask);
            }
        }
        return Math.max(fromRow, index << WORD_SHIFT);
    }

    /** Loads the bits of a block of rows into the cache; a negative id is ignored. */
    public void prefetch(int[] rows, int from, int to, ProbeBuffers buffers) {
        if (words.length < ProbeBuffers.MIN_PREFETCH_BYTES / Long.BYTES) {
            return;
        }
        int[] wordIndexes = buffers.selection;
        for (int index = from; index < to; index++) {
            wordIndexes[index - from] = Math.max(0, rows[index] >> WORD_SHIFT);
        }
        buffers.prefetcher.prefetchElements(words, wordIndexes, to - from);
    }
}
