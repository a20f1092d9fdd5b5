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

    private long bitIndex;
    private long rowCount;

    PackedRows(int width, Scratch scratch) {
        this.scratch = scratch;
        this.charge = scratch.getHeap().openCharge(pages::clear);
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
        bitIndex = 0;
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
        pages.clear();
        charge.releaseAll();
    }

    private void writeBits(long bits, int bitCount) {
        for (int written = 0; written < bitCount; ) {
            int offset = (int) (bitIndex % Long.SIZE);
            if (bitIndex == (long) pages.size() * PAGE_WORDS * Long.SIZE) {
                charge.addBytes((long) PAGE_WORDS * Long.BYTES);
                pages.add(scratch.getWordArrays().takeArray(PAGE_WORDS));
                Arrays.fill(pages.getLast(), 0);
            }
            pages.getLast()[(int) (bitIndex / Long.SIZE % PAGE_WORDS)] |= bits >>> written << offset;
            int count = Math.min(bitCount - written, Long.SIZE - offset);
            written += count;
            bitIndex += count;
        }
    }

    private long readBits(int bitCount) {
        long bits = 0;
        for (int read = 0; read < bitCount; ) {
            int offset = (int) (bitIndex % Long.SIZE);
            long wordIndex = bitIndex / Long.SIZE;
            int count = Math.min(bitCount - read, Long.SIZE - offset);
            long word = pages.get((int) (wordIndex / PAGE_WORDS))[(int) (wordIndex % PAGE_WORDS)];
            bits |= ((word >>> offset) & (-1L >>> (Long.SIZE - count))) << read;
            read += count;
            bitIndex += count;
        }
        return bits;
    }
}
