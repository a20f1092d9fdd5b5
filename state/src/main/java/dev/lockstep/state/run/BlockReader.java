package dev.lockstep.state.run;

import dev.lockstep.state.checkpoint.PartSource;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads some of the blocks of a {@link RunPart} in order, several consecutive ones at a time. */
public final class BlockReader {
    private final BlockIndexCache indexes;
    private final RunPart part;
    private final LongUnaryOperator positionFinder;
    private final int maxReadBlockCount;
    private @Nullable BlockIndex index;
    private PartSource.@Nullable Read read;
    private int fromBlock;
    private int toBlock;

    /** @param positionFinder returns the first needed position from its argument on, or one beyond the part */
    public BlockReader(BlockIndexCache indexes, RunPart part, int maxReadBlockCount, LongUnaryOperator positionFinder) {
        this.indexes = indexes;
        this.part = part;
        this.maxReadBlockCount = maxReadBlockCount;
        this.positionFinder = positionFinder;
    }

    /** Starts the next read, and returns whether {@link #readBlocks} would not block. */
    public boolean prefetchBlocks() {
        if (index == null && !indexes.startRead(part).isDone()) {
            return false;
        }
        startRead();
        return read == null || read.isDone();
    }

    /** Returns the next needed blocks, or none after the last, and blocks until they have arrived. */
    public List<BlockIndexCache.Block> readBlocks() {
        BlockIndex blockIndex = startRead();
        if (read == null) {
            return List.of();
        }
        byte[] bytes = read.getBytes();
        read = null;
        int offset = blockIndex.getOffset(fromBlock);
        return IntStream.range(fromBlock, toBlock)
                .mapToObj(block -> new BlockIndexCache.Block(
                        blockIndex.getFirstPosition(block),
                        blockIndex.getPositionLimit(block, part),
                        Arrays.copyOfRange(
                                bytes, blockIndex.getOffset(block) - offset, blockIndex.getOffset(block + 1) - offset)))
                .toList();
    }

    private BlockIndex startRead() {
        index = index == null ? indexes.getIndex(part) : index;
        if (read != null || toBlock == index.getBlockCount()) {
            return index;
        }
        long position = positionFinder.applyAsLong(index.getFirstPosition(toBlock));
        if (position <= part.lastPosition()) {
            fromBlock = index.findBlock(position, part);
            toBlock = fromBlock + 1;
            while (toBlock < Math.min(index.getBlockCount(), fromBlock + maxReadBlockCount)
                    && positionFinder.applyAsLong(index.getFirstPosition(toBlock))
                            < index.getPositionLimit(toBlock, part)) {
                toBlock++;
            }
            read = indexes.startBlockRead(part, index, fromBlock, toBlock);
        }
        return index;
    }
}
