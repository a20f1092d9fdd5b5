package dev.lockstep.pgwire.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.pgwire.format.DataRowEncoder;
import dev.lockstep.pgwire.format.FormatCodes;
import dev.lockstep.pgwire.format.RowEncoder;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.sql.statement.CopyOptions;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Encodes the CopyData messages of COPY TO in text or CSV format. */
public record CopyRowEncoder(List<Column> columns, CopyOptions options, SqlTimeZone zone) implements RowEncoder {
    /** The control characters that the text format escapes, and the letter of each. */
    static final String CONTROL_CHARACTERS = "\b\f\n\r\t\u000B";

    static final String CONTROL_LETTERS = "bfnrtv";

    /** COPY FROM would skip the character U+FEFF at the start of a file. */
    private static final String ESCAPED_BYTE_ORDER_MARK = "\\357\\273\\277";

    /** Writes the header of the binary format, or the line of column names if the options ask for it. */
    public void writeHeader(MessageBuffer output) {
        if (options.isBinary()) {
            // As in PostgreSQL, it shares a message with the first row. It has no flags and no extension.
            byte[] signature = BinaryCopyLoader.SIGNATURE.getBytes(StandardCharsets.ISO_8859_1);
            output.prefixNextCopyData(Arrays.copyOf(signature, signature.length + 2 * Integer.BYTES));
        } else if (options.header()) {
            ValuePool pool = new ValuePool();
            Batch names = new Batch(columns.size());
            names.appendRow(
                    columns.stream()
                            .mapToLong(column -> TextWords.fromString(column.name(), pool))
                            .toArray(),
                    1);
            List<Column> textColumns = Collections.nCopies(columns.size(), new Column("name", DataType.TEXT, false));
            CopyOptions unforced = new CopyOptions(
                    options.format(),
                    options.delimiter(),
                    options.nullText(),
                    false,
                    options.quote(),
                    options.escape());
            new CopyRowEncoder(textColumns, unforced, zone).writeRows(names, pool, output);
        }
    }

    public void writeTrailer(MessageBuffer output) {
        if (options.isBinary()) {
            output.beginMessage('d').writeShort(-1).endMessage();
        }
    }

    @Override
    public void writeRow(Batch batch, int rowIndex, ValuePool pool, MessageBuffer output) {
        if (options.isBinary()) {
            new DataRowEncoder(columns, FormatCodes.BINARY, zone).writeMessage('d', batch, rowIndex, pool, output);
            return;
        }
        ByteWriter bytes = output.beginMessage('d').getBytes();
        for (int index = 0; index < columns.size(); index++) {
            if (index > 0) {
                bytes.writeByte(options.delimiter());
            }
            long word = batch.getWord(index, rowIndex);
            if (word == Words.NULL) {
                bytes.writeRaw(options.nullText().getBytes(UTF_8));
            } else {
                int start = bytes.getSize();
                TextOutput.write(word, columns.get(index).type(), zone, pool, bytes);
                if (options.forced().quoted().contains(index)
                        || needsEscaping(bytes.getArray(), start, bytes.getSize())) {
                    escapeSuffix(start, bytes);
                }
            }
        }
        output.writeByte('\n').endMessage();
    }

    private boolean needsEscaping(byte[] bytes, int start, int end) {
        boolean isCsv = options.format() == CopyOptions.Format.CSV;
        char special = isCsv ? options.quote() : '\\';
        if (CopyLoader.startsWithByteOrderMark(bytes, start, end)) {
            return true;
        }
        for (int index = start; index < end; index++) {
            byte character = bytes[index];
            if (character == special || character == options.delimiter() || isEscapedControl(character, isCsv)) {
                return true;
            }
        }
        if (!isCsv || end - start > Math.max(2, 3 * options.nullText().length())) {
            return false;
        }
        String value = new String(bytes, start, end - start, UTF_8);
        return value.equals(options.nullText()) || (columns.size() == 1 && value.equals("\\."));
    }

    private static boolean isEscapedControl(byte character, boolean isCsv) {
        return isCsv ? (character == '\n' || character == '\r') : (character >= '\b' && character <= '\r');
    }

    private void escapeSuffix(int start, ByteWriter bytes) {
        byte[] value = Arrays.copyOfRange(bytes.getArray(), start, bytes.getSize());
        bytes.setSize(start);
        if (options.format() == CopyOptions.Format.CSV) {
            writeQuoted(value, bytes);
        } else {
            writeBackslashEscaped(value, bytes);
        }
    }

    private void writeQuoted(byte[] value, ByteWriter bytes) {
        bytes.writeByte(options.quote());
        for (byte character : value) {
            if (character == options.quote() || character == options.escape()) {
                bytes.writeByte(options.escape());
            }
            bytes.writeByte(character);
        }
        bytes.writeByte(options.quote());
    }

    private void writeBackslashEscaped(byte[] value, ByteWriter bytes) {
        int start = 0;
        if (CopyLoader.startsWithByteOrderMark(value, 0, value.length)) {
            bytes.writeRaw(ESCAPED_BYTE_ORDER_MARK.getBytes(UTF_8));
            start = CopyLoader.BYTE_ORDER_MARK_LENGTH;
        }
        for (int index = start; index < value.length; index++) {
            byte character = value[index];
            int controlIndex = CONTROL_CHARACTERS.indexOf(character);
            if (controlIndex >= 0 || character == '\\' || character == options.delimiter()) {
                bytes.writeByte('\\');
            }
            bytes.writeByte(controlIndex >= 0 ? CONTROL_LETTERS.charAt(controlIndex) : character);
        }
    }
}
