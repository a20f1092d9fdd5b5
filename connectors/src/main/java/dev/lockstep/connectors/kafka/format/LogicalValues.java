package dev.lockstep.connectors.kafka.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;

/** Converts the logical types of Avro, Kafka Connect and Debezium to text that SQL parses. */
final class LogicalValues {
    /** Exceeds the 1,000 digits of a declared precision. */
    private static final int MAX_DECIMAL_BYTES = 512;
    /** What Debezium writes for PostgreSQL's infinite timestamps in any unit, besides the extremes of a long. */
    private static final long POSITIVE_INFINITY = PGStatement.DATE_POSITIVE_INFINITY;

    private static final long NEGATIVE_INFINITY = PGStatement.DATE_NEGATIVE_INFINITY;

    /** The dates, in ISO 8601, that Debezium writes for PostgreSQL's infinite dates and timestamps. */
    private static final Set<String> INFINITE_DATES = Set.of(
            "+5877611-06-21", "-5877611-06-22", formatDateOf(POSITIVE_INFINITY), formatDateOf(NEGATIVE_INFINITY));

    /** A date or timestamp in ISO 8601 whose year is outside 1 to 9999. */
    private static final Pattern EXTENDED_YEAR = Pattern.compile("(([+-]\\d{4,9}|0000)(-\\d\\d-\\d\\d))(.*)");

    /** A decimal with a larger scale keeps its exponent. */
    private static final int MAX_PLAIN_SCALE = 1000;

    private LogicalValues() {}

    /** Returns the conversion of non-null values, or null if they need none. Only a decimal uses scale. */
    static @Nullable UnaryOperator<JsonNode> findConversion(String typeName, int scale, boolean isBinary) {
        if (typeName.matches("io\\.debezium\\.time\\.(Micro|Nano)Duration")) {
            return AmbiguousValue::markDuration;
        }
        Function<JsonNode, String> formatter = switch (typeName.replaceFirst(
                "^(io\\.debezium\\.(time|data)|org\\.apache\\.kafka\\.connect\\.data)", "")) {
            case "decimal", ".Decimal" -> value -> formatDecimal(value, scale);
            case "big-decimal" -> LogicalValues::formatBigDecimal;
            case "duration" -> LogicalValues::formatDuration;
            case ".VariableScaleDecimal" ->
                value -> formatDecimal(value.path("value"), Math.toIntExact(getInteger(value.path("scale"))));
            case "date", ".Date" ->
                value -> convertIsoYear(LocalDate.ofEpochDay(getInteger(value)).toString());
            case ".IsoDate", ".IsoTimestamp", ".ZonedTimestamp" -> value -> convertIsoYear(value.asText());
            case "timestamp-millis", "local-timestamp-millis", ".Timestamp" ->
                value -> formatTimestamp(value, ChronoUnit.MILLIS);
            case "timestamp-micros", "local-timestamp-micros", ".MicroTimestamp" ->
                value -> formatTimestamp(value, ChronoUnit.MICROS);
            case "timestamp-nanos", "local-timestamp-nanos", ".NanoTimestamp" ->
                value -> formatTimestamp(value, ChronoUnit.NANOS);
            case "time-millis", ".Time" -> value -> formatTime(value, ChronoUnit.MILLIS);
            case "time-micros", ".MicroTime" -> value -> formatTime(value, ChronoUnit.MICROS);
            case ".NanoTime" -> value -> formatTime(value, ChronoUnit.NANOS);
            case "uuid" -> isBinary ? LogicalValues::formatUuid : null;
            default -> isBinary ? value -> "\\x" + HexFormat.of().formatHex(getBytes(value)) : null;
        };
        return formatter == null
                ? null
                : value -> {
                    try {
                        return new TextNode(formatter.apply(value));
                    } catch (DateTimeException | ArithmeticException | BufferUnderflowException _) {
                        throw RecordDecoder.createError(
                                "value %.100s is out of range for the logical type %s", value, typeName);
                    }
                };
    }

    /** Returns text, with a signed year of ISO 8601 written as in SQL, in which the year before 1 is 1 BC. */
    static String convertIsoYear(String text) {
        Matcher matcher = EXTENDED_YEAR.matcher(text);
        if (!matcher.matches()) {
            return text;
        }
        int year = Integer.parseInt(matcher.group(2));
        if (INFINITE_DATES.contains(matcher.group(1))) {
            return year > 0 ? "infinity" : "-infinity";
        }
        return String.format(
                Locale.ROOT,
                "%04d%s%s%s",
                year > 0 ? year : 1 - year,
                matcher.group(3),
                matcher.group(4),
                year > 0 ? "" : " BC");
    }

    private static String formatDateOf(long epochMillis) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(epochMillis), ZoneOffset.UTC)
                .toString();
    }

    /** Avro's {@code big-decimal} holds the encoded bytes of the unscaled value, and then the scale. */
    private static String formatBigDecimal(JsonNode value) {
        BinaryDecoder input = DecoderFactory.get().binaryDecoder(getBytes(value), null);
        try {
            byte[] unscaled = input.inputStream().readNBytes(Math.clamp(input.readLong(), 0, MAX_DECIMAL_BYTES + 1));
            return formatDecimal(new BinaryNode(unscaled), unscaled.length > MAX_DECIMAL_BYTES ? 0 : input.readInt());
        } catch (IOException _) {
            throw RecordDecoder.createError("value %.100s is not a big-decimal", value);
        }
    }

    /** Avro's {@code duration} holds unsigned months, days and milliseconds. */
    private static String formatDuration(JsonNode value) {
        ByteBuffer bytes = ByteBuffer.wrap(getBytes(value)).order(ByteOrder.LITTLE_ENDIAN);
        return "P%sM%sDT%sS"
                .formatted(
                        Integer.toUnsignedString(bytes.getInt()),
                        Integer.toUnsignedString(bytes.getInt()),
                        BigDecimal.valueOf(Integer.toUnsignedLong(bytes.getInt()), 3));
    }

    /** Connect's JSON has a number instead of bytes if {@code decimal.format} is {@code NUMERIC}. */
    private static String formatDecimal(JsonNode value, int scale) {
        if (value.isNumber()) {
            return value.asText();
        }
        byte[] unscaled = getBytes(value);
        if (unscaled.length == 0 || unscaled.length > MAX_DECIMAL_BYTES) {
            throw RecordDecoder.createError(
                    "a decimal has %d bytes, but must have 1 to %d", unscaled.length, MAX_DECIMAL_BYTES);
        }
        BigDecimal decimal = new BigDecimal(new BigInteger(unscaled), scale);
        return Math.abs((long) scale) <= MAX_PLAIN_SCALE ? decimal.toPlainString() : decimal.toString();
    }

    private static String formatTimestamp(JsonNode value, ChronoUnit unit) {
        long amount = getInteger(value);
        if (amount == POSITIVE_INFINITY
                || amount == NEGATIVE_INFINITY
                || amount == Long.MAX_VALUE
                || amount == Long.MIN_VALUE) {
            return amount > 0 ? "infinity" : "-infinity";
        }
        return convertIsoYear(Instant.EPOCH.plus(amount, unit).toString());
    }

    /** A time may be 24:00:00 or later, which LocalTime cannot hold. */
    private static String formatTime(JsonNode value, ChronoUnit unit) {
        long amount = getInteger(value);
        Duration time = Duration.of(amount, unit).abs();
        return String.format(
                Locale.ROOT,
                "%s%02d:%02d:%02d%s",
                amount < 0 ? "-" : "",
                time.toHours(),
                time.toMinutesPart(),
                time.toSecondsPart(),
                BigDecimal.valueOf(time.toNanosPart(), 9)
                        .stripTrailingZeros()
                        .toPlainString()
                        .substring(1));
    }

    private static String formatUuid(JsonNode value) {
        ByteBuffer bytes = ByteBuffer.wrap(getBytes(value));
        return new UUID(bytes.getLong(), bytes.getLong()).toString();
    }

    private static long getInteger(JsonNode value) {
        if (!value.isIntegralNumber() || !value.canConvertToLong()) {
            throw RecordDecoder.createError("value %.100s is not the integer that its schema declares", value);
        }
        return value.longValue();
    }

    /** value is binary, Base64, or the converted field of an Avro record. */
    private static byte[] getBytes(JsonNode value) {
        try {
            if (value.isTextual() && value.textValue().startsWith("\\x")) {
                return HexFormat.of().parseHex(value.textValue().substring(2));
            }
            if (value.isBinary() || value.isTextual()) {
                return value.binaryValue();
            }
        } catch (IOException | IllegalArgumentException _) {
            // The text is neither Base64 nor hexadecimal.
        }
        throw RecordDecoder.createError("value %.100s is not the bytes that its schema declares", value);
    }
}
