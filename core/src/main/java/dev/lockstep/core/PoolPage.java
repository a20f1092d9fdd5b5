package dev.lockstep.core;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #CAPACITY} entries of a {@link ValuePool}. A packed page keeps its short values back to back in one array,
 * so that millions of values are not millions of objects for the garbage collector; reading one then makes a copy.
 */
final class PoolPage {
    static final int INDEX_BITS = 14;
    static final int CAPACITY = 1 << INDEX_BITS;

    private static final int INITIAL_CAPACITY = 16;
    private static final int LENGTH_BITS = 7;
    private static final int MAX_PACKED_LENGTH = (1 << LENGTH_BITS) - 1;
    private static final int FREE = -1;
    private static final int SEPARATE = -2;

    private final boolean isPacked;

    /** Each entry's hash, followed by its reference count. */
    private long[] states = new long[2 * INITIAL_CAPACITY];

    /** {@link #FREE}, {@link #SEPARATE}, or the offset in {@link #packedBytes} followed by the length. */
    private int[] locations = new int[INITIAL_CAPACITY];

    private byte[] @Nullable [] separateValues = new byte[0][];
    private byte[] packedBytes = new byte[0];
    private int packedEnd;
    private int livePackedBytes;
    private int entryLimit;

    PoolPage(boolean isPacked) {
        this.isPacked = isPacked;
    }

    long getHash(int index) {
        return states[2 * index];
    }

    /** Changes an entry's reference count and returns the new one. */
    long addReferences(int index, int count) {
        return states[2 * index + 1] += count;
    }

    boolean isUnreferenced(int index) {
        return locations[index] != FREE && states[2 * index + 1] == 0;
    }

    byte[] getBytes(int index) {
        int location = locations[index];
        return location < 0
                ? Objects.requireNonNull(separateValues[index])
                : Arrays.copyOfRange(packedBytes, getOffset(location), getOffset(location) + getLength(location));
    }

    int getByteCount(int index) {
        return locations[index] < 0 ? getBytes(index).length : getLength(locations[index]);
    }

    boolean hasBytes(int index, byte[] bytes, int offset, int length) {
        int location = locations[index];
        byte[] array = location < 0 ? getBytes(index) : packedBytes;
        int start = location < 0 ? 0 : getOffset(location);
        return Arrays.equals(array, start, start + getByteCount(index), bytes, offset, offset + length);
    }

    /** Stores a copy of the bytes at a free index, or at the next unused one. */
    void store(int index, long hash, byte[] bytes, int offset, int length) {
        if (index == locations.length) {
            locations = Arrays.copyOf(locations, 2 * index);
            states = Arrays.copyOf(states, 4 * index);
        }
        states[2 * index] = hash;
        if (isPacked && length <= MAX_PACKED_LENGTH) {
            if (packedEnd + length > packedBytes.length) {
                repack(length);
            }
            System.arraycopy(bytes, offset, packedBytes, packedEnd, length);
            locations[index] = (packedEnd << LENGTH_BITS) | length;
            packedEnd += length;
            livePackedBytes += length;
        } else {
            if (index >= separateValues.length) {
                separateValues = Arrays.copyOf(separateValues, locations.length);
            }
            separateValues[index] = Arrays.copyOfRange(bytes, offset, offset + length);
            locations[index] = SEPARATE;
        }
        entryLimit = Math.max(entryLimit, index + 1);
    }

    void free(int index) {
        if (locations[index] == SEPARATE) {
            separateValues[index] = null;
        } else {
            livePackedBytes -= getLength(locations[index]);
        }
        locations[index] = FREE;
    }

    /** Moves the live values to a new array that has room for {@code length} more bytes, and then some. */
    private void repack(int length) {
        byte[] oldBytes = packedBytes;
        packedBytes = new byte[livePackedBytes + livePackedBytes / 2 + length + CAPACITY];
        packedEnd = 0;
        for (int index = 0; index < entryLimit; index++) {
            int location = locations[index];
            if (location >= 0) {
                System.arraycopy(oldBytes, getOffset(location), packedBytes, packedEnd, getLength(location));
                locations[index] = (packedEnd << LENGTH_BITS) | getLength(location);
                packedEnd += getLength(location);
            }
        }
    }

    private static int getOffset(int location) {
        return location >>> LENGTH_BITS;
    }

    private static int getLength(int location) {
        return location & MAX_PACKED_LENGTH;
    }
}
