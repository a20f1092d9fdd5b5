package dev.lockstep.transport.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Encodes a stored record as a marker byte and a Protobuf message, so that it can gain {@linkplain Tag tagged} members.
 *
 * <p>It supports the types of {@link RecordCodec}. An absent component decodes as null if it is {@code @Nullable}, and
 * otherwise as zero, false, empty or an enum's first constant. An unknown field is an error, because only a later release
 * can have written it. Input without the marker has the positional format of release 0.1.0, whose first byte is a small
 * number. Instances are thread-safe.
 */
public final class StoredCodec<T> {
    private static final byte MARKER = (byte) 0xff;
    private static final int BUFFER_BYTES = 512;

    private final Class<T> type;
    private final TaggedCodec codec;
    private final RecordCodec<T> positionalCodec;

    private StoredCodec(Class<T> type) {
        this.type = type;
        this.codec = TaggedCodecs.forType(type);
        this.positionalCodec = new RecordCodec<>(type, FieldCodecs.UNTAGGED_MEMBERS);
    }

    public static <T> StoredCodec<T> of(Class<T> type) {
        return new StoredCodec<>(type);
    }

    public byte[] encode(T value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
        try {
            output.writeRawByte(MARKER);
            codec.writeField(output, 1, value);
            output.flush();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return bytes.toByteArray();
    }

    /**
     * Decodes a whole array.
     *
     * @throws IllegalArgumentException if {@code bytes} is not an encoding of this type
     */
    public T decode(byte[] bytes) {
        if (bytes.length == 0 || bytes[0] != MARKER) {
            return positionalCodec.decode(bytes);
        }
        CodedInputStream input = CodedInputStream.newInstance(bytes, 1, bytes.length - 1);
        input.enableAliasing(true);
        try {
            input.readTag();
            T value = type.cast(codec.readValue(input));
            if (!input.isAtEnd()) {
                throw new IOException("the message is followed by trailing bytes");
            }
            return value;
        } catch (IOException | IndexOutOfBoundsException failure) {
            throw new IllegalArgumentException(
                    "encoding of type=%s is malformed: %s".formatted(type.getName(), failure.getMessage()), failure);
        }
    }
}
