package dev.lockstep.state.run;

import com.google.common.collect.Lists;
import dev.lockstep.core.Hashing;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.PartSource;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;

/** The recently used {@link BlockIndex}es of one store, which take about a 200th of their parts' bytes. */
public final class BlockIndexCache {
    private static final int MAX_ENTRY_COUNT = 4096;

    private final PartSource source;
    private final LinkedHashMap<ByteBuffer, PartSource.Read> reads = new LinkedHashMap<>(16, 0.75f, true);

    private long decodedBlockCount;

    /** The verified bytes of the block that has the positions from {@code fromPosition} up to {@code toPosition}. */
    public record Block(long fromPosition, long toPosition, byte[] bytes) {}

    public BlockIndexCache(PartSource source) {
        this.source = source;
    }

    /** Returns how many blocks of rows the store's {@link RunReader}s have decoded. */
    public long getDecodedBlockCount() {
        return decodedBlockCount;
    }

    void countDecodedBlock() {
        decodedBlockCount++;
    }

    /** Discards the indexes of all but {@code parts}. */
    public void retainParts(List<Part> parts) {
        reads.keySet().retainAll(new HashSet<>(Lists.transform(parts, Part::getKey)));
    }

    /** Reads the block of {@code part} that spans {@code position}, and blocks until it has arrived. */
    public Block readBlock(RunPart part, long position) {
        BlockIndex index = getIndex(part);
        int block = index.findBlock(position, part);
        return new Block(
                index.getFirstPosition(block),
                index.getPositionLimit(block, part),
                startBlockRead(part, index, block, block + 1).getBytes());
    }

    PartSource.Read startBlockRead(RunPart part, BlockIndex index, int fromBlock, int toBlock) {
        int offset = index.getOffset(fromBlock);
        return source.startRead(
                part.part(),
                offset,
                index.getOffset(toBlock) - offset,
                bytes -> index.matchesBlocks(fromBlock, toBlock, bytes));
    }

    PartSource getSource() {
        return source;
    }

    BlockIndex getIndex(RunPart part) {
        return new BlockIndex(startRead(part).getBytes());
    }

    /** Starts reading the index of {@code part}, unless it is cached. */
    PartSource.Read startRead(RunPart part) {
        if (reads.size() > MAX_ENTRY_COUNT) {
            reads.pollFirstEntry();
        }
        return reads.computeIfAbsent(
                part.part().getKey(),
                _ -> source.startRead(
                        part.part(),
                        part.indexOffset(),
                        part.part().sizeBytes() - part.indexOffset(),
                        bytes -> Hashing.computeChecksum(bytes, 0, bytes.length) == part.indexChecksum()));
    }
}
