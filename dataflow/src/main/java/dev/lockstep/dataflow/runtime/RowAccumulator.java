package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.value.Measures;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Consolidates the rows of one timestamp on the heap: rows with equal keys add up their weights and measures. Entries
 * stay in the order of first insertion, so the two rows of an update stay adjacent. Handles are not retained, so the
 * accumulator must be empty before the pool's next sweep.
 *
 * <p>An entry is its key words, its measures and its weight. A slot is an entry's offset plus 1, or 0 if empty.
 */
public final class RowAccumulator {
    private static final int INITIAL_CAPACITY = 16;
    private static final int MAX_RETAINED_CAPACITY = 1 << 17;
    private static final int SLOTS_PER_ENTRY = 4;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final int keyCount;
    private final int width;
    private final int stride;
    private final ValuePool pool;
    private final Scratch scratch;
    private long[] entries = new long[0];
    private int[] slots = new int[0];
    private int capacity;
    private int size;

    public RowAccumulator(int keyCount, int measureCount, ValuePool pool, Scratch scratch) {
        this.keyCount = keyCount;
        this.width = keyCount + measureCount;
        this.stride = width + 1;
        this.pool = pool;
        this.scratch = scratch;
    }

    /** Returns the number of distinct keys added, including those whose sums are 0. */
    public int getSize() {
        return size;
    }

    /** Adds a chunk whose columns are the keys followed by the measures. */
    public void addRows(Batch rows) {
        long mark = scratch.getMark();
        int[] offsets = scratch.allocateIndexes();
        int count = rows.getRowCount();
        findOrInsertAll(rows.getColumns(), count, offsets);
        long[] sums = entries;
        long[] weights = rows.getWeights();
        for (int row = 0; row < count; row++) {
            int offset = offsets[row] + width;
            sums[offset] = Math.addExact(sums[offset], weights[row]);
        }
        for (int column = keyCount; column < width; column++) {
            long[] measures = rows.getColumn(column);
            for (int row = 0; row < count; row++) {
                int offset = offsets[row] + column;
                sums[offset] = Measures.add(sums[offset], measures[row], pool);
            }
        }
        scratch.release(mark);
    }

    /** Sets {@code groups} to the index of each row's key, counted in the order of first insertion. */
    public void numberKeys(Batch rows, int[] groups) {
        findOrInsertAll(rows.getColumns(), rows.getRowCount(), groups);
        for (int row = 0; row < rows.getRowCount(); row++) {
            groups[row] /= stride;
        }
    }

    /** Passes the entries with a nonzero weight or measure to {@code consumer} in chunks, and removes all entries. */
    public void drain(Consumer<Batch> consumer) {
        long mark = scratch.getMark();
        for (int from = 0; from < size; ) {
            int[] offsets = scratch.allocateIndexes();
            int count = 0;
            for (; from < size && count < Scratch.CHUNK_ROWS; from++) {
                offsets[count] = from * stride;
                count += isZero(from * stride) ? 0 : 1;
            }
            // A retraction that ends a full chunk moves to the next one, which may start with its insertion.
            if (from < size && entries[offsets[count - 1] + width] < 0) {
                from = offsets[--count] / stride;
            }
            if (count > 0) {
                consumer.accept(gatherEntries(offsets, count));
            }
            scratch.release(mark);
        }
        clear();
    }

    public void clear() {
        if (capacity > MAX_RETAINED_CAPACITY) {
            entries = new long[0];
            slots = new int[0];
            capacity = 0;
        } else if (size > 0) {
            Arrays.fill(slots, 0);
            if (size < capacity / 16 && capacity > INITIAL_CAPACITY) {
                size = 0;
                resize(capacity / 2);
            }
        }
        size = 0;
    }

    private boolean isZero(int offset) {
        long bits = entries[offset + width];
        for (int column = keyCount; column < width; column++) {
            bits |= entries[offset + column];
        }
        return bits == 0;
    }

    private Batch gatherEntries(int[] offsets, int count) {
        Batch chunk = scratch.allocateBatch(width);
        long[] source = entries;
        for (int column = 0; column <= width; column++) {
            long[] target = column == width ? chunk.getWeights() : chunk.getColumn(column);
            for (int row = 0; row < count; row++) {
                target[row] = source[offsets[row] + column];
            }
        }
        chunk.setRowCount(count);
        return chunk;
    }

    private void findOrInsertAll(long[][] keys, int count, int[] offsets) {
        long[] hashes = scratch.allocateColumn();
        Arrays.fill(hashes, 0, count, 0);
        for (int column = 0; column < keyCount; column++) {
            long[] words = keys[column];
            for (int row = 0; row < count; row++) {
                hashes[row] = mix(hashes[row], words[row]);
            }
        }
        for (int row = 0; row < count; row++) {
            if (size == capacity) {
                resize(Math.max(INITIAL_CAPACITY, 2 * capacity));
            }
            offsets[row] = findOrInsert(keys, row, hashes[row]);
        }
    }

    private int findOrInsert(long[][] keys, int row, long hash) {
        int mask = slots.length - 1;
        int slot = getHomeSlot(hash);
        for (int content; (content = slots[slot]) != 0; slot = (slot + 1) & mask) {
            if (hasKey(content - 1, keys, row)) {
                return content - 1;
            }
        }
        int offset = size++ * stride;
        slots[slot] = offset + 1;
        for (int column = 0; column < keyCount; column++) {
            entries[offset + column] = keys[column][row];
        }
        for (int column = keyCount; column < stride; column++) {
            entries[offset + column] = 0;
        }
        return offset;
    }

    private boolean hasKey(int offset, long[][] keys, int row) {
        long difference = 0;
        for (int column = 0; column < keyCount; column++) {
            difference |= entries[offset + column] ^ keys[column][row];
        }
        return difference == 0;
    }

    private void resize(int newCapacity) {
        capacity = newCapacity;
        entries = Arrays.copyOf(entries, Math.multiplyExact(capacity, stride));
        slots = new int[SLOTS_PER_ENTRY * capacity];
        for (int offset = 0; offset < size * stride; offset += stride) {
            long hash = 0;
            for (int column = 0; column < keyCount; column++) {
                hash = mix(hash, entries[offset + column]);
            }
            int slot = getHomeSlot(hash);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = offset + 1;
        }
    }

    private int getHomeSlot(long hash) {
        return (int) ((hash * MULTIPLIER) >>> Integer.SIZE) >>> (Integer.numberOfLeadingZeros(slots.length) + 1);
    }

    private static long mix(long hash, long word) {
        long product = (hash ^ word) * MULTIPLIER;
        return product ^ (product >>> Integer.SIZE);
    }
}
