package dev.lockstep.state.chunk;

import com.google.common.collect.Iterables;
import dev.lockstep.state.checkpoint.PartBuffer;
import dev.lockstep.state.checkpoint.SliceResult;
import dev.lockstep.state.run.BlockIndexCache;
import dev.lockstep.state.run.BlockIndexWriter;
import dev.lockstep.state.run.BlockReader;
import dev.lockstep.state.run.RunPart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** Merges sorted entries into the parts of an {@link IndexSegment}, in slices that never block. */
final class SegmentWriter {
    private static final int SLICE_ENTRY_COUNT = 1 << 13;
    private static final int MIN_BLOCK_BYTES = 4 << 10;
    private static final int READ_BLOCK_COUNT = 16;

    private final IndexSegment prefix;
    private final PartBuffer buffer;
    private final BlockIndexWriter blocks;
    private final PriorityQueue<Input> readyInputs =
            new PriorityQueue<>((left, right) -> Long.compare(left.key, right.key));
    private final Deque<Input> emptyInputs;
    private final Map<Integer, RunPart> partsByIndex = new TreeMap<>();
    private final long maxEntryCount;

    /** The numbers of {@link #key} so far. */
    private final LongArrayList numbers = new LongArrayList();

    private long key;
    private long writtenKey;
    private long blockKey;
    private long entryCount;
    private int partEntryCount;
    private boolean isComplete;

    /** Entries in key order: those in its lists, and then those that its readers have. */
    static final class Input {
        final LongArrayList keys = new LongArrayList();
        final LongArrayList numbers = new LongArrayList();
        private final Deque<BlockReader> readers = new ArrayDeque<>();
        private LongUnaryOperator renumbering = LongUnaryOperator.identity();
        private long fromKey;
        private int index;
        private long key;

        /** Returns the entries of {@code segment} from {@code fromKey} on whose new numbers are not negative. */
        static Input forSegment(
                BlockIndexCache indexes, IndexSegment segment, long fromKey, LongUnaryOperator renumbering) {
            Input input = new Input();
            input.fromKey = fromKey;
            input.renumbering = renumbering;
            segment.parts().stream()
                    .filter(part -> part.lastPosition() >= fromKey)
                    .forEach(part -> input.readers.add(
                            new BlockReader(indexes, part, READ_BLOCK_COUNT, key -> Math.max(key, fromKey))));
            return input;
        }

        private void readEntries() {
            keys.clear();
            numbers.clear();
            index = 0;
            List<BlockIndexCache.Block> read = readers.element().readBlocks();
            if (read.isEmpty()) {
                readers.remove();
            }
            Iterables.limit(readers, 1).forEach(BlockReader::prefetchBlocks);
            read.forEach(block -> IndexSegment.readEntries(block, (entryKey, number) -> {
                long newNumber = renumbering.applyAsLong(number);
                if (entryKey >= fromKey && newNumber >= 0) {
                    keys.add(entryKey);
                    numbers.add(newNumber);
                }
            }));
        }
    }

    /** Extends {@code prefix} by the entries of {@code inputs}, and stops at the first key after {@code maxEntryCount} of them. */
    SegmentWriter(IndexSegment prefix, List<Input> inputs, long maxEntryCount, PartBuffer buffer) {
        this.prefix = prefix;
        this.emptyInputs = new ArrayDeque<>(inputs);
        this.maxEntryCount = maxEntryCount;
        this.buffer = buffer;
        this.blocks = new BlockIndexWriter(buffer);
    }

    SliceResult writeSlice() {
        for (long entryLimit = entryCount + SLICE_ENTRY_COUNT; entryCount < entryLimit; ) {
            if (!emptyInputs.isEmpty()) {
                Input input = emptyInputs.element();
                if (input.index == input.keys.size() && !input.readers.isEmpty()) {
                    if (!input.readers.element().prefetchBlocks()) {
                        return SliceResult.WAITING;
                    }
                    input.readEntries();
                    return SliceResult.INCOMPLETE;
                }
                offerInput(emptyInputs.remove());
            } else if (!tryMergeKey()) {
                isComplete = readyInputs.isEmpty();
                readyInputs.clear();
                endPart();
                return SliceResult.COMPLETE;
            }
        }
        return SliceResult.INCOMPLETE;
    }

    /** Returns whether all entries have been written. */
    boolean isComplete() {
        return isComplete;
    }

    IndexSegment describeSegment(List<byte[]> locators) {
        List<RunPart> parts = new ArrayList<>(prefix.parts());
        partsByIndex.forEach((index, part) -> parts.add(part.withPart(buffer.describePart(index, locators))));
        return new IndexSegment(prefix.column(), prefix.spans(), parts);
    }

    /** Takes one input's entries of the least key, or returns false at the end. */
    private boolean tryMergeKey() {
        Input input = readyInputs.peek();
        if (input == null || input.key != key) {
            writeKey();
            if (input == null || entryCount > maxEntryCount) {
                return false;
            }
        }
        key = input.key;
        while (input.index < input.keys.size() && input.keys.getLong(input.index) == key) {
            long number = input.numbers.getLong(input.index++);
            if (numbers.isEmpty() || number != numbers.topLong()) {
                numbers.add(number);
            }
        }
        offerInput(readyInputs.remove());
        return true;
    }

    private void offerInput(Input input) {
        if (input.index < input.keys.size()) {
            input.key = input.keys.getLong(input.index);
            readyInputs.add(input);
        } else if (!input.readers.isEmpty()) {
            emptyInputs.add(input);
        }
    }

    private void writeKey() {
        if (numbers.isEmpty()) {
            return;
        }
        if (blocks.getBlockBytes() == 0) {
            blockKey = key;
            writtenKey = key;
        }
        numbers.unstableSort(null);
        IndexSegment.writeKey(key - writtenKey, numbers, buffer.getWriter());
        writtenKey = key;
        entryCount += numbers.size();
        partEntryCount += numbers.size();
        numbers.clear();
        if (buffer.isFull()) {
            endPart();
        } else if (blocks.getBlockBytes() >= MIN_BLOCK_BYTES) {
            blocks.endBlock(blockKey);
        }
    }

    private void endPart() {
        if (partEntryCount > 0) {
            blocks.endBlock(blockKey);
            partsByIndex.put(buffer.getPartCount(), blocks.endPart(writtenKey, partEntryCount));
            partEntryCount = 0;
        }
    }
}
