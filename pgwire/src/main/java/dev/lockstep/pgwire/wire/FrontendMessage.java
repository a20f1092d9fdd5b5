package dev.lockstep.pgwire.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One message from the client. The read methods consume the body in order and reject one that is too short. */
public final class FrontendMessage {
    /** Stands for the type of the startup message, which has no type byte. */
    public static final char STARTUP = '\0';

    private final char type;
    private final ByteBuffer body;
    private @Nullable LockstepException refusal;

    FrontendMessage(char type, byte[] body) {
        this.type = type;
        this.body = ByteBuffer.wrap(body);
    }

    /** Returns a message whose body was discarded, and whose read methods throw {@code refusal}. */
    static FrontendMessage createRefused(char type, LockstepException refusal) {
        FrontendMessage message = new FrontendMessage(type, new byte[0]);
        message.refusal = refusal;
        return message;
    }

    public static LockstepException createViolation(String description) {
        return new LockstepException(ErrorCode.PROTOCOL_VIOLATION, description);
    }

    int getSizeBytes() {
        return body.limit();
    }

    public char getType() {
        return type;
    }

    /** Returns the whole body, whatever has been read. */
    public byte[] getBody() {
        return require(0).array();
    }

    public char readChar() {
        return (char) Byte.toUnsignedInt(require(1).get());
    }

    public int readUnsignedShort() {
        return Short.toUnsignedInt(require(Short.BYTES).getShort());
    }

    public int readInt() {
        return require(Integer.BYTES).getInt();
    }

    /** Reads a 16-bit count and that many elements. */
    public <T> List<T> readList(Supplier<T> elementReader) {
        int count = readUnsignedShort();
        List<T> elements = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            elements.add(elementReader.get());
        }
        return elements;
    }

    /** Reads a length and that many bytes; the length -1 is NULL. */
    public Optional<byte[]> readValue() {
        int length = readInt();
        if (length == -1) {
            return Optional.empty();
        }
        require(length);
        byte[] value = new byte[length];
        body.get(value);
        return Optional.of(value);
    }

    /** Reads zero-terminated UTF-8. */
    public String readString() {
        byte[] bytes = body.array();
        int start = body.position();
        int end = start;
        while (end < bytes.length && bytes[end] != 0) {
            end++;
        }
        require(end - start + 1).position(end + 1);
        if (!Utf8.isWellFormed(bytes, start, end - start)) {
            throw new LockstepException(
                    ErrorCode.INVALID_TEXT_REPRESENTATION, "invalid byte sequence for encoding \"UTF8\"");
        }
        return new String(bytes, start, end - start, UTF_8);
    }

    private ByteBuffer require(int byteCount) {
        if (refusal != null) {
            throw refusal;
        }
        if (byteCount < 0 || byteCount > body.remaining()) {
            throw createViolation("message type=0x%02x of %d bytes is truncated".formatted((int) type, body.limit()));
        }
        return body;
    }
}
