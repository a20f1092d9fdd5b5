package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.codegen.AccumulatorLoops;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Consolidates the rows of one timestamp on the heap: rows with equal keys add up their weights and measures. Entries
 * stay in the order of first insertion, so the two rows of an update stay adjacent. Handles are not retained, so the
 * accumulator must be empty before the pool's next sweep.
 *
 * <p>An entry is its key words, its measures and its weight. A slot is an entry's offset plus 1, or 0 if empty. The
 * capacity follows the recent number of entries, because a small table is cached and is quick to clear.
 */
public final class RowAccumulator {
    private static final int MIN_CAPACITY = 32;
    private static final int MAX_RETAINED_CAPACITY = 1 << 17;
    private static final int SLOTS_PER_ENTRY = 4;
    /** Above this capacity a probe is likely to miss the cache, so the misses of a chunk are overlapped first. */
    private static final int MAX_CACHED_CAPACITY = 512;

    private final int keyCount;
    private final int width;
    private final int stride;
    private final ValuePool pool;
    private final Scratch scratch;
    private @Nullable AccumulatorLoops loops;
    private long[] entries = new long[0];
    private int[] slots = new int[0];
    private int end;
    /** Absorbs the results of prefetching loads, which the JIT would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchChecksum;

    public RowAccumulator(int keyCount, int measureCount, ValuePool pool, Scratch scratch) {
        this.keyCount = keyCount;
        this.width = keyCount + measureCount;
        this.stride = width + 1;
        this.pool = pool;
        this.scratch = scratch;
    }

    public boolean isEmpty() {
        return end == 0;
    }

    /** Returns the number of distinct keys added, including those whose sums are 0. */
    public int getSize() {
        return end / stride;
    }

    /** Adds a chunk whose columns are the keys followed by the measures. */
    public void addRows(Batch rows) {
        long mark = scratch.getMark();
        addRows(rows, scratch.allocateIndexes());
        scratch.release(mark);
    }

    /** Adds a chunk, and sets {@code groups} to the index of each row's key in the order of first insertion. */
    public void numberKeys(Batch rows, int[] groups) {
        addRows(rows, groups);
        for (int row = 0; row < rows.getRowCount(); row++) {
            groups[row] /= stride;
        }
    }

    /** Passes the entries with a nonzero weight or measure to {@code consumer} in chunks, and removes all entries. */
    public void drain(Consumer<Batch> consumer) {
        drain(Scratch.CHUNK_ROWS, consumer);
    }

    public void drain(int maxChunkRows, Consumer<Batch> consumer) {
        long mark = scratch.getMark();
        for (int offset = 0; offset < end; ) {
            Batch chunk = scratch.allocateBatch(width);
            offset = getLoops().copyEntries(entries, offset, end, maxChunkRows, chunk);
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
        if (isEmpty()) {
            return;
        }
        int capacity = getCapacity();
        int size = getSize();
        end = 0;
        if (capacity > MAX_RETAINED_CAPACITY || size < capacity / 8) {
            resize(Math.clamp(capacity / 2, MIN_CAPACITY, MAX_RETAINED_CAPACITY));
        } else {
            Arrays.fill(slots, 0);
        }
    }

    private void addRows(Batch rows, int[] hashes) {
        int count = rows.getRowCount();
        AccumulatorLoops shapeLoops = getLoops();
        shapeLoops.hashRows(rows.getColumns(), count, hashes);
        if (getCapacity() > MAX_CACHED_CAPACITY) {
            prefetchEntries(hashes, count);
        }
        for (int from = 0; from < count; ) {
            int capacity = getCapacity();
            if (4 * getSize() >= 3 * capacity) {
                resize(Math.max(MIN_CAPACITY, 2 * capacity));
            }
            int to = Math.min(count, from + getCapacity() - getSize());
            end = shapeLoops.addRows(rows, from, to, hashes, entries, end, slots, pool);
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
            int offset = table[hashes[row] >>> shift];
            checksum += words[offset] + words[offset + width];
        }
        prefetchChecksum += checksum;
    }

    private int getCapacity() {
        return slots.length / SLOTS_PER_ENTRY;
    }

    private void resize(int capacity) {
        if (capacity == getCapacity()) {
            Arrays.fill(slots, 0);
        } else {
            entries = Arrays.copyOf(entries, Math.multiplyExact(capacity + 1, stride));
            slots = new int[SLOTS_PER_ENTRY * capacity];
        }
        int mask = slots.length - 1;
        for (int offset = 0; offset < end; offset += stride) {
            int slot = getLoops().hashEntry(entries, offset) >>> Integer.numberOfLeadingZeros(mask);
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = offset + 1;
        }
    }

    private AccumulatorLoops getLoops() {
        if (loops == null) {
            loops = AccumulatorLoops.forShape(keyCount, width - keyCount);
        }
        return loops;
    }
}
