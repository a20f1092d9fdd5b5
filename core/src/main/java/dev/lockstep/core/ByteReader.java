package dev.lockstep.core;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. Safe on untrusted bytes: malformed input throws DATA_CORRUPTED. */
public final class ByteReader {
    private final byte[] bytes;
    private final int limit;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.limit = offset + length;
    }

    public byte[] getArray() {
        return bytes;
    }

    /** Returns the offset in {@link #getArray} of the next byte. */
    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Goes back to an earlier {@link #getPosition}. */
    public void rewind(int earlierPosition) {
        position = earlierPosition;
    }

    /** Consumes byteCount bytes and returns the offset of the first. */
    public int skip(long byteCount) {
        if (byteCount < 0 || byteCount > limit - position) {
            throw createMalformedError("byteCount", byteCount);
        }
        int offset = position;
        position += (int) byteCount;
        return offset;
    }

    /** Consumes byteCount bytes and returns a reader of them that shares the array. */
    public ByteReader readSlice(int byteCount) {
        return new ByteReader(bytes, skip(byteCount), byteCount);
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        return bytes[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return LittleEndian.getInt(bytes, skip(Integer.BYTES));
    }

    public long readLong() {
        return LittleEndian.getLong(bytes, skip(Long.BYTES));
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (next & 0x7FL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw createMalformedError("varint", value);
    }

    /** Reads an unsigned varint that must fit a non-negative int. */
    public int readVarintAsInt() {
        long value = readVarint();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw createMalformedError("varint", value);
        }
        return (int) value;
    }

    public long readSignedVarint() {
        long value = readVarint();
        return (value >>> 1) ^ -(value & 1);
    }

    /** Reads a count of elements that take at least one byte each, so that it is safe to allocate. */
    public int readCount() {
        int count = readVarintAsInt();
        if (count > getRemaining()) {
            throw createMalformedError("count", count);
        }
        return count;
    }

    public byte[] readRaw(int length) {
        int offset = skip(length);
        return Arrays.copyOfRange(bytes, offset, offset + length);
    }

    public byte[] readBytes() {
        return readRaw(readVarintAsInt());
    }

    public String readString() {
        int length = readVarintAsInt();
        return new String(bytes, skip(length), length, StandardCharsets.UTF_8);
    }

    public <E extends Enum<E>> E readEnum(Class<E> type) {
        E[] constants = type.getEnumConstants();
        int ordinal = readVarintAsInt();
        if (ordinal >= constants.length) {
            throw createMalformedError(type.getSimpleName(), ordinal);
        }
        return constants[ordinal];
    }

    public <T> List<T> readList(Function<ByteReader, ? extends T> decoder) {
        int count = readCount();
        List<T> elements = new ArrayList<>(count);
        for (int index = 0; index < count; index++) {
            elements.add(decoder.apply(this));
        }
        return elements;
    }

    public List<Integer> readIntList() {
        return readList(reader -> (int) reader.readSignedVarint());
    }

    public <T> @Nullable T readNullable(Function<ByteReader, T> decoder) {
        return readBoolean() ? decoder.apply(this) : null;
    }

    /** Reads a format's version number and refuses any but supportedVersion. */
    public void checkVersion(String formatName, int supportedVersion) {
        readVersion(formatName, supportedVersion, supportedVersion);
    }

    /** Reads a format's version number and refuses any outside minVersion to maxVersion. */
    public int readVersion(String formatName, int minVersion, int maxVersion) {
        long version = readVarint();
        if (version < minVersion || version > maxVersion) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED,
                    "%s has version=%d; this release reads version %s",
                    formatName,
                    version,
                    minVersion == maxVersion ? maxVersion : minVersion + " to " + maxVersion);
        }
        return (int) version;
    }

    public LockstepException createMalformedError(String fieldName, long value) {
        return LockstepException.format(
                ErrorCode.DATA_CORRUPTED,
                "malformed data: %s=%d at position=%d, limit=%d",
                fieldName,
                value,
                position,
                limit);
    }
}
