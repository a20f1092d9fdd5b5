package dev.lockstep.state.chunk;

import dev.lockstep.core.WordArray;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** A map from sequence numbers to nonzero addresses, in pages of a native array. Only the pages take heap. */
final class SparseAddresses {
    private static final int PAGE_SHIFT = 8;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

    private final WordArray words;
    private final Long2ObjectMap<Page> pages = new Long2ObjectOpenHashMap<>(0);

    /** The first indexes of the unused pages, whose words are 0. */
    private final LongArrayList freeIndexes = new LongArrayList(0);

    private long entryCount;

    private static final class Page {
        final long firstIndex;
        int entryCount;

        Page(long firstIndex) {
            this.firstIndex = firstIndex;
        }

        long getIndex(long sequence) {
            return firstIndex + (sequence & (PAGE_SIZE - 1));
        }
    }

    SparseAddresses(WordArray words) {
        this.words = words;
    }

    long getEntryCount() {
        return entryCount;
    }

    /** Returns 0 for an absent {@code sequence}. */
    long getAddress(long sequence) {
        Page page = pages.get(sequence >> PAGE_SHIFT);
        return page == null ? 0 : words.getWord(page.getIndex(sequence));
    }

    /** An {@code address} of 0 removes the entry. */
    void setAddress(long sequence, long address) {
        long oldAddress = getAddress(sequence);
        if (address == oldAddress) {
            return;
        }
        Page page = pages.computeIfAbsent(sequence >> PAGE_SHIFT, (long _) -> allocatePage());
        words.setWord(page.getIndex(sequence), address);
        int addedCount = Long.signum(address) - Long.signum(oldAddress);
        page.entryCount += addedCount;
        entryCount += addedCount;
        if (entryCount == 0) {
            free();
        } else if (page.entryCount == 0) {
            freeIndexes.add(pages.remove(sequence >> PAGE_SHIFT).firstIndex);
        }
    }

    /** Visits the sequence numbers that have an address. {@code visitor} may remove entries. */
    void forEachSequence(LongConsumer visitor) {
        for (long pageNumber : pages.keySet().toLongArray()) {
            LongStream.range(pageNumber << PAGE_SHIFT, (pageNumber + 1) << PAGE_SHIFT)
                    .filter(sequence -> getAddress(sequence) != 0)
                    .forEach(visitor);
        }
    }

    void free() {
        words.free();
        pages.clear();
        freeIndexes.clear();
        entryCount = 0;
    }

    private Page allocatePage() {
        long firstIndex = freeIndexes.isEmpty() ? (long) pages.size() << PAGE_SHIFT : freeIndexes.popLong();
        words.ensureCapacity(firstIndex + PAGE_SIZE);
        return new Page(firstIndex);
    }
}
