package dev.lockstep.state.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.zip.CRC32C;

/** Access to native memory that is known not to be spilled. Everything outside this package uses {@link Memory}. */
final class RawMemory {
    static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    static final MethodHandle GET_LONG = bindUnsafeMethod("getLong", long.class);
    static final MethodHandle PUT_LONG = bindUnsafeMethod("putLong", long.class, long.class);

    private static final VarHandle LONG_HANDLE = ValueLayout.JAVA_LONG.varHandle();

    private RawMemory() {}

    static void clear(long address, long sizeBytes) {
        ADDRESS_SPACE.asSlice(address, sizeBytes).fill((byte) 0);
    }

    static void copy(long sourceAddress, long targetAddress, long sizeBytes) {
        MemorySegment.copy(ADDRESS_SPACE, sourceAddress, ADDRESS_SPACE, targetAddress, sizeBytes);
    }

    static void addAtomically(long address, long addend) {
        LONG_HANDLE.getAndAdd(ADDRESS_SPACE, address, addend);
    }

    /** Returns the CRC-32C of a range. */
    static int computeChecksum(long address, int sizeBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(ADDRESS_SPACE.asSlice(address, sizeBytes).asByteBuffer());
        return (int) checksum.getValue();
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
            throw new LinkageError("cannot bind method=" + name + " of sun.misc.Unsafe", cause);
        }
    }
}
