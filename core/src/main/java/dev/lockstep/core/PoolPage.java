package dev.lockstep.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #CAPACITY} entries of a {@link ValuePool}. An entry is four adjacent words, so that one cache miss finds all of
 * a short value, such as a text key or a UUID:
 *
 * <pre>
 * | hash | reference count, then a byte: the length, SEPARATE or FREE | bytes 0 to 7, or their offset | bytes 8 to 15 |
 * </pre>
 *
 * <p>Longer values are in a {@link ByteArena}, so that millions of values are not millions of objects for the garbage
 * collector. Only the longest have an array each.
 */
final class PoolPage {
    static final int INDEX_BITS = 14;
    static final int CAPACITY = 1 << INDEX_BITS;

    private static final int INITIAL_CAPACITY = 16;
    private static final int ENTRY_WORDS = 4;
    private static final int STATE = 1;
    private static final int FIRST_BYTES = 2;
    private static final int LAST_BYTES = 3;
    private static final int MAX_INLINE_LENGTH = 2 * Long.BYTES;

    private static final int SEPARATE = 0xFE;
    private static final int FREE = 0xFF;

    private final boolean cachesArrays;
    private long[] entries = new long[ENTRY_WORDS * INITIAL_CAPACITY];
    private byte[] @Nullable [] arrays = new byte[0][];
    private final ByteArena arena = new ByteArena();

    /** @param cachesArrays whether {@link #getBytes} keeps the copy that it makes */
    PoolPage(boolean cachesArrays) {
        this.cachesArrays = cachesArrays;
    }

    long getHash(int index) {
        return entries[ENTRY_WORDS * index];
    }

    /** Loads both ends of an entry into the cache, and returns a value that depends on them. */
    long loadEntry(int index) {
        return entries[ENTRY_WORDS * index] + entries[ENTRY_WORDS * index + LAST_BYTES];
    }

    /** Changes an entry's reference count and returns the new one. */
    long addReferences(int index, int count) {
        return (entries[ENTRY_WORDS * index + STATE] += (long) count << Byte.SIZE) >> Byte.SIZE;
    }

    boolean isUnreferenced(int index) {
        long state = entries[ENTRY_WORDS * index + STATE];
        return state != FREE && state >> Byte.SIZE == 0;
    }

    byte[] getBytes(int index) {
        byte[] bytes = index < arrays.length ? arrays[index] : null;
        if (bytes != null) {
            return bytes;
        }
        bytes = new byte[getLengthCode(index)];
        if (bytes.length > MAX_INLINE_LENGTH) {
            System.arraycopy(arena.getArray(), getOffset(index), bytes, 0, bytes.length);
        } else {
            for (int position = 0; position < bytes.length; position++) {
                bytes[position] = (byte)
                        (entries[ENTRY_WORDS * index + FIRST_BYTES + position / Long.BYTES] >>> (position * Byte.SIZE));
            }
        }
        if (cachesArrays) {
            setArray(index, bytes);
        }
        return bytes;
    }

    /** Appends a value without a length prefix. */
    void writeBytes(int index, ByteWriter writer) {
        int length = getLengthCode(index);
        if (length <= MAX_INLINE_LENGTH) {
            byte[] target = writer.reserve(MAX_INLINE_LENGTH);
            LittleEndian.setLong(target, writer.getSize(), entries[ENTRY_WORDS * index + FIRST_BYTES]);
            LittleEndian.setLong(target, writer.getSize() + Long.BYTES, entries[ENTRY_WORDS * index + LAST_BYTES]);
            writer.setSize(writer.getSize() + length);
        } else if (length == SEPARATE) {
            writer.writeRaw(getBytes(index));
        } else {
            writer.writeRaw(arena.getArray(), getOffset(index), length);
        }
    }

    int getByteCount(int index) {
        return getLengthCode(index) == SEPARATE ? getBytes(index).length : getLengthCode(index);
    }

    boolean hasBytes(int index, byte[] bytes, int offset, int length) {
        if (getByteCount(index) != length) {
            return false;
        }
        if (length <= MAX_INLINE_LENGTH) {
            return entries[ENTRY_WORDS * index + FIRST_BYTES] == readFirstBytes(bytes, offset, length)
                    && entries[ENTRY_WORDS * index + LAST_BYTES] == readLastBytes(bytes, offset, length);
        }
        boolean isPacked = length <= ByteArena.MAX_LENGTH;
        int start = isPacked ? getOffset(index) : 0;
        return Arrays.equals(
                isPacked ? arena.getArray() : getBytes(index), start, start + length, bytes, offset, offset + length);
    }

    /** Stores a copy of the bytes at a free index, or at the next unused one. */
    void store(int index, long hash, byte[] bytes, int offset, int length) {
        int start = ENTRY_WORDS * index;
        if (start == entries.length) {
            entries = Arrays.copyOf(entries, 2 * start);
        }
        if (length <= MAX_INLINE_LENGTH) {
            entries[start + FIRST_BYTES] = readFirstBytes(bytes, offset, length);
            entries[start + LAST_BYTES] = readLastBytes(bytes, offset, length);
        } else if (length <= ByteArena.MAX_LENGTH) {
            entries[start + FIRST_BYTES] = arena.store(bytes, offset, length);
        } else {
            setArray(index, Arrays.copyOfRange(bytes, offset, offset + length));
        }
        entries[start] = hash;
        entries[start + STATE] = length <= ByteArena.MAX_LENGTH ? length : SEPARATE;
    }

    void free(int index) {
        if (index < arrays.length && arrays[index] != null) {
            arrays[index] = null;
        }
        if (getLengthCode(index) > MAX_INLINE_LENGTH && getLengthCode(index) != SEPARATE) {
            arena.free(getOffset(index), getLengthCode(index));
        }
        entries[ENTRY_WORDS * index + STATE] = FREE;
    }

    private void setArray(int index, byte[] bytes) {
        if (index >= arrays.length) {
            arrays = Arrays.copyOf(arrays, entries.length / ENTRY_WORDS);
        }
        arrays[index] = bytes;
    }

    private int getLengthCode(int index) {
        return (int) entries[ENTRY_WORDS * index + STATE] & 0xFF;
    }

    private int getOffset(int index) {
        return (int) entries[ENTRY_WORDS * index + FIRST_BYTES];
    }

    private static long readFirstBytes(byte[] bytes, int offset, int length) {
        return LittleEndian.getUnsigned(bytes, offset, Math.min(length, Long.BYTES));
    }

    private static long readLastBytes(byte[] bytes, int offset, int length) {
        return LittleEndian.getUnsigned(bytes, offset + Long.BYTES, Math.max(0, length - Long.BYTES));
    }
}
