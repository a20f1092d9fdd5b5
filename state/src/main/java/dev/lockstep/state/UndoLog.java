package dev.lockstep.state;

import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.memory.BlockHeap;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/**
 * What is needed to turn a table's rows back into those of an earlier timestamp, by row id. It is an off-heap list of
 * blocks of entries, and most entries are one word:
 *
 * <pre>
 * | row: 31 bits | code: 11 bits | difference: 22 bits | further words                                 |
 * | row          | a column      | old - new           | none, or the difference if it is OVERFLOW     |
 * | row          | INSERTED      |                     | none                                          |
 * | row          | REMOVED       | the row's width     | the row's key and values                      |
 * | row limit    | STEP          |                     | the timestamp of the entries that follow      |
 * </pre>
 *
 * Rows at or above a step's row limit were appended by it and have no entries, so a bulk load logs nothing. Every block
 * starts with a STEP entry and retains the handles that its entries refer to, which it lists from its end downward.
 */
final class UndoLog {
    static final int MAX_WIDTH = 2040;
    static final int INSERTED = MAX_WIDTH;
    static final int REMOVED = MAX_WIDTH + 1;

    private static final int STEP = MAX_WIDTH + 2;
    private static final int STEP_WORD_COUNT = 2;
    private static final int CODE_BITS = 11;
    private static final int DIFFERENCE_BITS = 22;
    private static final long OVERFLOW = -(1L << (DIFFERENCE_BITS - 1));
    private static final int MIN_BLOCK_BYTES = 256;
    private static final int MAX_BLOCK_BYTES = 64 << 10;

    private final BlockHeap heap;
    private final ValuePool pool;

    private final List<Block> blocks = new ArrayList<>(0);
    private long freedBlockCount;
    private long stepTimestamp;
    private long lastRemovalTimestamp;
    private int stepRowLimit;
    private long writeAddress;

    /** The end of the last block's free space, or 0 until the current step has its STEP entry. */
    private long writeLimit;

    private static final class Block {
        final long address;
        final int sizeBytes;

        final IntArrayList stepOffsets = new IntArrayList(0);
        long endAddress;
        long handlesAddress;
        long lastTimestamp;

        Block(long address, int sizeBytes) {
            this.address = address;
            this.sizeBytes = sizeBytes;
            this.handlesAddress = address + sizeBytes;
        }

        /** Returns the first STEP entry after {@code timestamp}, which must be below {@link #lastTimestamp}. */
        long findStepAfter(long timestamp) {
            int index = stepOffsets.size() - 1;
            while (index > 0 && getStepTimestamp(address + stepOffsets.getInt(index - 1)) > timestamp) {
                index--;
            }
            return address + stepOffsets.getInt(index);
        }
    }

    /** Receives the addresses of entries, oldest first. */
    interface EntryVisitor {
        void visit(long entryAddress);
    }

    /** Visits the entries after a timestamp in slices, between steps, for as long as that timestamp is readable. */
    final class Cursor {
        private final long timestamp;

        /** The block of {@link #entry}, counted from the first that the log ever had. */
        private long blockNumber;

        /** The address of the next entry, or 0 while the log has had none after the timestamp. */
        private long entry;

        private Cursor(long timestamp) {
            this.timestamp = timestamp;
        }

        /** Visits the next entries, at most {@code entryLimit}, and returns whether none is left. */
        boolean visitEntries(long entryLimit, EntryVisitor visitor) {
            if (entry == 0 && !tryEnterBlock(findBlockAfter(timestamp))) {
                return true;
            }
            long entryCount = 0;
            int blockIndex;
            do {
                blockIndex = (int) (blockNumber - freedBlockCount);
                for (long endAddress = getEndAddress(blocks.get(blockIndex));
                        entry < endAddress;
                        entry += getWordCount(entry) * Long.BYTES) {
                    if (entryCount++ == entryLimit) {
                        return false;
                    }
                    if (getCode(entry) != STEP) {
                        visitor.visit(entry);
                    }
                }
            } while (tryEnterBlock(blockIndex + 1));
            return true;
        }

        private boolean tryEnterBlock(int blockIndex) {
            if (blockIndex == blocks.size()) {
                return false;
            }
            blockNumber = freedBlockCount + blockIndex;
            entry = blocks.get(blockIndex).findStepAfter(timestamp);
            return true;
        }
    }

    UndoLog(BlockHeap heap, ValuePool pool) {
        this.heap = heap;
        this.pool = pool;
    }

    /** Starts a step, and frees the blocks that no read at {@code horizon} or later needs. */
    void beginStep(long timestamp, int rowLimit, long horizon) {
        stepTimestamp = timestamp;
        stepRowLimit = rowLimit;
        writeLimit = 0;
        while (!blocks.isEmpty() && blocks.getFirst().lastTimestamp <= horizon) {
            freeBlock(blocks.removeFirst());
            freedBlockCount++;
        }
    }

    void logUpdate(int row, int column, long oldWord, long newWord) {
        if (row >= stepRowLimit) {
            return;
        }
        reserve(3);
        long difference = oldWord - newWord;
        if (difference > OVERFLOW && difference < -OVERFLOW) {
            append(toHeader(row, column, difference));
        } else {
            append(toHeader(row, column, OVERFLOW));
            append(difference);
        }
        retain(oldWord);
    }

    /**
     * The batched form of {@link #logUpdate} for inline words. Each entry is written in full, and kept as far as it is
     * needed.
     */
    void logInlineUpdates(int[] rows, int from, int to, int column, long[] oldWords, long[] newWords) {
        reserve(2 * (to - from));
        long address = writeAddress;
        for (int index = from; index < to; index++) {
            long difference = oldWords[index] - newWords[index];
            long overflowMask = ((difference - OVERFLOW - 1) | (-OVERFLOW - 1 - difference)) >> (Long.SIZE - 1);
            long isNeeded = ((difference | -difference) & (rows[index] - (long) stepRowLimit)) >> (Long.SIZE - 1);
            Memory.putWord(
                    address, 0, toHeader(rows[index], column, difference ^ ((difference ^ OVERFLOW) & overflowMask)));
            Memory.putWord(address, 1, difference);
            address += (Long.BYTES + (Long.BYTES & overflowMask)) & isNeeded;
        }
        writeAddress = address;
    }

    void logInsert(int row) {
        reserve(1);
        if (row < stepRowLimit) {
            append(toHeader(row, INSERTED, 0));
        }
    }

    void logRemove(int row, long rowAddress, int width) {
        if (row >= stepRowLimit) {
            return;
        }
        reserve(1 + 2 * width);
        lastRemovalTimestamp = stepTimestamp;
        append(toHeader(row, REMOVED, width));
        for (int column = 0; column < width; column++) {
            long word = Memory.getWord(rowAddress, column);
            append(word);
            retain(word);
        }
    }

    /** Returns the row limit at {@code timestamp}, or {@link Integer#MAX_VALUE} if nothing changed since. */
    int getRowLimitAt(long timestamp) {
        int blockIndex = findBlockAfter(timestamp);
        return blockIndex == blocks.size()
                ? Integer.MAX_VALUE
                : getRow(blocks.get(blockIndex).findStepAfter(timestamp));
    }

    Cursor openCursor(long timestamp) {
        return new Cursor(timestamp);
    }

    /** Returns whether the table has not changed since the horizon. */
    boolean isEmpty() {
        return blocks.isEmpty();
    }

    /** Visits the entries after {@code timestamp} of {@code rows}. A bit filter rejects most other entries cheaply. */
    void visitRowEntriesAfter(long timestamp, IntSet rows, EntryVisitor visitor) {
        long[] filter = new long[Integer.highestOneBit(rows.size() | 1)];
        int wordMask = filter.length - 1;
        rows.forEach((int row) -> filter[(row / Long.SIZE) & wordMask] |= 1L << row);
        for (Block block : blocks.subList(findBlockAfter(timestamp), blocks.size())) {
            long endAddress = getEndAddress(block);
            for (long entry = block.findStepAfter(timestamp);
                    entry < endAddress;
                    entry += getWordCount(entry) * Long.BYTES) {
                int row = getRow(entry);
                if ((filter[(row / Long.SIZE) & wordMask] >>> row & 1) != 0
                        && getCode(entry) != STEP
                        && rows.contains(row)) {
                    visitor.visit(entry);
                }
            }
        }
    }

    boolean hasRemovalAfter(long timestamp) {
        return lastRemovalTimestamp > timestamp;
    }

    long getSizeBytes() {
        return blocks.stream().mapToLong(block -> block.sizeBytes).sum();
    }

    void free() {
        blocks.forEach(this::freeBlock);
        blocks.clear();
    }

    static int getRow(long entry) {
        return (int) (Memory.getLong(entry) >>> (CODE_BITS + DIFFERENCE_BITS));
    }

    /** Returns {@link #INSERTED}, {@link #REMOVED} or the updated column. */
    static int getCode(long entry) {
        return (int) (Memory.getLong(entry) >>> DIFFERENCE_BITS) & ((1 << CODE_BITS) - 1);
    }

    /** Returns the old word minus the new word of an update, with wraparound. */
    static long getDifference(long entry) {
        long difference = getInlineDifference(entry);
        return difference == OVERFLOW ? Memory.getWord(entry, 1) : difference;
    }

    /** Fills {@code words} with the first words of a removed row, as far as it has them, and returns it. */
    static long[] readRemovedWords(long entry, long[] words) {
        for (int column = 0; column < Math.min(words.length, getInlineDifference(entry)); column++) {
            words[column] = Memory.getWord(entry, 1 + column);
        }
        return words;
    }

    private static long getStepTimestamp(long entry) {
        return Memory.getWord(entry, 1);
    }

    private long getEndAddress(Block block) {
        return block == blocks.getLast() ? writeAddress : block.endAddress;
    }

    private int findBlockAfter(long timestamp) {
        int lower = 0;
        int upper = blocks.size();
        while (lower < upper) {
            int middle = (lower + upper) >>> 1;
            if (blocks.get(middle).lastTimestamp > timestamp) {
                upper = middle;
            } else {
                lower = middle + 1;
            }
        }
        return lower;
    }

    private static long getWordCount(long entry) {
        int code = getCode(entry);
        if (code == REMOVED) {
            return 1 + getInlineDifference(entry);
        }
        return code == STEP || getInlineDifference(entry) == OVERFLOW ? 2 : 1;
    }

    private static long getInlineDifference(long entry) {
        return Memory.getLong(entry) << (Long.SIZE - DIFFERENCE_BITS) >> (Long.SIZE - DIFFERENCE_BITS);
    }

    private static long toHeader(int row, int code, long difference) {
        return ((long) row << CODE_BITS | code) << DIFFERENCE_BITS | (difference & ((1L << DIFFERENCE_BITS) - 1));
    }

    private void append(long word) {
        Memory.putLong(writeAddress, word);
        writeAddress += Long.BYTES;
    }

    private void retain(long word) {
        if (Words.isHandle(word)) {
            pool.retain(word);
            writeLimit -= Long.BYTES;
            blocks.getLast().handlesAddress = writeLimit;
            Memory.putLong(writeLimit, word);
        }
    }

    private void reserve(int wordCount) {
        if (writeAddress + (long) wordCount * Long.BYTES > writeLimit) {
            appendStepEntry((STEP_WORD_COUNT + wordCount) * Long.BYTES);
        }
    }

    private void appendStepEntry(int requiredBytes) {
        if (blocks.isEmpty()) {
            addBlock(Math.max(MIN_BLOCK_BYTES, requiredBytes));
        } else if (writeAddress + requiredBytes > blocks.getLast().handlesAddress) {
            blocks.getLast().endAddress = writeAddress;
            addBlock(Math.clamp(2L * blocks.getLast().sizeBytes, requiredBytes, MAX_BLOCK_BYTES));
        }
        Block block = blocks.getLast();
        block.lastTimestamp = stepTimestamp;
        block.stepOffsets.add((int) (writeAddress - block.address));
        writeLimit = block.handlesAddress;
        append(toHeader(stepRowLimit, STEP, 0));
        append(stepTimestamp);
    }

    private void addBlock(int sizeBytes) {
        writeAddress = heap.allocate(sizeBytes);
        blocks.add(new Block(writeAddress, sizeBytes));
    }

    private void freeBlock(Block block) {
        for (long address = block.handlesAddress; address < block.address + block.sizeBytes; address += Long.BYTES) {
            pool.release(Memory.getLong(address));
        }
        heap.free(block.address, block.sizeBytes);
    }
}
