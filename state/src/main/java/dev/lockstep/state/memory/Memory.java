package dev.lockstep.state.memory;

import com.google.common.base.Throwables;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;

/**
 * Access to native memory by absolute address, which comes from an {@link Allocator} or a {@link Region}. An access to a
 * spilled page is redirected to a verified copy in the {@link FramePool}, and may throw {@link CorruptStateException}.
 *
 * <p>Single words, which must be aligned, go through {@code sun.misc.Unsafe}, which compiles to one instruction. The bounds
 * check of even a constant {@link MemorySegment} cannot be hoisted for random addresses, and makes lookups 25% to 45% slower;
 * see journal/keyed-state.md. For the same reason they consult the {@link PageTable} only once the process has spilled a page
 * that is not {@link Residency#COLD}. Cold memory must therefore be accessed with the methods that copy arrays.
 */
public final class Memory {
    private static final MutableCallSite GET_SITE = new MutableCallSite(RawMemory.GET_LONG);
    private static final MutableCallSite PUT_SITE = new MutableCallSite(RawMemory.PUT_LONG);
    private static final MethodHandle GET_LONG = GET_SITE.dynamicInvoker();
    private static final MethodHandle PUT_LONG = PUT_SITE.dynamicInvoker();

    static {
        if (AddressChecker.IS_ENABLED) {
            enableWordTranslation();
        }
    }

    private Memory() {}

    public static long getLong(long address) {
        try {
            return (long) GET_LONG.invokeExact(address);
        } catch (Throwable cause) {
            throw toAccessError(cause);
        }
    }

    public static void putLong(long address, long value) {
        try {
            PUT_LONG.invokeExact(address, value);
        } catch (Throwable cause) {
            throw toAccessError(cause);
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
        for (long offset = 0, length; offset < sizeBytes; offset += length) {
            length = getContiguousBytes(address + offset, sizeBytes - offset);
            RawMemory.clear(PageTable.translate(address + offset, true), length);
        }
    }

    /** Copies between ranges that do not overlap. */
    public static void copy(long sourceAddress, long targetAddress, long sizeBytes) {
        for (long offset = 0, length; offset < sizeBytes; offset += length) {
            length = getContiguousBytes(
                    targetAddress + offset, getContiguousBytes(sourceAddress + offset, sizeBytes - offset));
            RawMemory.copy(
                    PageTable.translate(sourceAddress + offset, false),
                    PageTable.translate(targetAddress + offset, true),
                    length);
        }
    }

    public static void getWords(long address, long[] target, int offset, int wordCount) {
        for (int index = 0, count; index < wordCount; index += count) {
            long start = address + (long) index * Long.BYTES;
            count = (int) (getContiguousBytes(start, (long) (wordCount - index) * Long.BYTES) / Long.BYTES);
            MemorySegment.copy(
                    RawMemory.ADDRESS_SPACE,
                    ValueLayout.JAVA_LONG,
                    PageTable.translate(start, false),
                    target,
                    offset + index,
                    count);
        }
    }

    public static void putWords(long address, long[] source, int offset, int wordCount) {
        for (int index = 0, count; index < wordCount; index += count) {
            long start = address + (long) index * Long.BYTES;
            count = (int) (getContiguousBytes(start, (long) (wordCount - index) * Long.BYTES) / Long.BYTES);
            MemorySegment.copy(
                    source,
                    offset + index,
                    RawMemory.ADDRESS_SPACE,
                    ValueLayout.JAVA_LONG,
                    PageTable.translate(start, true),
                    count);
        }
    }

    public static void putBytes(long address, byte[] source) {
        putBytes(address, source, 0, source.length);
    }

    public static void putBytes(long address, byte[] source, int offset, int length) {
        for (int index = 0, count; index < length; index += count) {
            count = (int) getContiguousBytes(address + index, length - index);
            MemorySegment.copy(
                    source,
                    offset + index,
                    RawMemory.ADDRESS_SPACE,
                    ValueLayout.JAVA_BYTE,
                    PageTable.translate(address + index, true),
                    count);
        }
    }

    public static byte[] getBytes(long address, int length) {
        byte[] bytes = new byte[length];
        getBytes(address, bytes, 0, length);
        return bytes;
    }

    public static void getBytes(long address, byte[] target, int offset, int length) {
        for (int index = 0, count; index < length; index += count) {
            count = (int) getContiguousBytes(address + index, length - index);
            MemorySegment.copy(
                    RawMemory.ADDRESS_SPACE,
                    ValueLayout.JAVA_BYTE,
                    PageTable.translate(address + index, false),
                    target,
                    offset + index,
                    count);
        }
    }

    /** Makes single words consult the page table from now on. The JVM recompiles the code that accesses them. */
    static synchronized void enableWordTranslation() {
        if (GET_SITE.getTarget() == RawMemory.GET_LONG) {
            GET_SITE.setTarget(MethodHandles.filterArguments(RawMemory.GET_LONG, 0, bindTranslation(false)));
            PUT_SITE.setTarget(MethodHandles.filterArguments(RawMemory.PUT_LONG, 0, bindTranslation(true)));
            MutableCallSite.syncAll(new MutableCallSite[] {GET_SITE, PUT_SITE});
        }
    }

    static long translateWord(boolean isWrite, long address) {
        AddressChecker.checkAccess(address, Long.BYTES);
        return PageTable.translate(address, isWrite);
    }

    private static MethodHandle bindTranslation(boolean isWrite) {
        try {
            MethodType type = MethodType.methodType(long.class, boolean.class, long.class);
            return MethodHandles.insertArguments(
                    MethodHandles.lookup().findStatic(Memory.class, "translateWord", type), 0, isWrite);
        } catch (ReflectiveOperationException cause) {
            throw toAccessError(cause);
        }
    }

    /** Returns how many of {@code sizeBytes} from {@code address} on are adjacent after translation. */
    private static long getContiguousBytes(long address, long sizeBytes) {
        AddressChecker.checkAccess(address, sizeBytes);
        long pageBytes = PageTable.findExtent(address) == null ? Libc.HUGE_PAGE_BYTES : Libc.PAGE_BYTES;
        return Math.min(sizeBytes, pageBytes - (address & (pageBytes - 1)));
    }

    private static LinkageError toAccessError(Throwable cause) {
        Throwables.throwIfUnchecked(cause);
        return new LinkageError("native memory access failed", cause);
    }
}
