package dev.lockstep.state.chunk;

import com.google.common.collect.Iterables;
import dev.lockstep.state.run.BlockIndexCache;
import dev.lockstep.state.run.BlockReader;
import dev.lockstep.state.run.RunPart;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** Reads blocks of several {@link IndexSegment}s concurrently, and passes them on in no particular order. */
final class SegmentReads {
    private static final int MAX_CONCURRENT_READ_COUNT = 32;
    private static final int MAX_READ_BLOCK_COUNT = 4;
    private static final int SLICE_BLOCK_COUNT = 256;

    private final BlockIndexCache indexes;
    private final Deque<PartRead> reads = new ArrayDeque<>();
    private int blockCount;

    private record PartRead(BlockReader reader, Consumer<BlockIndexCache.Block> visitor) {}

    SegmentReads(BlockIndexCache indexes) {
        this.indexes = indexes;
    }

    /** See {@link BlockReader} for {@code keyFinder}. */
    void addPart(RunPart part, LongUnaryOperator keyFinder, Consumer<BlockIndexCache.Block> visitor) {
        reads.add(new PartRead(new BlockReader(indexes, part, MAX_READ_BLOCK_COUNT, keyFinder), visitor));
    }

    /** Returns the number of blocks that were read, plus that of the remaining parts. */
    int estimateBlockCount() {
        return blockCount + reads.size();
    }

    void cancelReads() {
        reads.clear();
    }

    /** Handles a bounded number of blocks, and returns whether none remains. It waits for one only if it {@code mayBlock}. */
    boolean advanceReads(boolean mayBlock) {
        int blockLimit = blockCount + SLICE_BLOCK_COUNT;
        for (boolean hasProgress = true; hasProgress && blockCount < blockLimit; ) {
            Iterables.limit(reads, MAX_CONCURRENT_READ_COUNT).forEach(read -> read.reader.prefetchBlocks());
            hasProgress = false;
            for (Iterator<PartRead> started =
                            Iterables.limit(reads, MAX_CONCURRENT_READ_COUNT).iterator();
                    started.hasNext(); ) {
                PartRead read = started.next();
                if (mayBlock || read.reader.prefetchBlocks()) {
                    List<BlockIndexCache.Block> blocks = read.reader.readBlocks();
                    blocks.forEach(read.visitor);
                    blockCount += blocks.size();
                    hasProgress = true;
                    if (blocks.isEmpty()) {
                        started.remove();
                    }
                }
            }
        }
        return reads.isEmpty();
    }
}
