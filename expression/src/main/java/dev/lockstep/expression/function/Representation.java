package dev.lockstep.expression.function;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.DataType;
import dev.lockstep.core.Interval;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.expression.value.SqlTimeZone;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The Java types in which a function's method takes and returns values. The evaluator converts through {@link #decode}
 * and {@link #encode}; generated code calls the same conversions through the source templates, where {@code $value}
 * and {@code $type} are placeholders.
 */
public enum Representation {
    WORD(long.class, TypeKind.BIGINT, "$value", "$value"),
    INTEGER(int.class, TypeKind.INTEGER, "(int) $value", "(long) $value"),
    BOOLEAN(boolean.class, TypeKind.BOOLEAN, "($value != 0L)", "($value ? 1L : 0L)"),
    DOUBLE(
            double.class,
            TypeKind.DOUBLE,
            "dev.lockstep.core.Words.toDouble($value)",
            "dev.lockstep.core.Words.fromDouble($value)"),
    TEXT(
            String.class,
            TypeKind.TEXT,
            "dev.lockstep.core.TextWords.toString($value, pool)",
            "dev.lockstep.core.TextWords.fromString($value, pool)"),
    DECIMAL(
            BigDecimal.class,
            TypeKind.NUMERIC,
            "dev.lockstep.expression.value.Decimals.decode($value, $type, pool)",
            "dev.lockstep.expression.function.Representation.encodeDecimal($value, $type, pool)"),
    INTERVAL(
            Interval.class,
            TypeKind.INTERVAL,
            "dev.lockstep.core.Interval.fromWord($value, pool)",
            "$value.toWord(pool)"),
    /** The name of a time zone, which is never a result. */
    ZONE(SqlTimeZone.class, TypeKind.TEXT, "dev.lockstep.expression.value.SqlTimeZone.fromWord($value, pool)", "");

    private final Class<?> javaType;
    private final TypeKind defaultKind;
    private final String decodeTemplate;
    private final String encodeTemplate;

    Representation(Class<?> javaType, TypeKind defaultKind, String decodeTemplate, String encodeTemplate) {
        this.javaType = javaType;
        this.defaultKind = defaultKind;
        this.decodeTemplate = decodeTemplate;
        this.encodeTemplate = encodeTemplate;
    }

    public static Representation forJavaType(Class<?> javaType) {
        for (Representation representation : values()) {
            if (representation.javaType == javaType) {
                return representation;
            }
        }
        throw new IllegalArgumentException("no representation for javaType=" + javaType);
    }

    TypeKind getDefaultKind() {
        return defaultKind;
    }

    public String getDecodeTemplate() {
        return decodeTemplate;
    }

    public String getEncodeTemplate() {
        return encodeTemplate;
    }

    public Object decode(long word, DataType type, ValuePool pool) {
        return switch (this) {
            case WORD -> Long.valueOf(word);
            case INTEGER -> Integer.valueOf((int) word);
            case BOOLEAN -> Boolean.valueOf(word != Words.FALSE);
            case ZONE -> SqlTimeZone.fromWord(word, pool);
            case DECIMAL -> Decimals.decode(word, type, pool);
            case DOUBLE, TEXT, INTERVAL -> requireNonNull(Values.toObject(word, type, pool));
        };
    }

    public long encode(Object value, DataType type, ValuePool pool) {
        return switch (this) {
            case WORD, INTEGER -> ((Number) value).longValue();
            case DECIMAL -> encodeDecimal((BigDecimal) value, type, pool);
            case BOOLEAN, DOUBLE, TEXT, INTERVAL -> Values.toWord(value, type, pool);
            case ZONE -> throw new IllegalArgumentException("no function returns zone=" + value);
        };
    }

    /** Encodes a numeric result, where {@code null} is SQL NULL. */
    public static long encodeDecimal(@Nullable BigDecimal value, DataType type, ValuePool pool) {
        return value == null ? Words.NULL : Values.fromBigDecimal(value, type, pool);
    }
}
