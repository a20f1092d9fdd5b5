package dev.lockstep.verifier.model;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PGInterval;

/**
 * A column, with the canonical text of its values. JSON input, JSON output and PostgreSQL's text of one value have the
 * same canonical text, which PostgreSQL accepts as input.
 *
 * @param type PostgreSQL's internal type name, such as {@code int8}
 * @param precision the declared precision of a {@code numeric} table column; unused without a scale
 * @param scale the declared scale of a {@code numeric} table column, or {@link #NO_SCALE}
 */
public record Column(String name, String type, int precision, int scale) {
    public static final int NO_SCALE = -1;

    /** The canonical text of NULL; no SQL text contains this character. */
    public static final String NULL = "\0";

    private static final Pattern SHORT_OFFSET = Pattern.compile("([+-]\\d\\d)$");
    private static final Pattern OFFSET = Pattern.compile(".*T.*(Z|[+-]\\d\\d(:\\d\\d)?)");

    public Column(String name, String type) {
        this(name, type, 0, NO_SCALE);
    }

    public boolean isInteger() {
        return type.equals("int2") || type.equals("int4") || type.equals("int8");
    }

    public boolean isDouble() {
        return type.equals("float8") || type.equals("float4");
    }

    public String canonicalize(@Nullable String text) {
        if (text == null || text.equals(NULL)) {
            return NULL;
        }
        return switch (type) {
            case "numeric" -> formatNumber(new BigDecimal(text));
            case "float4", "float8" -> Double.toString(Double.parseDouble(text) + 0.0);
            case "bool" -> Ascii.toLowerCase(text.charAt(0)) == 't' ? "t" : "f";
            case "timestamp", "timestamptz" -> canonicalizeTimestamp(text.replace(' ', 'T'));
            case "interval" -> canonicalizeInterval(text);
            case "uuid" -> Ascii.toLowerCase(text);
            default -> text;
        };
    }

    /** Returns the canonical text of {@code value + increment}. */
    public String add(String value, String increment) {
        if (value.equals(NULL) || increment.equals(NULL)) {
            return NULL;
        }
        return isDouble()
                ? Double.toString(Double.parseDouble(value) + Double.parseDouble(increment) + 0.0)
                : formatNumber(new BigDecimal(value).add(new BigDecimal(increment)));
    }

    /** Returns whether the column's type can hold {@code value}, a result of {@link #add}. */
    public boolean isInRange(String value) {
        if (value.equals(NULL) || isDouble()) {
            return true;
        }
        BigDecimal number = new BigDecimal(value);
        return switch (type) {
            case "int2" -> number.toBigInteger().bitLength() < Short.SIZE;
            case "int4" -> number.toBigInteger().bitLength() < Integer.SIZE;
            case "int8" -> number.toBigInteger().bitLength() < Long.SIZE;
            default ->
                scale == NO_SCALE
                        || number.setScale(scale, RoundingMode.UNNECESSARY).precision() <= precision;
        };
    }

    private String formatNumber(BigDecimal number) {
        BigDecimal rounded = scale == NO_SCALE ? number : number.setScale(scale, RoundingMode.HALF_UP);
        return rounded.stripTrailingZeros().toPlainString();
    }

    private static String canonicalizeTimestamp(String text) {
        if (!OFFSET.matcher(text).matches()) {
            return LocalDateTime.parse(text.contains("T") ? text : text + "T00:00")
                    .toString();
        }
        return OffsetDateTime.parse(SHORT_OFFSET.matcher(text).replaceFirst("$1:00"))
                .withOffsetSameInstant(ZoneOffset.UTC)
                .toLocalDateTime()
                .toString();
    }

    private static String canonicalizeInterval(String text) {
        try {
            return Objects.requireNonNull(new PGInterval(text).getValue());
        } catch (SQLException failure) {
            throw new IllegalArgumentException("text=%s is not an interval".formatted(text), failure);
        }
    }
}
