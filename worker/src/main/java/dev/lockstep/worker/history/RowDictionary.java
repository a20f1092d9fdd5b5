package dev.lockstep.worker.history;

import java.util.Arrays;

/** Numbered rows that a compressed block has inserted, to which its later retractions refer. */
final class RowDictionary {
    /** The number that no row has. */
    static final int ABSENT = 0;

    static final int NUMBER_BITS = 16;
    private static final int MAX_WORD_COUNT = 1 << 19;

    private long[] words = new long[1];
    private int columnCount;
    private int maxRowCount;
    private int rowCount;

    /** Empties the dictionary for rows of {@code newColumnCount} words. */
    void clear(int newColumnCount) {
        columnCount = newColumnCount;
        maxRowCount = Math.min((1 << NUMBER_BITS) - 1, MAX_WORD_COUNT / Math.max(1, columnCount));
        rowCount = 0;
    }

    /** Stores a row under {@code number}, or if that is absent under the next. Returns its number, which is absent if full. */
    int putRow(int number, long[][] columns, int rowIndex) {
        if (number == ABSENT) {
            if (rowCount == maxRowCount) {
                return ABSENT;
            }
            number = ++rowCount;
            if (words.length < (rowCount + 1) * columnCount) {
                words = Arrays.copyOf(words, 2 * (rowCount + 1) * columnCount);
            }
        }
        for (int column = 0; column < columnCount; column++) {
            words[number * columnCount + column] = columns[column][rowIndex];
        }
        return number;
    }

    /** Loads a row's first and last word, and returns a value that the caller must store to keep those loads. */
    long prefetchRow(int number) {
        return words[number * columnCount] + words[Math.clamp((number + 1L) * columnCount - 1, 0, words.length - 1)];
    }

    void loadRow(int number, long[][] columns, int rowIndex) {
        for (int column = 0; column < columnCount; column++) {
            columns[column][rowIndex] = words[number * columnCount + column];
        }
    }

    boolean matchesRow(int number, long[][] columns, int rowIndex) {
        long differentBits = 0;
        for (int column = 0; column < columnCount; column++) {
            differentBits |= words[number * columnCount + column] ^ columns[column][rowIndex];
        }
        return differentBits == 0;
    }
}
