package dev.lockstep.expression.text;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Interval;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.SqlTimeZone;
import java.time.Duration;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;

/** Prints dates, timestamps and intervals in PostgreSQL's default styles and in ISO 8601. */
final class TemporalFormatter {
    private static final int FRACTION_DIGITS = 6;

    private TemporalFormatter() {}

    static void writePostgres(long word, TypeKind kind, SqlTimeZone zone, ByteWriter writer) {
        writeValue(word, kind, ' ', zone, writer);
    }

    static void writeIso(long word, TypeKind kind, SqlTimeZone zone, ByteWriter writer) {
        writeValue(word, kind, 'T', zone, writer);
    }

    private static void writeValue(long word, TypeKind kind, char separator, SqlTimeZone zone, ByteWriter writer) {
        if (Words.isInfinite(word)) {
            TextOutput.writeAscii(word == Words.INFINITY ? "infinity" : "-infinity", writer);
            return;
        }
        long offsetMicros = kind == TypeKind.TIMESTAMPTZ ? zone.getOffsetMicros(word) : 0;
        boolean isBeforeCommonEra = writeDateTime(word + offsetMicros, kind, separator, writer);
        if (kind == TypeKind.TIMESTAMPTZ && separator == 'T' && zone.isUtc()) {
            writer.writeByte('Z');
        } else if (kind == TypeKind.TIMESTAMPTZ) {
            writeOffset(offsetMicros, separator == 'T', writer);
        }
        writeEra(isBeforeCommonEra, writer);
    }

    /** Writes a sign and {@code HH[:MM[:SS]]}. */
    private static void writeOffset(long offsetMicros, boolean requiresMinutes, ByteWriter writer) {
        writeTime(offsetMicros, writer.writeByte(offsetMicros < 0 ? '-' : '+'));
        if (offsetMicros % DateTimes.MICROS_PER_MINUTE == 0) {
            boolean omitsMinutes = !requiresMinutes && offsetMicros % DateTimes.MICROS_PER_HOUR == 0;
            writer.setSize(writer.getSize() - (omitsMinutes ? ":MM:SS" : ":SS").length());
        }
    }

    static void writePostgres(Interval interval, ByteWriter writer) {
        int start = writer.getSize();
        int[] counts = splitCalendarFields(interval);
        String[] units = {" year", " mon", " day"};
        boolean followsNegative = false;
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] != 0) {
                writeFieldPrefix(writer.getSize() > start, followsNegative, counts[index], writer);
                TextOutput.writeAscii(
                        Math.abs((long) counts[index]) + units[index] + (counts[index] == 1 ? "" : "s"), writer);
                followsNegative = counts[index] < 0;
            }
        }
        if (interval.microseconds() != 0 || writer.getSize() == start) {
            writeFieldPrefix(writer.getSize() > start, followsNegative, interval.microseconds(), writer);
            writeTime(interval.microseconds(), writer);
        }
    }

    static void writeIso(Interval interval, ByteWriter writer) {
        int start = writer.writeByte('P').getSize();
        int[] counts = splitCalendarFields(interval);
        for (int index = 0; index < counts.length; index++) {
            if (counts[index] != 0) {
                TextOutput.writeLong(counts[index], writer);
                writer.writeByte("YMD".charAt(index));
            }
        }
        if (interval.microseconds() != 0 || writer.getSize() == start) {
            Duration time = Duration.of(interval.microseconds(), ChronoUnit.MICROS);
            TextOutput.writeAscii(time.toString().substring(1), writer);
        }
    }

    private static int[] splitCalendarFields(Interval interval) {
        int months = interval.months();
        return new int[] {months / DateTimes.MONTHS_PER_YEAR, months % DateTimes.MONTHS_PER_YEAR, interval.days()};
    }

    private static void writeFieldPrefix(boolean needsSpace, boolean followsNegative, long value, ByteWriter writer) {
        if (needsSpace) {
            writer.writeByte(' ');
        }
        if (value < 0 || followsNegative) {
            writer.writeByte(value < 0 ? '-' : '+');
        }
    }

    /** Returns whether the year is BC. */
    private static boolean writeDateTime(long word, TypeKind kind, char separator, ByteWriter writer) {
        LocalDate date = kind == TypeKind.DATE ? LocalDate.ofEpochDay(word) : DateTimes.toLocalDate(word);
        int year = date.getYear();
        NumberFormatter.writeDigits(year > 0 ? year : 1 - year, 4, writer);
        NumberFormatter.writeDigits(date.getMonthValue(), 2, writer.writeByte('-'));
        NumberFormatter.writeDigits(date.getDayOfMonth(), 2, writer.writeByte('-'));
        if (kind != TypeKind.DATE) {
            writeTime(DateTimes.getMicrosOfDay(word), writer.writeByte(separator));
        }
        return year <= 0;
    }

    /** Writes the magnitude of {@code micros} as {@code HH:MM:SS[.f]}. */
    private static void writeTime(long micros, ByteWriter writer) {
        long seconds = Math.abs(micros / DateTimes.MICROS_PER_SECOND);
        NumberFormatter.writeDigits(seconds / 3600, 2, writer);
        NumberFormatter.writeDigits(seconds / 60 % 60, 2, writer.writeByte(':'));
        NumberFormatter.writeDigits(seconds % 60, 2, writer.writeByte(':'));
        long fraction = Math.abs(micros % DateTimes.MICROS_PER_SECOND);
        if (fraction != 0) {
            int digitCount = FRACTION_DIGITS;
            for (; fraction % 10 == 0; digitCount--) {
                fraction /= 10;
            }
            NumberFormatter.writeDigits(fraction, digitCount, writer.writeByte('.'));
        }
    }

    private static void writeEra(boolean isBeforeCommonEra, ByteWriter writer) {
        if (isBeforeCommonEra) {
            TextOutput.writeAscii(" BC", writer);
        }
    }
}
