package dev.lockstep.dataflow.runtime;

import com.google.common.math.IntMath;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.codegen.AccumulatorLoops;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * A hash table on the heap in which rows with equal keys add up their weights and measures. Entries stay in the order of
 * first insertion, so the two rows of an update stay adjacent. It holds memory only while it is not empty.
 *
 * <p>An entry is its key words, its measures and its weight. A slot is an entry's offset plus 1, or 0 if empty.
 */
public final class AccumulatorTable {
    private static final int MIN_CAPACITY = 32;
    private static final int MAX_INITIAL_CAPACITY = 1 << 16;
    private static final int SLOTS_PER_ENTRY = 4;
    private static final long[] NO_ENTRIES = {};
    private static final int[] NO_SLOTS = {};

    private final int keyCount;
    private final int width;
    private final int stride;
    private final ValuePool pool;
    private final Scratch scratch;
    private AccumulatorLoops loops;
    private int genericRowCount;
    private long[] entries = NO_ENTRIES;
    private int[] slots = NO_SLOTS;
    private int end;
    private int previousSize;
    /** Absorbs the results of prefetching loads, which the JIT would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchChecksum;

    public AccumulatorTable(int keyCount, int measureCount, ValuePool pool, Scratch scratch) {
        this.keyCount = keyCount;
        this.width = keyCount + measureCount;
        this.stride = width + 1;
        this.pool = pool;
        this.scratch = scratch;
        this.loops = AccumulatorLoops.createGeneric(keyCount, measureCount);
    }

    /** Returns the number of distinct keys added, including those whose sums are 0. */
    public int getSize() {
        return end / stride;
    }

    boolean isEmpty() {
        return end == 0;
    }

    /** Returns the size before the table was last cleared. */
    int getPreviousSize() {
        return previousSize;
    }

    /**
     * Adds a chunk whose columns are the keys followed by the measures.
     *
     * @param maxCachedCapacity above this capacity probes are expected to miss the cache, so their misses are overlapped
     */
    void addRows(Batch rows, int maxCachedCapacity) {
        long mark = scratch.getMark();
        addRows(rows, scratch.allocateIndexes(), maxCachedCapacity);
        scratch.release(mark);
    }

    /** Adds a chunk, and sets {@code groups} to the index of each row's key in the order of first insertion. */
    public void numberKeys(Batch rows, int[] groups) {
        addRows(rows, groups, Integer.MAX_VALUE);
        // An offset is a multiple of the stride, so multiplying by the rounded-up reciprocal divides exactly.
        long reciprocal = Math.ceilDiv(1L << Integer.SIZE, stride);
        for (int row = 0; row < rows.getRowCount(); row++) {
            groups[row] = (int) ((groups[row] * reciprocal) >>> Integer.SIZE);
        }
    }

    /** Passes the entries with a nonzero weight or measure to {@code consumer} in chunks, and clears the table. */
    void drain(int maxChunkRows, Consumer<Batch> consumer) {
        releaseSlots();
        long mark = scratch.getMark();
        for (int offset = 0; offset < end; ) {
            Batch chunk = scratch.allocateBatch(width);
            offset = loops.copyEntries(entries, offset, end, maxChunkRows, chunk);
            // A retraction that ends a full chunk moves to the next one, which may start with its insertion.
            if (offset < end && chunk.getWeight(maxChunkRows - 1) < 0) {
                chunk.setRowCount(maxChunkRows - 1);
                offset -= stride;
            }
            if (!chunk.isEmpty()) {
                consumer.accept(chunk);
            }
            scratch.release(mark);
        }
        clear();
    }

    public void clear() {
        releaseSlots();
        scratch.getWordArrays().returnArray(entries, entries.length);
        entries = NO_ENTRIES;
        previousSize = getSize();
        end = 0;
    }

    private void addRows(Batch rows, int[] hashes, int maxCachedCapacity) {
        int count = rows.getRowCount();
        countInputRows(count);
        loops.hashRows(rows.getColumns(), count, hashes);
        if (getCapacity() > maxCachedCapacity) {
            prefetchEntries(hashes, count);
        }
        for (int from = 0; from < count; ) {
            int freeCount = getCapacity() - getSize();
            if (freeCount <= getCapacity() / 16) {
                grow();
                continue;
            }
            int to = Math.min(count, from + freeCount);
            end = loops.addRows(rows, from, to, hashes, entries, end, slots, pool);
            from = to;
        }
    }

    private void prefetchEntries(int[] hashes, int count) {
        int[] table = slots;
        long[] words = entries;
        int shift = Integer.numberOfLeadingZeros(table.length - 1);
        long checksum = 0;
        for (int row = 0; row < count; row++) {
            checksum += table[hashes[row] >>> shift];
        }
        for (int row = 0; row < count; row++) {
            checksum += words[table[hashes[row] >>> shift]];
        }
        prefetchChecksum += checksum;
    }

    private int getCapacity() {
        return slots.length / SLOTS_PER_ENTRY;
    }

    private void grow() {
        int expectedCapacity = Math.clamp(previousSize + previousSize / 8L, MIN_CAPACITY, MAX_INITIAL_CAPACITY);
        int capacity = Math.max(2 * getCapacity(), IntMath.ceilingPowerOfTwo(expectedCapacity));
        long[] oldEntries = entries;
        entries = scratch.getWordArrays().takeArray(IntMath.ceilingPowerOfTwo(Math.multiplyExact(capacity, stride)));
        System.arraycopy(oldEntries, 0, entries, 0, end);
        scratch.getWordArrays().returnArray(oldEntries, oldEntries.length);
        releaseSlots();
        slots = scratch.getSlotArrays().takeArray(Math.multiplyExact(SLOTS_PER_ENTRY, capacity));
        // Clearing also loads the slots into the cache, sequentially.
        Arrays.fill(slots, 0);
        int mask = slots.length - 1;
        for (int offset = 0; offset < end; offset += stride) {
            int slot = loops.hashEntry(entries, offset) >>> Integer.numberOfLeadingZeros(mask);
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = offset + 1;
        }
    }

    private void releaseSlots() {
        scratch.getSlotArrays().returnArray(slots, slots.length);
        slots = NO_SLOTS;
    }

    private void countInputRows(int count) {
        if (genericRowCount < GeneratedLoop.COMPILE_THRESHOLD_ROWS) {
            genericRowCount += count;
            if (genericRowCount >= GeneratedLoop.COMPILE_THRESHOLD_ROWS) {
                loops = AccumulatorLoops.forShape(keyCount, width - keyCount);
            }
        }
    }
}
