package dev.lockstep.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned little-endian access to byte arrays. */
public final class LittleEndian {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private LittleEndian() {}

    public static long getLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    public static void setLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    public static int getInt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    public static void setInt(byte[] bytes, int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    /** Reads an unsigned integer of 0 to 8 bytes. */
    public static long getUnsigned(byte[] bytes, int offset, int byteCount) {
        if (byteCount > 0 && offset <= bytes.length - Long.BYTES) {
            return getLong(bytes, offset) & (-1L >>> (Long.SIZE - byteCount * Byte.SIZE));
        }
        long value = 0;
        for (int index = 0; index < byteCount; index++) {
            value |= (bytes[offset + index] & 0xFFL) << (index * Byte.SIZE);
        }
        return value;
    }
}
