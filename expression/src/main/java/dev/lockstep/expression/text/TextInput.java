package dev.lockstep.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.SqlTimeZone;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * PostgreSQL's text input of every type, which includes the ISO 8601 forms. Results are checked against the type's
 * range, precision and length. Invalid input throws a {@link LockstepException} that names the value. Plain numbers,
 * text and ISO dates and timestamps are parsed without allocation.
 */
public final class TextInput {
    private static final Pattern UUID_DIGITS = Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");
    private static final int MAX_QUOTED_LENGTH = 200;

    private TextInput() {}

    public static long parse(String text, DataType type, ValuePool pool) {
        return parse(text, type, SqlTimeZone.UTC, pool);
    }

    static long parse(String text, DataType type, SqlTimeZone zone, ValuePool pool) {
        byte[] bytes = text.getBytes(UTF_8);
        return parse(bytes, 0, bytes.length, type, zone, pool);
    }

    /** Parses UTF-8 bytes. A timestamptz without a zone is in UTC. */
    public static long parse(byte[] bytes, int offset, int length, DataType type, ValuePool pool) {
        return parse(bytes, offset, length, type, SqlTimeZone.UTC, pool);
    }

    /** Parses UTF-8 bytes. A timestamptz without a zone is in {@code zone}. */
    public static long parse(byte[] bytes, int offset, int length, DataType type, SqlTimeZone zone, ValuePool pool) {
        if (!type.isText() && !hasValidCharacters(bytes, offset, length)) {
            throw createSyntaxError(getSyntaxErrorCode(type), type, new String(bytes, offset, length, UTF_8));
        }
        if (hasTime(type)) {
            checkTimeSeparator(bytes, offset, length);
        }
        return !type.isText() && IsoDateTimeParser.isLeapDayBeforeCommonEra(bytes, offset, length)
                ? parseGeneral(new String(bytes, offset, length, UTF_8), type, zone, pool)
                : parseUnchecked(bytes, offset, length, type, zone, pool);
    }

    /**
     * Returns a spelling of {@code text} that {@link #parseUnchecked} accepts if {@code parse} does. For the outcomes of logged writes,
     * that method refuses February 29 of a year BC in ISO form, but not after a space.
     */
    public static String normalizeDateSpelling(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return IsoDateTimeParser.isLeapDayBeforeCommonEra(bytes, 0, bytes.length) ? " " + text : text;
    }

    /** Like {@code parse}, but for the text of a SQL parameter, which is as strict about dates as a constant. */
    public static long parseParameter(byte[] bytes, DataType type, SqlTimeZone zone, ValuePool pool) {
        switch (type.kind()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ -> checkDateSpelling(new String(bytes, UTF_8));
            default -> {}
        }
        return parse(bytes, 0, bytes.length, type, zone, pool);
    }

    /** Returns whether the bytes are ASCII without U+001C to U+001F, which are white space to Java but not to PostgreSQL. */
    public static boolean hasValidCharacters(byte[] bytes, int offset, int length) {
        for (int index = offset; index < offset + length; index++) {
            if (bytes[index] < ' ' && (bytes[index] < 0 || bytes[index] >= 0x1C)) {
                return false;
            }
        }
        return true;
    }

    /** Throws for a date that {@code parse} accepts for the sake of files, but that PostgreSQL rejects in SQL. */
    public static void checkDateSpelling(String text) {
        DateTimeParser.checkSpelling(text);
    }

    public static boolean hasTime(DataType type) {
        return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ;
    }

    /** Throws for the text of a timestamp whose time {@link #parseUnchecked} would take for a zone. */
    public static void checkTimeSeparator(byte[] bytes, int offset, int length) {
        if (!IsoDateTimeParser.hasNoOrSeparatedTime(bytes, offset, length)) {
            DateTimeParser.checkTimeSeparator(new String(bytes, offset, length, UTF_8));
        }
    }

    public static ErrorCode getSyntaxErrorCode(DataType type) {
        return switch (type.kind()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> ErrorCode.INVALID_DATETIME_FORMAT;
            default -> ErrorCode.INVALID_TEXT_REPRESENTATION;
        };
    }

    /**
     * Like {@code parse}, but accepts Unicode white space around the value, as the casts in the logged writes and stored plans of
     * earlier releases did. The binder checks the operand of a new cast with a separate call.
     */
    public static long parseUnchecked(
            byte[] bytes, int offset, int length, DataType type, SqlTimeZone zone, ValuePool pool) {
        if (type.isText()) {
            return parseText(bytes, offset, length, type, pool);
        }
        long word = switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC -> NumberParser.tryParsePlain(bytes, offset, length, type, pool);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> IsoDateTimeParser.tryParse(bytes, offset, length, type, zone);
            default -> Words.NULL;
        };
        return Words.isNullOrError(word)
                ? parseGeneral(new String(bytes, offset, length, UTF_8), type, zone, pool)
                : word;
    }

    /** Returns the text word if it fits {@code maxLength} characters. Like PostgreSQL, it drops excess spaces. */
    public static long checkLength(long word, int maxLength, ValuePool pool) {
        if (TextWords.getByteLength(word, pool) <= maxLength) {
            return word;
        }
        String text = TextWords.toString(word, pool);
        if (text.codePointCount(0, text.length()) <= maxLength) {
            return word;
        }
        int endIndex = text.offsetByCodePoints(0, maxLength);
        if (text.chars().skip(endIndex).anyMatch(character -> character != ' ')) {
            throw LockstepException.format(
                    ErrorCode.STRING_TOO_LONG,
                    "value too long for type character varying(%d): %s",
                    maxLength,
                    quoteValue(text));
        }
        return TextWords.fromString(text.substring(0, endIndex), pool);
    }

    public static LockstepException createSyntaxError(ErrorCode code, DataType type, String text) {
        return LockstepException.format(
                code, "invalid input syntax for type %s: %s", type.kind().getSqlName(), quoteValue(text));
    }

    /** Quotes a value for a message, and truncates a long one. */
    public static String quoteValue(String text) {
        return '"' + Ascii.truncate(text, MAX_QUOTED_LENGTH, "...").replace("\0", "\\0") + '"';
    }

    private static long parseGeneral(String text, DataType type, SqlTimeZone zone, ValuePool pool) {
        return switch (type.kind()) {
            case BOOLEAN -> Words.fromBoolean(parseBoolean(text));
            case REAL -> Words.fromDouble(NumberParser.parseReal(text));
            case DOUBLE -> Words.fromDouble(NumberParser.parseDouble(text));
            case DATE, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(text, type, zone);
            case INTERVAL -> IntervalParser.parse(text).toWord(pool);
            case UUID -> pool.intern(parseUuid(text));
            default -> NumberParser.parseExact(text, type, pool);
        };
    }

    private static long parseText(byte[] bytes, int offset, int length, DataType type, ValuePool pool) {
        for (int index = offset; index < offset + length; index++) {
            if (bytes[index] <= 0) {
                checkEncoding(bytes, offset, length);
                break;
            }
        }
        long word = TextWords.fromUtf8(bytes, offset, length, pool);
        return type.precision() == DataType.UNSPECIFIED ? word : checkLength(word, type.precision(), pool);
    }

    private static void checkEncoding(byte[] bytes, int offset, int length) {
        if (!Utf8.isWellFormed(bytes, offset, length)
                || IntStream.range(offset, offset + length).anyMatch(index -> bytes[index] == 0)) {
            throw LockstepException.format(
                    ErrorCode.INVALID_TEXT_REPRESENTATION,
                    "invalid byte sequence for encoding \"UTF8\": %s",
                    quoteValue(new String(bytes, offset, length, UTF_8)));
        }
    }

    private static boolean parseBoolean(String text) {
        return switch (Ascii.toLowerCase(text.strip())) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw createSyntaxError(ErrorCode.INVALID_TEXT_REPRESENTATION, DataType.BOOLEAN, text);
        };
    }

    private static byte[] parseUuid(String text) {
        String digits = text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
        if (!UUID_DIGITS.matcher(digits).matches()) {
            throw createSyntaxError(ErrorCode.INVALID_TEXT_REPRESENTATION, DataType.UUID, text);
        }
        return HexFormat.of().parseHex(digits.replace("-", ""));
    }
}
