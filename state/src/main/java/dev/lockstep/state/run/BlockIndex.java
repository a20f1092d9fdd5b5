package dev.lockstep.state.run;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LittleEndian;

/**
 * The blocks of a {@link RunPart}. Rows with equal positions share a block. An entry is
 *
 * <pre>
 * | first position: 8 bytes | end offset: 4 bytes | CRC-32C: 4 bytes |
 * </pre>
 */
final class BlockIndex {
    private static final int END_FIELD_OFFSET = Long.BYTES;
    private static final int CHECKSUM_FIELD_OFFSET = END_FIELD_OFFSET + Integer.BYTES;
    private static final int ENTRY_BYTES = CHECKSUM_FIELD_OFFSET + Integer.BYTES;

    private final byte[] entries;

    BlockIndex(byte[] entries) {
        this.entries = entries;
    }

    /** Writes the entry of the block that starts at {@code offset} and ends {@code part}. */
    static void writeEntry(long firstPosition, ByteWriter part, int offset, ByteWriter index) {
        index.writeLong(firstPosition).writeInt(part.getSize());
        index.writeInt(Hashing.computeChecksum(part.getArray(), offset, part.getSize() - offset));
    }

    int getBlockCount() {
        return entries.length / ENTRY_BYTES;
    }

    long getFirstPosition(int block) {
        return LittleEndian.getLong(entries, block * ENTRY_BYTES);
    }

    long getPositionLimit(int block, RunPart part) {
        return block + 1 < getBlockCount() ? getFirstPosition(block + 1) : part.lastPosition() + 1;
    }

    /** Returns the offset of a block in the part, or for the block count the end of the last. */
    int getOffset(int block) {
        return block == 0 ? 0 : LittleEndian.getInt(entries, (block - 1) * ENTRY_BYTES + END_FIELD_OFFSET);
    }

    /** Returns the last block that starts at or before {@code position}, or 0. Positions are about evenly spaced, so interpolation nearly finds it. */
    int findBlock(long position, RunPart part) {
        double fraction =
                ((double) position - part.firstPosition()) / (part.lastPosition() + 1.0 - part.firstPosition());
        int block = Math.clamp((long) (fraction * getBlockCount()), 0, getBlockCount() - 1);
        while (block > 0 && getFirstPosition(block) > position) {
            block--;
        }
        while (block + 1 < getBlockCount() && getFirstPosition(block + 1) <= position) {
            block++;
        }
        return block;
    }

    /** Returns whether {@code bytes} are the blocks from {@code fromBlock} up to {@code toBlock}. */
    boolean matchesBlocks(int fromBlock, int toBlock, byte[] bytes) {
        int start = getOffset(fromBlock);
        boolean isMatch = bytes.length == getOffset(toBlock) - start;
        for (int block = fromBlock; isMatch && block < toBlock; block++) {
            isMatch = Hashing.computeChecksum(bytes, getOffset(block) - start, getOffset(block + 1) - getOffset(block))
                    == LittleEndian.getInt(entries, block * ENTRY_BYTES + CHECKSUM_FIELD_OFFSET);
        }
        return isMatch;
    }
}
