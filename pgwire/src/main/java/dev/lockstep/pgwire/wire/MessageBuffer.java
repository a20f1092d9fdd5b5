package dev.lockstep.pgwire.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.PreparedStatement;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes backend messages: a type byte, a big-endian length that includes itself, and the body. */
public final class MessageBuffer {
    private static final VarHandle BIG_ENDIAN_INT =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int INITIAL_CAPACITY = 512;
    private static final int FLUSH_THRESHOLD_BYTES = 1 << 16;

    private ByteWriter bytes = new ByteWriter(INITIAL_CAPACITY);

    /** The offset of the length of the message that is being written, or 0 between messages. */
    private int messageLengthOffset;

    private final List<DeferredTag> deferredTags = new ArrayList<>();

    private byte @Nullable [] copyDataPrefix;

    /** A CommandComplete that belongs at {@code offset}. */
    private record DeferredTag(int offset, CommandTag tag) {}

    /** Returns the underlying buffer, for encoders that append to the current message. */
    public ByteWriter getBytes() {
        return bytes;
    }

    /** Returns the encoded messages and starts an empty buffer. */
    ByteBuf takeBytes() {
        insertDeferredTags();
        ByteBuf messages = Unpooled.wrappedBuffer(bytes.getArray(), 0, bytes.getSize());
        bytes = new ByteWriter(INITIAL_CAPACITY);
        return messages;
    }

    public MessageBuffer beginMessage(char type) {
        messageLengthOffset = bytes.writeByte(type).getSize();
        writeInt(0);
        if (type == 'd' && copyDataPrefix != null) {
            bytes.writeRaw(copyDataPrefix);
            copyDataPrefix = null;
        }
        return this;
    }

    /** Makes {@code prefix} the start of the next CopyData message, unless an error ends the COPY first. */
    public void prefixNextCopyData(byte[] prefix) {
        copyDataPrefix = prefix;
    }

    /** Appends the complete messages that another buffer has encoded. */
    public void writeMessages(byte[] messages) {
        int start = 0;
        if (copyDataPrefix != null && messages.length > 0) {
            start = 1 + (int) BIG_ENDIAN_INT.get(messages, 1);
            beginMessage('d').bytes.writeRaw(messages, 1 + Integer.BYTES, start - 1 - Integer.BYTES);
            endMessage();
        }
        bytes.writeRaw(messages, start, messages.length - start);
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

    /** Writes a CommandComplete. If its text is not known yet, it must be by the time the buffer is sent. */
    public void writeCommandComplete(CommandTag tag) {
        String text = tag.findText();
        if (text == null) {
            deferredTags.add(new DeferredTag(bytes.getSize(), tag));
        } else {
            beginMessage('C').writeString(text).endMessage();
        }
    }

    /** Returns whether the messages should be sent without waiting for the client's request. */
    public boolean isFull() {
        return bytes.getSize() >= FLUSH_THRESHOLD_BYTES;
    }

    public boolean hasDeferredTags() {
        return !deferredTags.isEmpty();
    }

    /**
     * Returns the tag of the last write whose outcome is open, or null. If it has no text after a failure, the client takes
     * the messages that followed it for skipped.
     */
    public @Nullable CommandTag findLastDeferredTag() {
        return deferredTags.isEmpty() ? null : deferredTags.getLast().tag;
    }

    /** Inserts the deferred tags. The first without a text is of a failed statement, so all output from there on is dropped. */
    private void insertDeferredTags() {
        if (deferredTags.isEmpty()) {
            return;
        }
        ByteWriter source = bytes;
        bytes = new ByteWriter(source.getSize() + INITIAL_CAPACITY);
        int start = 0;
        int end = source.getSize();
        for (DeferredTag deferred : deferredTags) {
            if (deferred.tag.findText() == null) {
                end = deferred.offset;
                break;
            }
            bytes.writeRaw(source.getArray(), start, deferred.offset - start);
            writeCommandComplete(deferred.tag);
            start = deferred.offset;
        }
        bytes.writeRaw(source.getArray(), start, end - start);
        deferredTags.clear();
    }

    /** {@code severity} is ERROR, or FATAL if the connection closes next. */
    public void writeError(String severity, LockstepException failure) {
        copyDataPrefix = null;
        insertDeferredTags();
        writeReport('E', severity, failure.getCode().getSqlState(), failure.getMessage());
    }

    public void writeNotice(String message) {
        writeReport('N', "NOTICE", "00000", message);
    }

    private void writeReport(char type, String severity, String sqlState, String message) {
        beginMessage(type);
        writeByte('S').writeString(severity).writeByte('V').writeString(severity);
        writeByte('C').writeString(sqlState).writeByte('M').writeString(message);
        if (message.equals(PreparedStatement.CHANGED_RESULT_MESSAGE)) {
            // pgjdbc and asyncpg prepare a statement again only if the error names this routine of PostgreSQL.
            writeByte('R').writeString("RevalidateCachedQuery");
        }
        writeByte(0).endMessage();
    }
}
