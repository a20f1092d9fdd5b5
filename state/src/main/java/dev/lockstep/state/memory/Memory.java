package dev.lockstep.state.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Unchecked access to native memory by absolute address. One constant segment spans the address space, so the JIT
 * compiles each accessor to a single load or store. Addresses come from an {@link Allocator} or a {@link Region}.
 */
public final class Memory {
    private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED;

    private Memory() {}

    public static long getLong(long address) {
        return ADDRESS_SPACE.get(WORD, address);
    }

    public static void putLong(long address, long value) {
        ADDRESS_SPACE.set(WORD, address, value);
    }

    /** Returns word number {@code index} of the array at {@code address}. */
    public static long getWord(long address, int index) {
        return getLong(address + (long) index * Long.BYTES);
    }

    /** Sets word number {@code index} of the array at {@code address}. */
    public static void putWord(long address, int index, long value) {
        putLong(address + (long) index * Long.BYTES, value);
    }

    public static void copy(long sourceAddress, long targetAddress, long sizeBytes) {
        MemorySegment.copy(ADDRESS_SPACE, sourceAddress, ADDRESS_SPACE, targetAddress, sizeBytes);
    }

    public static void putBytes(long address, byte[] source) {
        MemorySegment.copy(source, 0, ADDRESS_SPACE, ValueLayout.JAVA_BYTE, address, source.length);
    }

    public static byte[] getBytes(long address, int length) {
        byte[] bytes = new byte[length];
        MemorySegment.copy(ADDRESS_SPACE, ValueLayout.JAVA_BYTE, address, bytes, 0, length);
        return bytes;
    }
}
