package dev.lockstep.core;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable buffer for the formats that {@link ByteReader} reads: little-endian integers and LEB128 varints. */
public final class ByteWriter {
    private static final int MAX_CAPACITY = Integer.MAX_VALUE - 16;
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(128);
    }

    public ByteWriter(int initialCapacity) {
        bytes = new byte[initialCapacity];
    }

    public int getSize() {
        return size;
    }

    /** Truncates the content, or extends it over bytes that the caller wrote after {@link #reserve}. */
    public void setSize(int size) {
        this.size = size;
    }

    public void clear() {
        size = 0;
    }

    /** Returns the backing array, which is valid until the next write. */
    public byte[] getArray() {
        return bytes;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size);
    }

    /** Ensures capacity for byteCount more bytes and returns the backing array. */
    public byte[] reserve(int byteCount) {
        if (byteCount > bytes.length - size) {
            grow((long) size + byteCount);
        }
        return bytes;
    }

    private void grow(long capacity) {
        if (capacity > MAX_CAPACITY) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "buffer size=%d exceeds the limit of %d bytes", capacity, MAX_CAPACITY);
        }
        bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, (int) capacity, MAX_CAPACITY));
    }

    public ByteWriter writeByte(int value) {
        reserve(1)[size++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeInt(int value) {
        LittleEndian.setInt(reserve(Integer.BYTES), size, value);
        size += Integer.BYTES;
        return this;
    }

    public ByteWriter writeLong(long value) {
        LittleEndian.setLong(reserve(Long.BYTES), size, value);
        size += Long.BYTES;
        return this;
    }

    /** Writes an unsigned varint; a negative value takes 10 bytes. */
    public ByteWriter writeVarint(long value) {
        byte[] target = reserve(MAX_VARINT_BYTES);
        int position = size;
        while ((value & ~0x7FL) != 0) {
            target[position++] = (byte) (value | 0x80);
            value >>>= 7;
        }
        target[position] = (byte) value;
        size = position + 1;
        return this;
    }

    public ByteWriter writeSignedVarint(long value) {
        return writeVarint((value << 1) ^ (value >> 63));
    }

    /** Writes bytes without a length prefix. */
    public ByteWriter writeRaw(byte[] source, int offset, int length) {
        System.arraycopy(source, offset, reserve(length), size, length);
        size += length;
        return this;
    }

    public ByteWriter writeRaw(byte[] source) {
        return writeRaw(source, 0, source.length);
    }

    /** Writes bytes with a length prefix. */
    public ByteWriter writeBytes(byte[] source) {
        return writeVarint(source.length).writeRaw(source);
    }

    public ByteWriter writeString(String value) {
        return writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Writes the ordinal, so a stored enum only ever appends constants. */
    public ByteWriter writeEnum(Enum<?> value) {
        return writeVarint(value.ordinal());
    }

    public <T> ByteWriter writeList(Collection<? extends T> elements, BiConsumer<T, ByteWriter> encoder) {
        writeVarint(elements.size());
        for (T element : elements) {
            encoder.accept(element, this);
        }
        return this;
    }

    public ByteWriter writeIntList(Collection<Integer> elements) {
        return writeList(elements, (element, writer) -> writer.writeSignedVarint(element));
    }

    public <T> ByteWriter writeNullable(@Nullable T value, BiConsumer<T, ByteWriter> encoder) {
        writeBoolean(value != null);
        if (value != null) {
            encoder.accept(value, this);
        }
        return this;
    }
}
