package dev.lockstep.dataflow.runtime;

import com.google.common.math.IntMath;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.codegen.KeyHash;
import java.util.Arrays;

/**
 * Numbers distinct keys in the order of their first occurrence, faster than {@link RepeatedKeys} if most have occurred before. It holds memory only while it is not empty.
 *
 * <p>A chunk passes through short loops that each do one thing for all rows, so that only hash collisions cost
 * mispredicted branches: hash the keys, search two slots for each hash, insert the hashes that were not found, and compare
 * the keys column by column. A slot is the hash's low bits followed by the key's number plus 1, or 0 if it is empty.
 */
final class KeyTable {
    private static final int MIN_CAPACITY = 32;
    private static final int MAX_INITIAL_CAPACITY = 1 << 16;
    private static final int SLOTS_PER_KEY = 4;

    private static final long[] NO_WORDS = {};
    private static final int[] NO_SLOTS = {};

    private final int keyWidth;
    private final Scratch scratch;
    private final HeapLedger.Charge charge;

    /** By key number: the key's words, and then words that belong to the owner and are 0 for a new key. */
    private final long[][] columns;

    private int[] slots = NO_SLOTS;
    private int numberBits;
    private int size;
    private int previousSize;

    /** @param valueWidth the number of words that the owner stores with each key */
    KeyTable(int keyWidth, int valueWidth, Scratch scratch) {
        this.keyWidth = keyWidth;
        this.scratch = scratch;
        this.charge = scratch.getHeap().openCharge(this::clear);
        columns = new long[keyWidth + valueWidth][];
        Arrays.fill(columns, NO_WORDS);
    }

    int getSize() {
        return size;
    }

    /** Returns a key or value column, which {@link #numberKeys} may replace. */
    long[] getColumn(int column) {
        return columns[column];
    }

    /** Sets {@code numbers} to the number of each row's key, which is in the chunk's leading columns. */
    void numberKeys(Batch rows, int[] numbers) {
        long mark = scratch.getMark();
        int count = rows.getRowCount();
        if (slots.length == 0) {
            grow();
        }
        int[] hashes = hashKeys(rows.getColumns(), count);
        int[] absentRows = scratch.allocateIndexes();

        int absentCount = count;
        if (size == 0) {
            Scratch.listAllRows(absentRows, count);
        } else {
            absentCount = findHashes(hashes, count, numbers, absentRows);
        }
        int oldSize = size;
        for (int from = 0; from < absentCount; ) {
            if (size == getCapacity()) {
                grow();
            }
            from = insertHashes(rows, hashes, absentRows, from, absentCount, numbers);
        }

        if (size - oldSize < count && !hasKeys(rows, numbers)) {
            resolveCollisions(rows, hashes, numbers);
        }
        scratch.release(mark);
    }

    private void releaseSlots() {
        scratch.getSlotArrays().returnArray(slots, slots.length);
        slots = NO_SLOTS;
    }

    void clear() {
        releaseSlots();
        for (int column = 0; column < columns.length; column++) {
            replaceColumn(column, NO_WORDS);
        }
        charge.releaseAll();
        previousSize = size;
        size = 0;
    }

    private int[] hashKeys(long[][] keyColumns, int count) {
        int[] hashes = scratch.allocateIndexes();
        KeyHash.hashColumns(keyColumns, keyWidth, count, scratch.allocateColumn(), hashes);
        return hashes;
    }

    /** Numbers the rows whose hash is in its first two slots, lists the others, and returns their count. */
    private int findHashes(int[] hashes, int count, int[] numbers, int[] absentRows) {
        int[] table = slots;
        int mask = table.length - 1;
        int shift = Integer.numberOfLeadingZeros(mask);
        int bits = numberBits;

        // Subtracting the base leaves a matching slot's key number, and more than any number of another slot, unsigned.
        for (int row = 0; row < count; row++) {
            int base = (hashes[row] << bits) + 1 + Integer.MIN_VALUE;
            int slot = hashes[row] >>> shift;
            numbers[row] = Math.min(table[slot & mask] - base, table[(slot + 1) & mask] - base) - Integer.MIN_VALUE;
        }
        int absentCount = 0;
        long lastNumber = size - 1L;
        for (int row = 0; row < count; row++) {
            absentRows[absentCount] = row;
            absentCount += (int) ((lastNumber - Integer.toUnsignedLong(numbers[row])) >>> (Long.SIZE - 1));
        }
        return absentCount;
    }

    /** Numbers {@code absentRows[from..to)} by hash alone and appends the new keys, until the table is full; returns the next index. */
    private int insertHashes(Batch rows, int[] hashes, int[] absentRows, int from, int to, int[] numbers) {
        int[] table = slots;
        int mask = table.length - 1;
        int shift = Integer.numberOfLeadingZeros(mask);
        int bits = numberBits;
        int oldSize = size;
        int newSize = size;
        int capacity = getCapacity();
        int index = from;
        for (; index < to && newSize < capacity; index++) {
            int row = absentRows[index];
            int tag = hashes[row] << bits;
            int slot = hashes[row] >>> shift;
            int content = table[slot & mask];
            while (content != 0 && (content ^ tag) >>> bits != 0) {
                content = table[++slot & mask];
            }
            if (content == 0) {
                absentRows[from + newSize - oldSize] = row;
                content = tag | ++newSize;
                table[slot & mask] = content;
            }
            numbers[row] = content - tag - 1;
        }
        appendKeys(rows, absentRows, from, newSize - oldSize);
        return index;
    }

    private void appendKeys(Batch rows, int[] newRows, int from, int count) {
        int offset = size;
        for (int column = 0; column < keyWidth; column++) {
            long[] source = rows.getColumn(column);
            long[] target = columns[column];
            for (int index = 0; index < count; index++) {
                target[offset + index] = source[newRows[from + index]];
            }
        }
        for (int column = keyWidth; column < columns.length; column++) {
            Arrays.fill(columns[column], offset, offset + count, 0);
        }
        size += count;
    }

    private boolean hasKeys(Batch rows, int[] numbers) {
        long difference = 0;
        for (int column = 0; column < keyWidth; column++) {
            long[] words = rows.getColumn(column);
            long[] stored = columns[column];
            for (int row = 0; row < rows.getRowCount(); row++) {
                difference |= stored[numbers[row]] ^ words[row];
            }
        }
        return difference == 0;
    }

    /** Renumbers the rows that got the number of another key with the same hash. */
    private void resolveCollisions(Batch rows, int[] hashes, int[] numbers) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (hasKey(numbers[row], rows, row)) {
                continue;
            }
            if (size == getCapacity()) {
                grow();
            }
            int slot = getHomeSlot(hashes[row]);
            while (slots[slot] != 0 && !hasKey(getNumber(slot), rows, row)) {
                slot = (slot + 1) & (slots.length - 1);
            }
            if (slots[slot] == 0) {
                slots[slot] = hashes[row] << numberBits | (size + 1);
                appendKeys(rows, new int[] {row}, 0, 1);
            }
            numbers[row] = getNumber(slot);
        }
    }

    private boolean hasKey(int number, Batch rows, int row) {
        for (int column = 0; column < keyWidth; column++) {
            if (columns[column][number] != rows.getWord(column, row)) {
                return false;
            }
        }
        return true;
    }

    private int getHomeSlot(int hash) {
        return hash >>> Integer.numberOfLeadingZeros(slots.length - 1);
    }

    private int getNumber(int slot) {
        return (slots[slot] & ((1 << numberBits) - 1)) - 1;
    }

    private int getCapacity() {
        return slots.length / SLOTS_PER_KEY;
    }

    private void grow() {
        int expectedCapacity = Math.clamp(previousSize + previousSize / 8L, MIN_CAPACITY, MAX_INITIAL_CAPACITY);
        int capacity = Math.max(2 * getCapacity(), IntMath.ceilingPowerOfTwo(expectedCapacity));
        charge.addBytes(
                (long) (capacity - getCapacity()) * (columns.length * Long.BYTES + SLOTS_PER_KEY * Integer.BYTES));
        for (int column = 0; column < columns.length; column++) {
            long[] words = scratch.getWordArrays().takeArray(capacity);
            System.arraycopy(columns[column], 0, words, 0, size);
            replaceColumn(column, words);
        }
        releaseSlots();
        slots = scratch.getSlotArrays().takeArray(Math.multiplyExact(SLOTS_PER_KEY, capacity));
        Arrays.fill(slots, 0);
        numberBits = Integer.numberOfTrailingZeros(capacity) + 1;
        for (int from = 0; from < size; from += Scratch.CHUNK_ROWS) {
            rehashKeys(from, Math.min(Scratch.CHUNK_ROWS, size - from));
        }
    }

    private void rehashKeys(int from, int count) {
        long mark = scratch.getMark();
        int[] hashes = hashKeys(copyColumns(keyWidth, from, count), count);
        for (int index = 0; index < count; index++) {
            int slot = getHomeSlot(hashes[index]);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = hashes[index] << numberBits | (from + index + 1);
        }
        scratch.release(mark);
    }

    /** Returns the leading columns of {@code count} keys from number {@code from} on, in scratch arrays. */
    private long[][] copyColumns(int columnCount, int from, int count) {
        long[][] copies = scratch.allocateColumns(columnCount);
        for (int column = 0; column < columnCount; column++) {
            System.arraycopy(columns[column], from, copies[column], 0, count);
        }
        return copies;
    }

    private void replaceColumn(int column, long[] words) {
        scratch.getWordArrays().returnArray(columns[column], columns[column].length);
        columns[column] = words;
    }
}
