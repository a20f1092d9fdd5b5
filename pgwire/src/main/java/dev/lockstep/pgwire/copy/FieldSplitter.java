package dev.lockstep.pgwire.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.sql.statement.CopyOptions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts a record into fields and removes their quotes and escapes, in place and without allocation. */
final class FieldSplitter {
    private static final int NULL_LENGTH = -1;
    private static final int MAX_FIELD_COUNT = 20_000;

    private final CopyOptions options;
    private final char delimiter;
    private final byte[] nullText;
    private final boolean isCsv;
    private final boolean skipsSpace;
    private int[] starts = new int[8];
    private int[] lengths = new int[8];
    private int fieldCount;
    private boolean lacksSpace;
    private boolean hasQuotedDelimiter;
    private boolean hasEndMarker;

    private byte[] bytes = new byte[0];
    private int readIndex;
    private int writeIndex;

    FieldSplitter(CopyOptions options, char delimiter) {
        this(options, delimiter, false);
    }

    /** {@code skipsSpace} makes one space after a delimiter part of the delimiter. */
    FieldSplitter(CopyOptions options, char delimiter, boolean skipsSpace) {
        this.skipsSpace = skipsSpace;
        this.options = options;
        this.delimiter = delimiter;
        nullText = options.nullText().getBytes(UTF_8);
        isCsv = options.format() == CopyOptions.Format.CSV;
    }

    void splitRecord(byte[] record, int start, int end) {
        bytes = record;
        fieldCount = 0;
        lacksSpace = false;
        hasQuotedDelimiter = false;
        hasEndMarker = false;
        for (readIndex = start; readIndex <= end; readIndex++) {
            if (skipsSpace && readIndex > start && readIndex < end && bytes[readIndex] != delimiter) {
                lacksSpace |= bytes[readIndex] != ' ';
                readIndex += bytes[readIndex] == ' ' ? 1 : 0;
            }
            int fieldStart = readIndex;
            writeIndex = fieldStart;
            if (isAtNull(end)) {
                readIndex += nullText.length;
                addField(fieldStart, options.forced().notNull().contains(fieldCount) ? nullText.length : NULL_LENGTH);
            } else {
                readField(end);
                addField(fieldStart, isForcedNull(fieldStart) ? NULL_LENGTH : writeIndex - fieldStart);
            }
        }
    }

    /** Returns the fields as text, with NULL as the empty string. {@code record} is not modified. */
    List<String> splitToStrings(byte[] record) {
        splitRecord(record.clone(), 0, record.length);
        return IntStream.range(0, fieldCount)
                .mapToObj(index -> new String(bytes, starts[index], Math.max(0, lengths[index]), UTF_8))
                .toList();
    }

    int getFieldCount() {
        return fieldCount;
    }

    /** Returns whether a value directly follows its delimiter, although a space is part of the delimiter. */
    boolean lacksSpace() {
        return lacksSpace;
    }

    boolean hasQuotedDelimiter() {
        return hasQuotedDelimiter;
    }

    /** Returns whether a field of the text format contains the end marker. */
    boolean hasEndMarker() {
        return hasEndMarker;
    }

    /** Returns whether the fields from {@code firstIndex} on are all empty. A NULL marker with characters is not. */
    boolean areEmptyFrom(int firstIndex) {
        int index = firstIndex;
        while (index < fieldCount && (lengths[index] == 0 || (lengths[index] == NULL_LENGTH && nullText.length == 0))) {
            index++;
        }
        return index >= fieldCount;
    }

    long parseField(int index, DataType type, SqlTimeZone zone, ValuePool pool) {
        return lengths[index] == NULL_LENGTH
                ? Words.NULL
                : TextInput.parse(bytes, starts[index], lengths[index], type, zone, pool);
    }

    private boolean isForcedNull(int fieldStart) {
        return writeIndex - fieldStart == nullText.length
                && options.forced().nullable().contains(fieldCount)
                && Arrays.equals(bytes, fieldStart, writeIndex, nullText, 0, nullText.length);
    }

    private boolean isAtNull(int end) {
        int nullEnd = readIndex + nullText.length;
        return (nullEnd == end || (nullEnd < end && bytes[nullEnd] == delimiter))
                && Arrays.equals(bytes, readIndex, nullEnd, nullText, 0, nullText.length);
    }

    private void readField(int end) {
        char special = isCsv ? options.quote() : '\\';
        while (readIndex < end && bytes[readIndex] != delimiter) {
            byte character = bytes[readIndex++];
            if (character != special) {
                bytes[writeIndex++] = character;
            } else if (isCsv) {
                readQuoted(end);
            } else if (readIndex < end) {
                bytes[writeIndex++] = (byte) readEscape(end);
            }
        }
    }

    private void readQuoted(int end) {
        while (readIndex < end) {
            byte character = bytes[readIndex++];
            if (character == options.escape()
                    && readIndex < end
                    && (bytes[readIndex] == options.quote() || bytes[readIndex] == options.escape())) {
                character = bytes[readIndex++];
            } else if (character == options.quote()) {
                return;
            }
            hasQuotedDelimiter |= character == delimiter;
            bytes[writeIndex++] = character;
        }
    }

    private int readEscape(int end) {
        byte character = bytes[readIndex];
        hasEndMarker |= character == '.';
        if (Character.digit(character, 8) >= 0) {
            return readDigits(8, Math.min(end, readIndex + 3));
        }
        readIndex++;
        if (character == 'x' && readIndex < end && Character.digit(bytes[readIndex], 16) >= 0) {
            return readDigits(16, Math.min(end, readIndex + 2));
        }
        int controlIndex = CopyRowEncoder.CONTROL_LETTERS.indexOf(character);
        return controlIndex >= 0 ? CopyRowEncoder.CONTROL_CHARACTERS.charAt(controlIndex) : character;
    }

    private int readDigits(int radix, int end) {
        int value = 0;
        while (readIndex < end && Character.digit(bytes[readIndex], radix) >= 0) {
            value = value * radix + Character.digit(bytes[readIndex++], radix);
        }
        return value;
    }

    private void addField(int start, int length) {
        if (fieldCount == starts.length) {
            if (fieldCount >= MAX_FIELD_COUNT) {
                throw LockstepException.format(
                        ErrorCode.BAD_COPY_FORMAT, "the row has over %d fields", MAX_FIELD_COUNT);
            }
            starts = Arrays.copyOf(starts, 2 * fieldCount);
            lengths = Arrays.copyOf(lengths, 2 * fieldCount);
        }
        starts[fieldCount] = start;
        lengths[fieldCount++] = length;
    }
}
