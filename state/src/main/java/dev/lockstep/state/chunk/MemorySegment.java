package dev.lockstep.state.chunk;

import com.google.common.collect.Range;
import dev.lockstep.core.WordArray;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.List;
import java.util.function.LongPredicate;

/** The index entries of consecutive chunks that no stored segment covers yet. They are appended on the heap, and then sorted into native memory. */
final class MemorySegment {
    static final int TARGET_ENTRY_COUNT = 1 << 13;

    private final long fromSequence;

    /** The key and the sequence number of each entry. */
    private final WordArray sortedEntries;

    private final LongArrayList keys = new LongArrayList();
    private final LongArrayList sequences = new LongArrayList();
    private long toSequence;
    private int sortedCount;

    MemorySegment(long fromSequence, WordArray sortedEntries) {
        this.fromSequence = fromSequence;
        this.toSequence = fromSequence;
        this.sortedEntries = sortedEntries;
    }

    Range<Long> getSequences() {
        return Range.closedOpen(fromSequence, toSequence);
    }

    int getEntryCount() {
        return sortedCount + keys.size();
    }

    boolean acceptsChunk(long sequence) {
        return sortedCount == 0 && sequence == toSequence;
    }

    void addChunk(long[] chunkKeys) {
        for (long key : chunkKeys) {
            keys.add(key);
            sequences.add(toSequence);
        }
        toSequence++;
        if (keys.size() >= TARGET_ENTRY_COUNT) {
            sortEntries();
        }
    }

    /** Passes the key and the sequence number of each entry in {@code ranges} to {@code visitor}. */
    void visitEntries(KeyRanges ranges, LongLongBiConsumer visitor) {
        visitUnsortedEntries(ranges::containsKey, visitor);
        for (int index = 0; index < sortedCount; ) {
            long nextKey = ranges.findNextKey(getKey(index));
            if (nextKey == getKey(index)) {
                visitor.accept(nextKey, sortedEntries.getWord(2L * index++ + 1));
            } else {
                index = findCeiling(index, nextKey);
            }
        }
    }

    /** Passes on the keys from {@code fromKey} up to {@code toKey} of the chunks below {@code sequenceLimit}, in order until {@code visitor} rejects a sorted one. */
    void visitExtremeKeys(long fromKey, long toKey, boolean isDescending, long sequenceLimit, LongPredicate visitor) {
        visitUnsortedEntries(key -> key >= fromKey && key < toKey, (key, sequence) -> {
            var _ = sequence < sequenceLimit && visitor.test(key);
        });
        int fromIndex = findCeiling(0, fromKey);
        int toIndex = findCeiling(fromIndex, toKey);
        boolean continues = fromSequence < sequenceLimit;
        for (int offset = 0; continues && offset < toIndex - fromIndex; offset++) {
            int index = isDescending ? toIndex - 1 - offset : fromIndex + offset;
            continues = sortedEntries.getWord(2L * index + 1) >= sequenceLimit || visitor.test(getKey(index));
        }
    }

    void freeMemory() {
        sortedEntries.free();
    }

    private void visitUnsortedEntries(LongPredicate isSelected, LongLongBiConsumer visitor) {
        for (int index = 0; index < keys.size(); index++) {
            if (isSelected.test(keys.getLong(index))) {
                visitor.accept(keys.getLong(index), sequences.getLong(index));
            }
        }
    }

    private void sortEntries() {
        LongArrays.radixSort(keys.elements(), sequences.elements(), 0, keys.size());
        for (int index = 0; index < keys.size(); index++) {
            if (index == 0
                    || keys.getLong(index) != keys.getLong(index - 1)
                    || sequences.getLong(index) != sequences.getLong(index - 1)) {
                sortedEntries.ensureCapacity(2L * sortedCount + 2);
                sortedEntries.setWord(2L * sortedCount, keys.getLong(index));
                sortedEntries.setWord(2L * sortedCount++ + 1, sequences.getLong(index));
            }
        }
        for (LongArrayList list : List.of(keys, sequences)) {
            list.clear();
            list.trim();
        }
    }

    private long getKey(int index) {
        return sortedEntries.getWord(2L * index);
    }

    private int findCeiling(int fromIndex, long key) {
        int lower = key == Long.MAX_VALUE ? sortedCount : fromIndex;
        for (int upper = sortedCount; lower < upper; ) {
            int middle = (lower + upper) >>> 1;
            if (getKey(middle) < key) {
                lower = middle + 1;
            } else {
                upper = middle;
            }
        }
        return lower;
    }
}
