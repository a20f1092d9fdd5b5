package dev.lockstep.state;

import dev.lockstep.core.Hashing;
import dev.lockstep.state.memory.BlockHeap;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * What lookups need to skip most of a full block of an {@link UndoLog}: a Bloom filter of its rows, and the offsets of its
 * removals. It takes about a tenth of the block.
 *
 * <pre>
 * | filter words | the offset of each removal, in words: 2 bytes |
 * </pre>
 */
final class UndoSummary {
    private static final int ENTRIES_PER_FILTER_WORD = 8;
    private static final int OFFSETS_PER_WORD = Long.SIZE / Character.SIZE;
    private static final int BIT_INDEX_BITS = 6;

    private final long blockAddress;
    private final long address;
    private final int filterWordCount;
    private final int removalCount;

    /** Summarizes {@code entries}, the addresses of all entries of the block at {@code blockAddress} that have a row. */
    UndoSummary(BlockHeap heap, long blockAddress, LongArrayList entries) {
        this.blockAddress = blockAddress;
        this.filterWordCount = entries.size() / ENTRIES_PER_FILTER_WORD + 1;
        long[] words = new long[filterWordCount + Math.ceilDiv(entries.size(), OFFSETS_PER_WORD)];
        int count = 0;
        for (int index = 0; index < entries.size(); index++) {
            long entry = entries.getLong(index);
            long hash = hashRow(UndoLog.getRow(entry));
            words[Hashing.getRangeIndex(hash, filterWordCount)] |= getMask(hash);
            if (UndoLog.getCode(entry) == UndoLog.REMOVED) {
                long offset = (entry - blockAddress) / Long.BYTES;
                words[filterWordCount + count / OFFSETS_PER_WORD] |= offset << (count * Character.SIZE);
                count++;
            }
        }
        this.removalCount = count;
        this.address = heap.allocate((long) getWordCount() * Long.BYTES);
        Memory.putWords(address, words, 0, getWordCount());
    }

    boolean mayContainAnyRow(int[] rows) {
        for (int row : rows) {
            long hash = hashRow(row);
            if ((getMask(hash) & ~Memory.getWord(address, Hashing.getRangeIndex(hash, filterWordCount))) == 0) {
                return true;
            }
        }
        return false;
    }

    /** Visits the removals from the address {@code firstEntry} on. */
    void visitRemovals(long firstEntry, UndoLog.EntryVisitor visitor) {
        for (int index = 0; index < removalCount; index++) {
            long offsets = Memory.getWord(address, filterWordCount + index / OFFSETS_PER_WORD);
            long entry = blockAddress + (offsets >>> (index * Character.SIZE) & Character.MAX_VALUE) * Long.BYTES;
            if (entry >= firstEntry) {
                visitor.visit(entry);
            }
        }
    }

    void free(BlockHeap heap) {
        heap.free(address, (long) getWordCount() * Long.BYTES);
    }

    private int getWordCount() {
        return filterWordCount + Math.ceilDiv(removalCount, OFFSETS_PER_WORD);
    }

    private static long hashRow(int row) {
        return Hashing.combine(Hashing.SEED, row);
    }

    private static long getMask(long hash) {
        return (1L << hash) | (1L << (hash >>> BIT_INDEX_BITS)) | (1L << (hash >>> (2 * BIT_INDEX_BITS)));
    }
}
