package dev.lockstep.pgwire.copy;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.pgwire.format.BinaryFormat;
import dev.lockstep.query.write.CopyWriter;
import dev.lockstep.sql.system.PostgresType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Parses a COPY FROM in binary format: a signature, flags and an extension with its length; then for each row a field count
 * and each field with its length; then the count -1. It buffers only the element that a chunk leaves incomplete.
 */
public final class BinaryCopyLoader implements CopyInput {
    static final String SIGNATURE = "PGCOPY\n\377\r\n\0";

    private static final int MAX_ROW_BYTES = 16 << 20;

    private enum Element {
        HEADER,
        EXTENSION,
        FIELD_COUNT,
        FIELD_LENGTH,
        FIELD,
        END
    }

    private final List<Column> columns;
    private final List<PostgresType> types;
    private final CopyWriter writer;
    private final LongConsumer memoryCheck;
    private final long[] words;
    private Element element = Element.HEADER;
    private ByteBuffer buffer = ByteBuffer.allocate(SIGNATURE.length() + 2 * Integer.BYTES);
    private int columnIndex;
    private long rowBytes;
    private long rowCount;

    /** {@code memoryCheck} gets the size of the loader's buffer, and may throw. */
    public BinaryCopyLoader(List<Column> columns, CopyWriter writer, LongConsumer memoryCheck) {
        this.columns = columns;
        this.types = columns.stream()
                .map(column -> PostgresType.forDataType(column.type()))
                .toList();
        this.writer = writer;
        this.memoryCheck = memoryCheck;
        this.words = new long[columns.size()];
    }

    @Override
    public void appendChunk(byte[] chunk) {
        try {
            for (int offset = 0; offset < chunk.length; ) {
                int length = Math.min(buffer.remaining(), chunk.length - offset);
                buffer.put(chunk, offset, length);
                offset += length;
                while (!buffer.hasRemaining()) {
                    consumeElement();
                }
            }
        } catch (LockstepException failure) {
            String column = element == Element.FIELD && columnIndex < words.length
                    ? ", column " + columns.get(columnIndex).name()
                    : "";
            throw new LockstepException(
                    failure.getCode(), "row " + (rowCount + 1) + column + ": " + failure.getMessage(), failure);
        }
        memoryCheck.accept(buffer.capacity());
    }

    @Override
    public long finish() {
        checkFormat(
                element == Element.END || (element == Element.FIELD_COUNT && buffer.position() == 0),
                "the binary data ends within its header or a row");
        return rowCount;
    }

    private void consumeElement() {
        switch (element) {
            case HEADER -> {
                checkFormat(
                        new String(buffer.array(), StandardCharsets.ISO_8859_1).startsWith(SIGNATURE)
                                && buffer.getShort(SIGNATURE.length()) == 0,
                        "the binary header has an unknown signature or flag");
                expectElement(Element.EXTENSION, buffer.getInt(SIGNATURE.length() + Integer.BYTES));
            }
            case EXTENSION -> expectElement(Element.FIELD_COUNT, Short.BYTES);
            case FIELD_COUNT -> beginRow(buffer.getShort(0));
            case FIELD_LENGTH -> {
                if (buffer.getInt(0) == -1) {
                    addField(Words.NULL);
                } else {
                    expectElement(Element.FIELD, buffer.getInt(0));
                }
            }
            case FIELD -> addField(decodeField());
            case END -> throw new LockstepException(ErrorCode.BAD_COPY_FORMAT, "data follows the end marker");
        }
    }

    private void beginRow(int fieldCount) {
        if (fieldCount != -1 && fieldCount != words.length) {
            throw LockstepException.format(
                    ErrorCode.BAD_COPY_FORMAT, "expected %d fields but found %d", words.length, fieldCount);
        }
        columnIndex = 0;
        rowBytes = 0;
        if (fieldCount == -1) {
            expectElement(Element.END, 1);
        } else {
            expectElement(Element.FIELD_LENGTH, Integer.BYTES);
        }
    }

    /** The text input applies a column's scale, precision or length. */
    private long decodeField() {
        ValuePool pool = writer.getPool();
        PostgresType wireType = types.get(columnIndex);
        DataType type = columns.get(columnIndex).type();
        long word = BinaryFormat.read(buffer.array(), wireType, pool);
        return type.equals(wireType.getDataType())
                ? word
                : TextInput.parse(TextOutput.format(word, wireType.getDataType(), pool), type, pool);
    }

    private void addField(long word) {
        words[columnIndex++] = word;
        if (columnIndex < words.length) {
            expectElement(Element.FIELD_LENGTH, Integer.BYTES);
            return;
        }
        writer.appendRow(words);
        rowCount++;
        expectElement(Element.FIELD_COUNT, Short.BYTES);
    }

    private void expectElement(Element next, int sizeBytes) {
        checkFormat(sizeBytes >= 0, "a length is negative");
        rowBytes += sizeBytes;
        if (rowBytes > MAX_ROW_BYTES) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "the row exceeds the limit of %d bytes", MAX_ROW_BYTES);
        }
        element = next;
        buffer = ByteBuffer.allocate(sizeBytes);
    }

    private static void checkFormat(boolean isValid, String message) {
        if (!isValid) {
            throw new LockstepException(ErrorCode.BAD_COPY_FORMAT, message);
        }
    }
}
