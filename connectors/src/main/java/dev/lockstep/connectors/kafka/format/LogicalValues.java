package dev.lockstep.connectors.kafka.format;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGStatement;

/** Converts the logical types of Avro, Kafka Connect and Debezium to text that SQL parses. */
final class LogicalValues {
    /** Exceeds the 1,000 digits of a declared precision. */
    private static final int MAX_DECIMAL_BYTES = 512;
    /** What Debezium writes for PostgreSQL's infinite timestamps, in any unit. */
    private static final long POSITIVE_INFINITY = PGStatement.DATE_POSITIVE_INFINITY;

    private static final long NEGATIVE_INFINITY = PGStatement.DATE_NEGATIVE_INFINITY;

    private LogicalValues() {}

    /** Returns the conversion of non-null values, or null if they need none. Only a decimal uses scale. */
    static @Nullable UnaryOperator<JsonNode> findConversion(String typeName, int scale, boolean isBinary) {
        if (typeName.matches("io\\.debezium\\.time\\.(Micro|Nano)Duration")) {
            return AmbiguousValue::markDuration;
        }
        Function<JsonNode, String> formatter = switch (typeName.replaceFirst(
                "^(io\\.debezium\\.(time|data)|org\\.apache\\.kafka\\.connect\\.data)", "")) {
            case "decimal", ".Decimal" -> value -> formatDecimal(value, scale);
            case ".VariableScaleDecimal" ->
                value -> formatDecimal(value.path("value"), Math.toIntExact(getInteger(value.path("scale"))));
            case "date", ".Date" ->
                value -> LocalDate.ofEpochDay(getInteger(value)).toString();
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
        return new BigDecimal(new BigInteger(unscaled), scale).toString();
    }

    private static String formatTimestamp(JsonNode value, ChronoUnit unit) {
        long amount = getInteger(value);
        if (amount == POSITIVE_INFINITY || amount == NEGATIVE_INFINITY) {
            return amount > 0 ? "infinity" : "-infinity";
        }
        return Instant.EPOCH.plus(amount, unit).toString();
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
