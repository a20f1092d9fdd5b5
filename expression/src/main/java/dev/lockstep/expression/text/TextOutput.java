package dev.lockstep.expression.text;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Interval;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.SqlTimeZone;
import java.util.UUID;

/** PostgreSQL's text output of every type, as UTF-8, in the ISO date style and by default in UTC. Words must be values. */
public final class TextOutput {
    private TextOutput() {}

    public static String format(long word, DataType type, ValuePool pool) {
        return format(word, type, SqlTimeZone.UTC, pool);
    }

    public static String format(long word, DataType type, SqlTimeZone zone, ValuePool pool) {
        ByteWriter writer = new ByteWriter(32);
        write(word, type, zone, pool, writer);
        return new String(writer.getArray(), 0, writer.getSize(), UTF_8);
    }

    /** Appends the text without a length prefix. */
    public static void write(long word, DataType type, ValuePool pool, ByteWriter writer) {
        write(word, type, SqlTimeZone.UTC, pool, writer);
    }

    public static void write(long word, DataType type, SqlTimeZone zone, ValuePool pool, ByteWriter writer) {
        switch (type.kind()) {
            case BOOLEAN -> writer.writeByte(word == Words.TRUE ? 't' : 'f');
            case SMALLINT, INTEGER, BIGINT, NUMERIC -> NumberFormatter.writeExact(word, type, pool, writer);
            case REAL -> writeAscii(NumberFormatter.formatReal((float) Words.toDouble(word)), writer);
            case DOUBLE -> writeAscii(NumberFormatter.formatDouble(Words.toDouble(word)), writer);
            case TEXT, VARCHAR, UNKNOWN -> TextWords.writeUtf8(word, pool, writer);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> TemporalFormatter.writePostgres(word, type.kind(), zone, writer);
            case INTERVAL -> TemporalFormatter.writePostgres(Interval.fromWord(word, pool), writer);
            case UUID -> writeAscii(String.valueOf(Values.toObject(word, type, pool)), writer);
        }
    }

    /**
     * Like {@link #write}, but with ISO 8601 for dates, timestamps and intervals: {@code 2024-05-01T09:30:00.25Z} and
     * {@code P1Y2M3DT4H5M6S}. It adds no quotes or escapes.
     */
    public static void writeIso(long word, DataType type, SqlTimeZone zone, ValuePool pool, ByteWriter writer) {
        switch (type.kind()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ -> TemporalFormatter.writeIso(word, type.kind(), zone, writer);
            case INTERVAL -> TemporalFormatter.writeIso(Interval.fromWord(word, pool), writer);
            default -> write(word, type, pool, writer);
        }
    }

    /** Appends a decimal integer. */
    public static void writeLong(long value, ByteWriter writer) {
        if (value == Long.MIN_VALUE) {
            writeAscii(Long.toString(value), writer);
        } else {
            NumberFormatter.writeScaled(value, 0, writer);
        }
    }

    static void writeAscii(String text, ByteWriter writer) {
        writer.writeRaw(text.getBytes(US_ASCII));
    }
}
