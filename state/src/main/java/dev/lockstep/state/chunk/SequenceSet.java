package dev.lockstep.state.chunk;

import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** A sorted set of sequence numbers, as pages of a bitmap. Its heap is at most about a bit for each chunk of the log. */
public final class SequenceSet {
    private static final int PAGE_SHIFT = 10;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

    /** No page is empty. */
    private final NavigableMap<Long, BitSet> pages = new TreeMap<>();

    public boolean hasSequenceBetween(long fromSequence, long toSequence) {
        return findCeiling(fromSequence) < toSequence;
    }

    boolean containsSequence(long sequence) {
        BitSet page = pages.get(sequence >> PAGE_SHIFT);
        return page != null && page.get(getOffset(sequence));
    }

    /** Returns the first member from {@code sequence} on, or {@link Long#MAX_VALUE}. */
    long findCeiling(long sequence) {
        for (Map.Entry<Long, BitSet> page :
                pages.tailMap(sequence >> PAGE_SHIFT).entrySet()) {
            long pageStart = page.getKey() << PAGE_SHIFT;
            int offset = page.getValue().nextSetBit((int) Math.max(0, sequence - pageStart));
            if (offset >= 0) {
                return pageStart + offset;
            }
        }
        return Long.MAX_VALUE;
    }

    void forEachSequence(LongConsumer visitor) {
        pages.forEach((index, page) -> page.stream().forEach(offset -> visitor.accept((index << PAGE_SHIFT) + offset)));
    }

    void addSequence(long sequence) {
        openPage(sequence >> PAGE_SHIFT).set(getOffset(sequence));
    }

    void addAll(SequenceSet other) {
        other.pages.forEach((index, page) -> openPage(index).or(page));
    }

    void removeSequence(long sequence) {
        pages.computeIfPresent(sequence >> PAGE_SHIFT, (_, page) -> {
            page.clear(getOffset(sequence));
            return page.isEmpty() ? null : page;
        });
    }

    void clear() {
        pages.clear();
    }

    private BitSet openPage(long index) {
        return pages.computeIfAbsent(index, _ -> new BitSet(PAGE_SIZE));
    }

    private static int getOffset(long sequence) {
        return (int) sequence & (PAGE_SIZE - 1);
    }
}
