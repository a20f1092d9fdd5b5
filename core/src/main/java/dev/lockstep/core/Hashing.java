package dev.lockstep.core;

import java.util.zip.CRC32C;

/** Hash functions. They place stored rows in shards, so they are part of the stored format. */
public final class Hashing {
    /** The hash of the empty key, which {@link #combine} extends one value at a time. */
    public static final long SEED = 0x243F6A8885A308D3L;

    private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final long SECOND_MULTIPLIER = 0xD6E8FEB86659FD93L;

    private Hashing() {}

    /** Extends a hash by one value. For a fixed hash this is a bijection of value. */
    public static long combine(long hash, long value) {
        long mixed = (hash ^ value) * FIRST_MULTIPLIER;
        mixed = (mixed ^ (mixed >>> 32)) * SECOND_MULTIPLIER;
        return mixed ^ (mixed >>> 32);
    }

    public static long hashBytes(byte[] bytes, int offset, int length) {
        long hash = SEED + length;
        int end = offset + length;
        for (; end - offset > Long.BYTES; offset += Long.BYTES) {
            hash = combine(hash, LittleEndian.getLong(bytes, offset));
        }
        return combine(hash, LittleEndian.getUnsigned(bytes, offset, end - offset));
    }

    /** Maps a hash to one of rangeCount contiguous ranges of its top 32 bits. */
    public static int getRangeIndex(long hash, int rangeCount) {
        return (int) (((hash >>> 32) * rangeCount) >>> 32);
    }

    /** Returns the CRC-32C that protects stored bytes. */
    public static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }
}
