package dev.lockstep.dataflow.runtime;

import com.google.common.math.LongMath;
import dev.lockstep.core.Hashing;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The updates for which an {@link UpdateBuffer} is too small, as in the fan-out of one dimension row. They stay in their order, and a bitmap
 * of their keys' hashes finds the few that may need summing. Handles are not retained.
 */
final class PackedUpdates {
    private static final int MIN_BITS_PER_KEY = 16;
    private static final int[] NO_HALVES = {};

    private final int[] identifyingColumns;
    private final Scratch scratch;
    private final HeapLedger.Charge charge;
    private final Deque<Chunk> chunks = new ArrayDeque<>(0);
    private long updateCount;

    /** Offsets from {@code base}. A half that is 0 in all of them is not stored. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Column(long base, int[] lowHalves, int[] highHalves) {}

    /** An unchanged column is the same object in both arrays. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Chunk(Column[] oldColumns, Column[] newColumns, int count) {}

    PackedUpdates(int[] identifyingColumns, Scratch scratch) {
        this.identifyingColumns = identifyingColumns;
        this.scratch = scratch;
        this.charge = scratch.getHeap().openCharge(chunks::clear);
    }

    boolean isEmpty() {
        return chunks.isEmpty();
    }

    /** Returns the number of updates that were ever added. */
    long getUpdateCount() {
        return updateCount;
    }

    /** Adds updates that keep their identifying columns. */
    void addUpdates(UpdateBatch updates) {
        if (updates.isEmpty()) {
            return;
        }
        updateCount += updates.count();
        Column[] newColumns = new Column[updates.getColumnCount()];
        Arrays.setAll(newColumns, column -> packColumn(updates.newColumns()[column], updates.count()));
        Column[] oldColumns = newColumns.clone();
        for (int column = 0; column < oldColumns.length; column++) {
            if (updates.isChanged(column)) {
                oldColumns[column] = packColumn(updates.oldColumns()[column], updates.count());
            }
        }
        chunks.add(new Chunk(oldColumns, newColumns, updates.count()));
    }

    /** Passes all updates to {@code consumer}, and removes them. */
    void drainAll(Consumer<UpdateBatch> consumer) {
        long mark = scratch.getMark();
        for (Chunk chunk; (chunk = chunks.poll()) != null; scratch.release(mark)) {
            long[][] oldColumns = new long[chunk.newColumns.length][];
            long[][] newColumns = new long[chunk.newColumns.length][];
            for (int column = 0; column < newColumns.length; column++) {
                newColumns[column] = unpackColumn(chunk.newColumns[column], chunk.count);
                charge.addBytes(-getSizeBytes(chunk.newColumns[column]));
                oldColumns[column] = newColumns[column];
                if (!chunk.oldColumns[column].equals(chunk.newColumns[column])) {
                    oldColumns[column] = unpackColumn(chunk.oldColumns[column], chunk.count);
                    charge.addBytes(-getSizeBytes(chunk.oldColumns[column]));
                }
            }
            scratch.chargeRows(chunk.count);
            consumer.accept(new UpdateBatch(oldColumns, newColumns, chunk.count));
        }
    }

    /**
     * Removes all updates. Those whose identifying columns occur in no other update and in none of {@code rows} mostly go to {@code
     * distinctUpdates}, and all others to {@code otherUpdates}.
     */
    void drainUpdates(RowBuffer rows, Consumer<UpdateBatch> distinctUpdates, Consumer<UpdateBatch> otherUpdates) {
        long keyCount = rows.getRowCount() + updateCount;
        long slotCount = LongMath.ceilingPowerOfTwo(Math.max(Long.SIZE, MIN_BITS_PER_KEY * keyCount));
        charge.addBytes(2 * slotCount / Byte.SIZE);
        // Each word of slots that have a key is followed by that of the slots that have several.
        long[] bits = new long[Math.toIntExact(2 * slotCount / Long.SIZE)];
        long[][] keys = new long[identifyingColumns.length][];
        long mark = scratch.getMark();
        for (int from = 0; from < rows.getRowCount(); from += Scratch.CHUNK_ROWS, scratch.release(mark)) {
            int count = Math.min(Scratch.CHUNK_ROWS, rows.getRowCount() - from);
            for (int index = 0; index < keys.length; index++) {
                keys[index] = rows.readChunk(identifyingColumns[index], from, count);
            }
            markSlots(computeSlots(keys, count, slotCount), count, bits);
        }
        for (Chunk chunk : chunks) {
            Arrays.setAll(keys, index -> unpackColumn(chunk.newColumns[identifyingColumns[index]], chunk.count));
            markSlots(computeSlots(keys, chunk.count, slotCount), chunk.count, bits);
            scratch.release(mark);
        }
        drainAll(updates -> {
            long[] marks = computeSlots(
                    Batches.projectColumns(updates.newColumns(), identifyingColumns), updates.count(), slotCount);
            for (int update = 0; update < updates.count(); update++) {
                marks[update] = bits[getWordIndex(marks[update]) + 1] & (1L << marks[update]);
            }
            UpdateBatch distinct = updates.removeUpdates(marks, scratch, otherUpdates);
            if (!distinct.isEmpty()) {
                distinctUpdates.accept(distinct);
            }
        });
        charge.releaseAll();
    }

    /** The first column's low bits are not mixed, so that consecutive keys neither collide nor miss the cache. */
    private long[] computeSlots(long[][] keys, int count, long slotCount) {
        long[] slots = scratch.allocateColumn();
        long[] firstWords = keys.length == 0 ? Sums.ZEROS : keys[0];
        int shift = Long.numberOfTrailingZeros(slotCount);
        for (int row = 0; row < count; row++) {
            slots[row] = Hashing.combine(~Hashing.SEED, firstWords[row] >>> shift);
        }
        for (int column = 1; column < keys.length; column++) {
            long[] words = keys[column];
            for (int row = 0; row < count; row++) {
                slots[row] = Hashing.combine(slots[row], words[row]);
            }
        }
        for (int row = 0; row < count; row++) {
            slots[row] = (slots[row] + firstWords[row]) & (slotCount - 1);
        }
        return slots;
    }

    private void markSlots(long[] slots, int count, long[] bits) {
        scratch.chargeRows(count);
        for (int row = 0; row < count; row++) {
            int wordIndex = getWordIndex(slots[row]);
            bits[wordIndex + 1] |= bits[wordIndex] & (1L << slots[row]);
            bits[wordIndex] |= 1L << slots[row];
        }
    }

    private static int getWordIndex(long slot) {
        return 2 * (int) (slot / Long.SIZE);
    }

    private Column packColumn(long[] words, int count) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int row = 0; row < count; row++) {
            minimum = Math.min(minimum, words[row]);
            maximum = Math.max(maximum, words[row]);
        }
        int[] lowHalves = maximum == minimum ? NO_HALVES : new int[count];
        int[] highHalves = (maximum - minimum) >>> Integer.SIZE == 0 ? NO_HALVES : new int[count];
        for (int row = 0; row < lowHalves.length; row++) {
            lowHalves[row] = (int) (words[row] - minimum);
        }
        for (int row = 0; row < highHalves.length; row++) {
            highHalves[row] = (int) ((words[row] - minimum) >>> Integer.SIZE);
        }
        Column column = new Column(minimum, lowHalves, highHalves);
        charge.addBytes(getSizeBytes(column));
        return column;
    }

    private long[] unpackColumn(Column column, int count) {
        long[] words = scratch.allocateColumn();
        Arrays.fill(words, 0, count, column.base);
        for (int row = 0; row < column.lowHalves.length; row++) {
            words[row] += Integer.toUnsignedLong(column.lowHalves[row]);
        }
        for (int row = 0; row < column.highHalves.length; row++) {
            words[row] += (long) column.highHalves[row] << Integer.SIZE;
        }
        return words;
    }

    private static long getSizeBytes(Column column) {
        return Long.BYTES + (long) Integer.BYTES * (column.lowHalves.length + column.highHalves.length);
    }
}
