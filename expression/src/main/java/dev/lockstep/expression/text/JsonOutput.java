package dev.lockstep.expression.text;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.SqlTimeZone;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * JSON output of words. Booleans, integers and finite doubles are JSON booleans and numbers. Everything else is a
 * string, with dates and times in ISO 8601, so numerics keep all their digits. Words must not be errors.
 */
public final class JsonOutput {
    private JsonOutput() {}

    /** Appends one row of {@code batch} as an array in column order. */
    public static void writeRow(Batch batch, int rowIndex, List<Column> columns, ValuePool pool, ByteWriter writer) {
        writeRow(batch, rowIndex, columns, SqlTimeZone.UTC, pool, writer);
    }

    public static void writeRow(
            Batch batch, int rowIndex, List<Column> columns, SqlTimeZone zone, ValuePool pool, ByteWriter writer) {
        writer.writeByte('[');
        for (int index = 0; index < columns.size(); index++) {
            if (index > 0) {
                writer.writeByte(',');
            }
            writeValue(batch.getWord(index, rowIndex), columns.get(index).type(), zone, pool, writer);
        }
        writer.writeByte(']');
    }

    public static void writeValue(long word, DataType type, SqlTimeZone zone, ValuePool pool, ByteWriter writer) {
        if (word == Words.NULL) {
            TextOutput.writeAscii("null", writer);
        } else if (type.kind() == TypeKind.BOOLEAN) {
            TextOutput.writeAscii(Boolean.toString(word == Words.TRUE), writer);
        } else if (type.isInteger() || (type.isFloatingPoint() && Double.isFinite(Words.toDouble(word)))) {
            TextOutput.write(word, type, pool, writer);
        } else {
            int start = writer.writeByte('"').getSize();
            TextOutput.writeIso(word, type, zone, pool, writer);
            if (type.isText()) {
                escapeSuffix(start, writer);
            }
            writer.writeByte('"');
        }
    }

    /** Escapes the bytes from {@code start} on, copying only if one of them needs it. */
    private static void escapeSuffix(int start, ByteWriter writer) {
        int index = start;
        while (index < writer.getSize() && !needsEscape(writer.getArray()[index])) {
            index++;
        }
        if (index == writer.getSize()) {
            return;
        }
        byte[] suffix = Arrays.copyOfRange(writer.getArray(), index, writer.getSize());
        writer.setSize(index);
        for (byte character : suffix) {
            if (!needsEscape(character)) {
                writer.writeByte(character);
            } else if (character < ' ') {
                TextOutput.writeAscii("\\u00" + HexFormat.of().toHexDigits(character), writer);
            } else {
                writer.writeByte('\\').writeByte(character);
            }
        }
    }

    private static boolean needsEscape(byte character) {
        return character == '"' || character == '\\' || (character >= 0 && character < ' ');
    }
}
