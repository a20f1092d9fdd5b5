package dev.lockstep.pgwire.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.LockstepException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Encodes backend messages: a type byte, a big-endian length that includes itself, and the body. */
public final class MessageBuffer {
    private static final VarHandle BIG_ENDIAN_INT =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int INITIAL_CAPACITY = 512;

    private ByteWriter bytes = new ByteWriter(INITIAL_CAPACITY);

    /** The offset of the length of the message that is being written, or 0 between messages. */
    private int messageLengthOffset;

    /** Returns the underlying buffer, for encoders that append to the current message. */
    public ByteWriter getBytes() {
        return bytes;
    }

    /** Returns the encoded messages and starts an empty buffer. */
    ByteBuf takeBytes() {
        ByteBuf messages = Unpooled.wrappedBuffer(bytes.getArray(), 0, bytes.getSize());
        bytes = new ByteWriter(INITIAL_CAPACITY);
        return messages;
    }

    public MessageBuffer beginMessage(char type) {
        messageLengthOffset = bytes.writeByte(type).getSize();
        return writeInt(0);
    }

    public void endMessage() {
        setInt(messageLengthOffset, bytes.getSize() - messageLengthOffset);
        messageLengthOffset = 0;
    }

    /** Removes a message whose encoder has failed. */
    public void discardIncompleteMessage() {
        if (messageLengthOffset > 0) {
            bytes.setSize(messageLengthOffset - 1);
        }
    }

    public void writeEmptyMessage(char type) {
        beginMessage(type).endMessage();
    }

    public MessageBuffer writeByte(int value) {
        bytes.writeByte(value);
        return this;
    }

    public MessageBuffer writeShort(int value) {
        return writeByte(value >> Byte.SIZE).writeByte(value);
    }

    public MessageBuffer writeInt(int value) {
        bytes.writeInt(Integer.reverseBytes(value));
        return this;
    }

    public MessageBuffer writeLong(long value) {
        bytes.writeLong(Long.reverseBytes(value));
        return this;
    }

    /** Overwrites an earlier placeholder. */
    public void setInt(int offset, int value) {
        BIG_ENDIAN_INT.set(bytes.getArray(), offset, value);
    }

    /** Writes zero-terminated UTF-8. */
    public MessageBuffer writeString(String text) {
        bytes.writeRaw(text.replace('\0', ' ').getBytes(UTF_8));
        return writeByte(0);
    }

    public void writeCommandComplete(String tag) {
        beginMessage('C').writeString(tag).endMessage();
    }

    /** {@code severity} is ERROR, or FATAL if the connection closes next. */
    public void writeError(String severity, LockstepException failure) {
        writeReport('E', severity, failure.getCode().getSqlState(), failure.getMessage());
    }

    public void writeNotice(String message) {
        writeReport('N', "NOTICE", "00000", message);
    }

    private void writeReport(char type, String severity, String sqlState, String message) {
        beginMessage(type);
        writeByte('S').writeString(severity).writeByte('V').writeString(severity);
        writeByte('C').writeString(sqlState).writeByte('M').writeString(message);
        writeByte(0).endMessage();
    }
}
