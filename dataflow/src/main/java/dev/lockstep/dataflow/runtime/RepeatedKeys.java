package dev.lockstep.dataflow.runtime;

import com.google.common.math.IntMath;
import dev.lockstep.core.Hashing;
import java.util.Arrays;

/**
 * The rows of a batch whose key occurs in an earlier row, each with the first row of that key.
 *
 * <p>No loop has a branch that depends on the data, and the hash table is never cleared. Each row writes its index to the slot of
 * its hash, the last row first, and then reads that slot. It finds the first row with its own hash, or else takes part in another
 * round with other slots. Only the repeated rows then compare their keys.
 */
public final class RepeatedKeys implements AutoCloseable {
    private static final int SLOTS_PER_ROW = 2;

    /** The size of the hashes, the slots and four arrays of indexes. */
    static final int BYTES_PER_ROW = Long.BYTES + (SLOTS_PER_ROW + 4) * Integer.BYTES;

    private static final int MIN_CAPACITY = 4096;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Scratch scratch;
    private final int rowCount;
    private final int[] firstRows;
    private final int[] repeatedRows;
    private final int[] originalRows;

    /** The rows of the next round, and later the result of {@link #listFirstRows}. */
    private final int[] selection;

    private int repeatedCount;

    /** Searches the first {@code rowCount} rows of {@code keyColumns}. */
    public RepeatedKeys(long[][] keyColumns, int rowCount, Scratch scratch) {
        this.scratch = scratch;
        this.rowCount = rowCount;
        int capacity = IntMath.ceilingPowerOfTwo(Math.max(MIN_CAPACITY, rowCount));
        firstRows = scratch.getSlotArrays().takeArray(capacity);
        repeatedRows = scratch.getSlotArrays().takeArray(capacity);
        originalRows = scratch.getSlotArrays().takeArray(capacity);
        selection = scratch.getSlotArrays().takeArray(capacity);
        if (keyColumns.length == 1) {
            matchHashes(keyColumns[0]);
            return;
        }
        long[] hashes = scratch.getWordArrays().takeArray(capacity);
        hashKeys(keyColumns, hashes);
        matchHashes(hashes);
        for (long seed = Hashing.SEED; !haveEqualKeys(keyColumns); seed *= MULTIPLIER) {
            rehashKeys(keyColumns, seed, hashes);
            matchHashes(hashes);
        }
        scratch.getWordArrays().returnArray(hashes, capacity);
    }

    public int getRepeatedCount() {
        return repeatedCount;
    }

    public int getKeyCount() {
        return rowCount - repeatedCount;
    }

    /** Returns an array that starts with the repeated rows, in no particular order. */
    public int[] getRepeatedRows() {
        return repeatedRows;
    }

    /** Returns, for each of the {@link #getRepeatedRows}, the first row with its key. */
    public int[] getOriginalRows() {
        return originalRows;
    }

    /** Returns, for each row, the first row with its key. */
    public int[] getFirstRows() {
        return firstRows;
    }

    /** Returns an array that starts with the first row of each key, in ascending order. */
    public int[] listFirstRows() {
        int[] firsts = firstRows;
        int[] listed = selection;
        for (int row = 0, count = 0; row < rowCount; row++) {
            listed[count] = row;
            count += (row - 1 - firsts[row]) >>> (Integer.SIZE - 1);
        }
        return listed;
    }

    /** Returns the number of each row's key, in the order of first occurrence. It overwrites the result of {@link #listFirstRows}. */
    public int[] numberKeys() {
        int[] firsts = firstRows;
        int[] numbers = selection;
        for (int row = 0, count = 0; row < rowCount; row++) {
            numbers[row] = count;
            numbers[row] = numbers[firsts[row]];
            count += (row - 1 - firsts[row]) >>> (Integer.SIZE - 1);
        }
        return numbers;
    }

    /** Recycles the arrays. */
    @Override
    public void close() {
        scratch.getSlotArrays().returnArray(selection, selection.length);
        scratch.getSlotArrays().returnArray(originalRows, originalRows.length);
        scratch.getSlotArrays().returnArray(repeatedRows, repeatedRows.length);
        scratch.getSlotArrays().returnArray(firstRows, firstRows.length);
    }

    private void hashKeys(long[][] keyColumns, long[] hashes) {
        if (keyColumns.length == 0) {
            Arrays.fill(hashes, 0, rowCount, 0);
        }
        for (int column = 1; column < keyColumns.length; column++) {
            long[] prefixes = column == 1 ? keyColumns[0] : hashes;
            long[] words = keyColumns[column];
            for (int row = 0; row < rowCount; row++) {
                hashes[row] = fold(prefixes[row]) * MULTIPLIER + words[row];
            }
        }
    }

    /** Computes other hashes, after two keys had the same. */
    private void rehashKeys(long[][] keyColumns, long seed, long[] hashes) {
        scratch.chargeRows(rowCount);
        Arrays.fill(hashes, 0, rowCount, seed);
        for (long[] words : keyColumns) {
            for (int row = 0; row < rowCount; row++) {
                hashes[row] = Hashing.combine(hashes[row], words[row]);
            }
        }
    }

    private void matchHashes(long[] hashes) {
        int[] slots = scratch.getSlotArrays().takeArray(SLOTS_PER_ROW * firstRows.length);
        Scratch.listAllRows(selection, rowCount);
        repeatedCount = 0;
        long multiplier = MULTIPLIER;
        for (int count = rowCount; count > 0; multiplier *= MULTIPLIER) {
            int shift = Long.numberOfLeadingZeros(Math.min(slots.length, 4L * count) - 1);
            writeSlots(hashes, count, multiplier, shift, slots);
            count = readSlots(hashes, count, slots);
        }
        scratch.getSlotArrays().returnArray(slots, slots.length);
    }

    /** Leaves each selected row's slot number in {@link #firstRows}. */
    private void writeSlots(long[] hashes, int count, long multiplier, int shift, int[] slots) {
        int[] rows = selection;
        int[] rowSlots = firstRows;
        for (int index = count - 1; index >= 0; index--) {
            int row = rows[index];
            int slot = (int) ((fold(hashes[row]) * multiplier) >>> shift);
            rowSlots[row] = slot;
            slots[slot] = row;
        }
    }

    /** Narrows the selection to the rows whose slot holds another hash, and returns their number. */
    private int readSlots(long[] hashes, int count, int[] slots) {
        int[] rows = selection;
        int[] firsts = firstRows;
        int laterCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            int first = slots[firsts[row]];
            firsts[row] = first;
            rows[laterCount] = row;
            laterCount += (first - row) >>> (Integer.SIZE - 1);
        }
        int[] repeated = repeatedRows;
        int[] originals = originalRows;
        int offset = repeatedCount;
        int collisionCount = 0;
        for (int index = 0; index < laterCount; index++) {
            int row = rows[index];
            int first = firsts[row];
            long difference = hashes[row] ^ hashes[first];
            originals[offset + index - collisionCount] = first;
            rows[collisionCount] = row;
            repeated[offset + index - collisionCount] = row;
            collisionCount += (int) ((difference | -difference) >>> (Long.SIZE - 1));
        }
        repeatedCount += laterCount - collisionCount;
        return collisionCount;
    }

    /** Given the other columns, a hash determines the last one. */
    private boolean haveEqualKeys(long[][] keyColumns) {
        int[] repeated = repeatedRows;
        int[] originals = originalRows;
        long difference = 0;
        for (int column = 0; column < keyColumns.length - 1; column++) {
            long[] words = keyColumns[column];
            for (int index = 0; index < repeatedCount; index++) {
                difference |= words[repeated[index]] ^ words[originals[index]];
            }
        }
        return difference == 0;
    }

    private static long fold(long word) {
        return word ^ (word >>> Integer.SIZE);
    }
}
