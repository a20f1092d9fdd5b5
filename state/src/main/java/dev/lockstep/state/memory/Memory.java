package dev.lockstep.state.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;

/**
 * Unchecked access to native memory by absolute address, which comes from an {@link Allocator} or a {@link Region}.
 *
 * <p>Single words go through {@code sun.misc.Unsafe}, which compiles to one instruction. The bounds check of even a
 * constant {@link MemorySegment} cannot be hoisted for random addresses, and makes lookups 25% to 45% slower; see
 * journal/keyed-state.md.
 */
public final class Memory {
    private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final VarHandle LONG_HANDLE = ValueLayout.JAVA_LONG.varHandle();
    private static final MethodHandle GET_LONG = bindUnsafeMethod("getLong", long.class);
    private static final MethodHandle PUT_LONG = bindUnsafeMethod("putLong", long.class, long.class);

    private Memory() {}

    public static long getLong(long address) {
        try {
            return (long) GET_LONG.invokeExact(address);
        } catch (Throwable cause) {
            throw createAccessError(cause);
        }
    }

    public static void putLong(long address, long value) {
        try {
            PUT_LONG.invokeExact(address, value);
        } catch (Throwable cause) {
            throw createAccessError(cause);
        }
    }

    /** Returns word number {@code index} of the array at {@code address}. */
    public static long getWord(long address, int index) {
        return getLong(address + (long) index * Long.BYTES);
    }

    /** Sets word number {@code index} of the array at {@code address}. */
    public static void putWord(long address, int index, long value) {
        putLong(address + (long) index * Long.BYTES, value);
    }

    /**
     * Copies word number {@code index} at each of the first {@code count} addresses to {@code target}, from
     * {@code offset} on.
     */
    public static void gatherWords(long[] addresses, int count, int index, long[] target, int offset) {
        for (int row = 0; row < count; row++) {
            target[offset + row] = getWord(addresses[row], index);
        }
    }

    /**
     * Sets word number {@code index} at each of the first {@code count} addresses from {@code source}, from
     * {@code offset} on.
     */
    public static void scatterWords(long[] addresses, int count, int index, long[] source, int offset) {
        for (int row = 0; row < count; row++) {
            putWord(addresses[row], index, source[offset + row]);
        }
    }

    public static void clear(long address, long sizeBytes) {
        ADDRESS_SPACE.asSlice(address, sizeBytes).fill((byte) 0);
    }

    static void addAtomically(long address, long addend) {
        LONG_HANDLE.getAndAdd(ADDRESS_SPACE, address, addend);
    }

    public static void copy(long sourceAddress, long targetAddress, long sizeBytes) {
        MemorySegment.copy(ADDRESS_SPACE, sourceAddress, ADDRESS_SPACE, targetAddress, sizeBytes);
    }

    public static void getWords(long address, long[] target, int offset, int wordCount) {
        MemorySegment.copy(ADDRESS_SPACE, ValueLayout.JAVA_LONG, address, target, offset, wordCount);
    }

    public static void putWords(long address, long[] source, int offset, int wordCount) {
        MemorySegment.copy(source, offset, ADDRESS_SPACE, ValueLayout.JAVA_LONG, address, wordCount);
    }

    public static void putBytes(long address, byte[] source) {
        putBytes(address, source, 0, source.length);
    }

    public static void putBytes(long address, byte[] source, int offset, int length) {
        MemorySegment.copy(source, offset, ADDRESS_SPACE, ValueLayout.JAVA_BYTE, address, length);
    }

    public static byte[] getBytes(long address, int length) {
        byte[] bytes = new byte[length];
        getBytes(address, bytes, 0, length);
        return bytes;
    }

    public static void getBytes(long address, byte[] target, int offset, int length) {
        MemorySegment.copy(ADDRESS_SPACE, ValueLayout.JAVA_BYTE, address, target, offset, length);
    }

    /** Binds by reflection, because the compiler's warning about the class cannot be suppressed. */
    private static MethodHandle bindUnsafeMethod(String name, Class<?>... parameterTypes) {
        try {
            Class<?> type = Class.forName("sun.misc.Unsafe");
            Field instance = type.getDeclaredField("theUnsafe");
            instance.setAccessible(true);
            return MethodHandles.lookup()
                    .unreflect(type.getMethod(name, parameterTypes))
                    .bindTo(instance.get(null));
        } catch (ReflectiveOperationException cause) {
            throw createAccessError(cause);
        }
    }

    private static LinkageError createAccessError(Throwable cause) {
        return new LinkageError("native memory access failed", cause);
    }
}
