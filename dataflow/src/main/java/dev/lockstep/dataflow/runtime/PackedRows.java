package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rows that an operator holds for part of a timestamp, in a fraction of their size. Each word is stored as its difference
 * from the word above it: a bit length, and that many bits. Handles are not retained.
 */
final class PackedRows {
    private static final int PAGE_WORDS = 1024;
    private static final int LENGTH_BITS = 7;

    private final Scratch scratch;
    private final HeapLedger.Charge charge;
    private final List<long[]> pages = new ArrayList<>();

    /** The last row's words, followed by its weight. */
    private final long[] previousWords;

    private long[] page = {};
    private int wordIndex;
    private int nextPageIndex;

    /** The bits that are not yet in a page, or that have been read from one but not returned; fewer than 64. */
    private long pendingBits;

    private int pendingBitCount;
    private long rowCount;

    PackedRows(int width, Scratch scratch) {
        this.scratch = scratch;
        this.charge = scratch.getHeap().openCharge(this::discardPages);
        this.previousWords = new long[width + 1];
    }

    void appendRow(Batch rows, int row) {
        for (int column = 0; column < previousWords.length; column++) {
            long word = column < rows.getColumnCount() ? rows.getWord(column, row) : rows.getWeight(row);
            long difference = word - previousWords[column];
            long zigzag = (difference << 1) ^ (difference >> (Long.SIZE - 1));
            int bitCount = Long.SIZE - Long.numberOfLeadingZeros(zigzag);
            writeBits(bitCount, LENGTH_BITS);
            writeBits(zigzag, bitCount);
            previousWords[column] = word;
        }
        rowCount++;
    }

    /** Passes the rows to {@code consumer} in chunks and frees them. The instance cannot be used again. */
    void drain(Consumer<Batch> consumer) {
        long mark = scratch.getMark();
        Batch chunk = scratch.allocateBatch(previousWords.length - 1);
        Arrays.fill(previousWords, 0);
        if (pendingBitCount > 0) {
            appendWord(pendingBits);
        }
        wordIndex = page.length;
        pendingBits = 0;
        pendingBitCount = 0;
        for (long remaining = rowCount; remaining > 0; remaining--) {
            for (int column = 0; column < previousWords.length; column++) {
                long zigzag = readBits((int) readBits(LENGTH_BITS));
                previousWords[column] += (zigzag >>> 1) ^ -(zigzag & 1);
            }
            chunk.appendRow(previousWords, previousWords[previousWords.length - 1]);
            if (chunk.getRowCount() == Scratch.CHUNK_ROWS || remaining == 1) {
                consumer.accept(chunk);
                chunk.clear();
            }
        }
        scratch.release(mark);
        pages.forEach(page -> scratch.getWordArrays().returnArray(page, PAGE_WORDS));
        discardPages();
        charge.releaseAll();
    }

    private void discardPages() {
        pages.clear();
        page = new long[0];
        wordIndex = 0;
    }

    private void writeBits(long bits, int bitCount) {
        pendingBits |= bits << pendingBitCount;
        pendingBitCount += bitCount;
        if (pendingBitCount >= Long.SIZE) {
            appendWord(pendingBits);
            pendingBitCount -= Long.SIZE;
            pendingBits = bits >>> 1 >>> (bitCount - pendingBitCount - 1);
        }
    }

    private void appendWord(long word) {
        if (wordIndex == page.length) {
            charge.addBytes((long) PAGE_WORDS * Long.BYTES);
            page = scratch.getWordArrays().takeArray(PAGE_WORDS);
            pages.add(page);
            wordIndex = 0;
        }
        page[wordIndex++] = word;
    }

    private long readBits(int bitCount) {
        long bits = pendingBits;
        if (bitCount <= pendingBitCount) {
            pendingBits >>>= bitCount;
            pendingBitCount -= bitCount;
            return bits & ~(-1L << bitCount);
        }
        if (wordIndex == page.length) {
            page = pages.get(nextPageIndex++);
            wordIndex = 0;
        }
        long word = page[wordIndex++];
        bits |= word << pendingBitCount;
        pendingBits = word >>> 1 >>> (bitCount - pendingBitCount - 1);
        pendingBitCount += Long.SIZE - bitCount;
        return bits & (-1L >>> (Long.SIZE - bitCount));
    }
}
