package dev.lockstep.state.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The unused ids below a {@link RowStorage}'s row limit. Only a few are listed; the others are found again in the bitmap of live rows. */
final class FreeRows {
    private static final int MAX_LISTED_COUNT = 4096;

    private final RowBits liveRows;
    private final IntArrayList listedRows = new IntArrayList();
    private int size;

    /** Where the next search for unlisted ids starts. It wraps around, so that no part of the bitmap is searched more than others. */
    private int searchRow;

    FreeRows(RowBits liveRows) {
        this.liveRows = liveRows;
    }

    int getSize() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Adds an id that has left the live rows. */
    void addRow(int row) {
        size++;
        if (listedRows.size() < MAX_LISTED_COUNT) {
            listedRows.add(row);
        }
    }

    /** Returns the id that {@link #takeRow} returns next. There must be one. */
    int peekRow(int rowLimit) {
        if (listedRows.isEmpty()) {
            while (listedRows.size() < Math.min(size, MAX_LISTED_COUNT)) {
                searchRow = liveRows.findNextAbsent(searchRow);
                if (searchRow < rowLimit) {
                    listedRows.add(searchRow++);
                } else {
                    searchRow = 0;
                }
            }
        }
        return listedRows.topInt();
    }

    /** Removes an id, which the caller must add to the live rows before the next call. */
    int takeRow(int rowLimit) {
        int row = peekRow(rowLimit);
        listedRows.popInt();
        size--;
        return row;
    }

    void clear() {
        listedRows.clear();
        size = 0;
        searchRow = 0;
    }
}
