package dev.lockstep.state.run;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Hashing;
import dev.lockstep.state.checkpoint.PartBuffer;

/** Builds the {@link BlockIndex} of the current part of a buffer. */
public final class BlockIndexWriter {
    private final PartBuffer buffer;
    private final ByteWriter index = new ByteWriter();
    private long firstPosition;
    private int blockOffset;

    public BlockIndexWriter(PartBuffer buffer) {
        this.buffer = buffer;
    }

    /** Returns the bytes that were written since the last block ended. */
    public int getBlockBytes() {
        return buffer.getWriter().getSize() - blockOffset;
    }

    /** Ends a block, unless it is empty. */
    public void endBlock(long blockPosition) {
        if (getBlockBytes() > 0) {
            firstPosition = blockOffset == 0 ? blockPosition : firstPosition;
            BlockIndex.writeEntry(blockPosition, buffer.getWriter(), blockOffset, index);
            blockOffset = buffer.getWriter().getSize();
        }
    }

    /** Appends the index, seals the part, and describes it without a locator. */
    public RunPart endPart(long lastPosition, int rowCount) {
        buffer.getWriter().writeRaw(index.getArray(), 0, index.getSize());
        buffer.seal();
        RunPart part = new RunPart(
                firstPosition,
                lastPosition,
                rowCount,
                blockOffset,
                Hashing.computeChecksum(index.getArray(), 0, index.getSize()),
                buffer.getPart(buffer.getPartCount() - 1));
        index.clear();
        blockOffset = 0;
        return part;
    }
}
