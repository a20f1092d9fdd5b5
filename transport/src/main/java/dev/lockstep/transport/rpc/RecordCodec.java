package dev.lockstep.transport.rpc;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * A binary codec derived from a record's declaration.
 *
 * <p>Components are written in declaration order without names or tags, so changing a record changes its format; a
 * stored record that may change uses {@link StoredCodec}. Supported component types: {@code boolean}, {@code int}, {@code
 * long}, {@code double} and their boxes, {@code String}, {@code byte[]}, {@code int[]}, {@code long[]}, enums (by
 * ordinal), {@code List}, {@code Set} and {@code Map} (order is preserved), records, sealed interfaces of records, and
 * any of these marked {@code @Nullable}. Recursive and generic records are not supported. A {@code
 * ByteBuffer} is written like a {@code byte[]}, and decoded without a copy, as a view of the input. Instances are
 * thread-safe.
 */
public final class RecordCodec<T> {
    private final Class<T> type;
    private final FieldCodec codec;

    RecordCodec(Class<T> type, FieldCodecs codecs) {
        this.type = type;
        this.codec = codecs.forType(type);
    }

    public static <T> RecordCodec<T> of(Class<T> type) {
        return new RecordCodec<>(type, FieldCodecs.ALL_MEMBERS);
    }

    public byte[] encode(T value) {
        return encodeAfterHeader(0, value).array();
    }

    /**
     * Decodes a whole array.
     *
     * @throws IllegalArgumentException if {@code bytes} is not an encoding of this type
     */
    public T decode(byte[] bytes) {
        return decodeRemaining(ByteBuffer.wrap(bytes));
    }

    /** Returns a buffer at position 0 that holds {@code headerBytes} unwritten bytes and then {@code value}. */
    ByteBuffer encodeAfterHeader(int headerBytes, T value) {
        ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(headerBytes + codec.getSizeBytes(value)));
        codec.write(buffer.position(headerBytes), value);
        return buffer.position(0);
    }

    T decodeRemaining(ByteBuffer buffer) {
        try {
            T value = type.cast(Objects.requireNonNull(codec.read(buffer)));
            if (buffer.hasRemaining()) {
                throw new IllegalArgumentException(
                        "type=%s is followed by trailingBytes=%d".formatted(type.getName(), buffer.remaining()));
            }
            return value;
        } catch (BufferUnderflowException | IndexOutOfBoundsException failure) {
            throw new IllegalArgumentException("encoding of type=%s is malformed".formatted(type.getName()), failure);
        }
    }
}
