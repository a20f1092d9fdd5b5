package dev.lockstep.core;

import java.util.Arrays;

/**
 * Blocks of up to {@link #MAX_LENGTH} bytes in one array. A freed block is reused for a value of the same length in words,
 * so values that come and go produce no garbage.
 */
final class ByteArena {
    static final int MAX_LENGTH = 127;

    private static final int NO_BLOCK = -1;

    /** By length in words, the first free block, which starts with the offset of the next. */
    private final int[] freeOffsets = new int[countWords(MAX_LENGTH) + 1];

    private byte[] bytes = new byte[0];
    private int size;

    ByteArena() {
        Arrays.fill(freeOffsets, NO_BLOCK);
    }

    /** Returns the array, which is valid until the next {@link #store}. */
    byte[] getArray() {
        return bytes;
    }

    /** Copies at least one byte into a block, and returns the block's offset. */
    int store(byte[] source, int sourceOffset, int length) {
        int wordCount = countWords(length);
        int offset = freeOffsets[wordCount];
        if (offset != NO_BLOCK) {
            freeOffsets[wordCount] = LittleEndian.getInt(bytes, offset);
        } else {
            offset = size;
            size += wordCount * Long.BYTES;
            if (size > bytes.length) {
                bytes = Arrays.copyOf(bytes, size + size / 2);
            }
        }
        System.arraycopy(source, sourceOffset, bytes, offset, length);
        return offset;
    }

    void free(int offset, int length) {
        LittleEndian.setInt(bytes, offset, freeOffsets[countWords(length)]);
        freeOffsets[countWords(length)] = offset;
    }

    private static int countWords(int length) {
        return Math.ceilDiv(length, Long.BYTES);
    }
}
