package dev.lockstep.state.index;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.memory.BlockHeap;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A sorted set of entries, each of them key words and a row id: a B+-tree with native leaves and its inner nodes on the heap.
 * A <i>bound</i> is a prefix of the key words, followed by {@link #BEFORE} or {@link #AFTER}. The caller retains the entries' handles.
 */
public final class OrderedEntries {
    public static final long BEFORE = -1;
    public static final long AFTER = Long.MAX_VALUE;

    private static final int LEAF_WORD_COUNT = 512;
    private static final int LEAF_BYTES = LEAF_WORD_COUNT * Long.BYTES;

    private final BlockHeap heap;
    private final ValuePool pool;
    private final LongComparator[] orders;
    private final int width;
    private final int leafCapacity;
    private final long[] buffer = new long[LEAF_WORD_COUNT];

    /** By a lower bound of their entries, whose handles are retained. */
    private final NavigableMap<long[], Leaf> leaves = new TreeMap<>(this::compareEntries);

    private static final class Leaf {
        final long address;
        int entryCount;

        Leaf(long address) {
            this.address = address;
        }
    }

    /** @param orders the order of each key word */
    public OrderedEntries(BlockHeap heap, ValuePool pool, List<LongComparator> orders) {
        this.heap = heap;
        this.pool = pool;
        this.orders = orders.toArray(LongComparator[]::new);
        this.width = orders.size() + 1;
        this.leafCapacity = LEAF_WORD_COUNT / width;
        addLeaf(new long[] {BEFORE});
    }

    public long getSizeBytes() {
        return (long) leaves.size() * LEAF_BYTES;
    }

    /** Adds an entry that is absent. */
    public void addEntry(long[] entry) {
        Leaf leaf = leaves.floorEntry(entry).getValue();
        int index = findCeiling(leaf, entry);
        if (leaf.entryCount == leafCapacity) {
            // Ascending keys fill the last leaf completely.
            boolean isAppended =
                    index == leafCapacity && leaf == leaves.lastEntry().getValue();
            int keptCount = isAppended ? leafCapacity - 1 : leafCapacity / 2;
            Leaf upper = addLeaf(readEntry(leaf, keptCount, new long[width]));
            moveEntries(leaf, keptCount, upper, 0);
            leaf.entryCount = keptCount;
            addEntry(entry);
            return;
        }
        moveEntries(leaf, index, leaf, index + 1);
        Memory.putWords(getAddress(leaf, index), entry, 0, width);
    }

    /** Removes an entry if it is present. */
    public void removeEntry(long[] entry) {
        Map.Entry<long[], Leaf> found = leaves.floorEntry(entry);
        Leaf leaf = found.getValue();
        int index = findCeiling(leaf, entry);
        if (index == leaf.entryCount || compareStoredEntry(getAddress(leaf, index), entry) != 0) {
            return;
        }
        moveEntries(leaf, index + 1, leaf, index);
        Map.Entry<long[], Leaf> lower = leaf.entryCount > leafCapacity / 4 ? null : leaves.lowerEntry(found.getKey());
        if (lower != null && lower.getValue().entryCount + leaf.entryCount <= leafCapacity) {
            moveEntries(leaf, 0, lower.getValue(), lower.getValue().entryCount);
            leaves.remove(found.getKey());
            freeLeaf(found.getKey(), leaf);
        }
    }

    /** Passes the entries between two bounds to {@code visitor}, in one reused array. Returns false as soon as that does. */
    public boolean visitEntries(long[] lowerBound, long[] upperBound, boolean isDescending, Predicate<long[]> visitor) {
        NavigableMap<long[], Leaf> range = leaves.subMap(leaves.floorKey(lowerBound), true, upperBound, true);
        long[] entry = new long[width];
        for (Leaf leaf : (isDescending ? range.descendingMap() : range).values()) {
            int fromIndex = findCeiling(leaf, lowerBound);
            int toIndex = findCeiling(leaf, upperBound);
            for (int offset = 0; offset < toIndex - fromIndex; offset++) {
                if (!visitor.test(readEntry(leaf, isDescending ? toIndex - 1 - offset : fromIndex + offset, entry))) {
                    return false;
                }
            }
        }
        return true;
    }

    public void freeMemory() {
        leaves.forEach(this::freeLeaf);
        leaves.clear();
    }

    private Leaf addLeaf(long[] lowerBound) {
        Leaf leaf = new Leaf(heap.allocate(LEAF_BYTES));
        Arrays.stream(lowerBound).forEach(pool::retain);
        leaves.put(lowerBound, leaf);
        return leaf;
    }

    private void freeLeaf(long[] lowerBound, Leaf leaf) {
        Arrays.stream(lowerBound).forEach(pool::release);
        heap.free(leaf.address, LEAF_BYTES);
    }

    /** Makes the entries of {@code source} from {@code fromIndex} on the last ones of {@code target}. */
    private void moveEntries(Leaf source, int fromIndex, Leaf target, int targetIndex) {
        int entryCount = source.entryCount - fromIndex;
        if (entryCount > 0) {
            Memory.getWords(getAddress(source, fromIndex), buffer, 0, entryCount * width);
            Memory.putWords(getAddress(target, targetIndex), buffer, 0, entryCount * width);
        }
        target.entryCount = targetIndex + entryCount;
    }

    private long[] readEntry(Leaf leaf, int index, long[] entry) {
        long address = getAddress(leaf, index);
        for (int column = 0; column < width; column++) {
            entry[column] = Memory.getWord(address, column);
        }
        return entry;
    }

    private long getAddress(Leaf leaf, int index) {
        return leaf.address + (long) index * width * Long.BYTES;
    }

    /** Returns the index of the first entry that is not below an entry or bound. */
    private int findCeiling(Leaf leaf, long[] probe) {
        int lower = 0;
        for (int upper = leaf.entryCount; lower < upper; ) {
            int middle = (lower + upper) >>> 1;
            if (compareStoredEntry(getAddress(leaf, middle), probe) < 0) {
                lower = middle + 1;
            } else {
                upper = middle;
            }
        }
        return lower;
    }

    private int compareStoredEntry(long address, long[] probe) {
        for (int column = 0; column < probe.length - 1; column++) {
            int order = orders[column].compare(Memory.getWord(address, column), probe[column]);
            if (order != 0) {
                return order;
            }
        }
        return Long.compare(Memory.getWord(address, width - 1), probe[probe.length - 1]);
    }

    private int compareEntries(long[] left, long[] right) {
        int length = Math.min(left.length, right.length) - 1;
        for (int column = 0; column < length; column++) {
            int order = orders[column].compare(left[column], right[column]);
            if (order != 0) {
                return order;
            }
        }
        return Long.compare(
                left.length > right.length ? 0 : left[length], right.length > left.length ? 0 : right[length]);
    }
}
