package dev.lockstep.core;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Converts between words and Java objects, off the hot path. The classes are Boolean, Long (all integer types),
 * BigDecimal, Double, String, LocalDate, LocalDateTime, Instant (timestamptz), {@link Interval} and UUID. NULL is
 * null, and an error value is its {@link ErrorCode}. Infinite dates and timestamps are {@code MAX} and {@code MIN}
 * of their class.
 */
public final class Values {
    private static final long MICROS_PER_SECOND = 1_000_000;

    private Values() {}

    public static @Nullable Object toObject(long word, DataType type, ValuePool pool) {
        if (Words.isNullOrError(word)) {
            return word == Words.NULL ? null : Words.toError(word);
        }
        return switch (type.kind()) {
            case BOOLEAN -> Boolean.valueOf(word == Words.TRUE);
            case SMALLINT, INTEGER, BIGINT -> Long.valueOf(IntegerWords.toLong(word, pool));
            case NUMERIC -> toBigDecimal(word, type, pool);
            case REAL, DOUBLE -> Double.valueOf(Words.toDouble(word));
            case TEXT, VARCHAR, UNKNOWN -> TextWords.toString(word, pool);
            case DATE -> toTemporal(word, LocalDate.MIN, LocalDate.MAX, LocalDate::ofEpochDay);
            case TIMESTAMP ->
                toTemporal(
                        word,
                        LocalDateTime.MIN,
                        LocalDateTime.MAX,
                        micros -> LocalDateTime.ofInstant(toInstant(micros), ZoneOffset.UTC));
            case TIMESTAMPTZ -> toTemporal(word, Instant.MIN, Instant.MAX, Values::toInstant);
            case INTERVAL -> Interval.fromWord(word, pool);
            case UUID -> toUuid(pool.getBytes(word));
        };
    }

    /** Encodes a value of the type's class. Numerics are rounded to a static scale; ranges are not checked. */
    public static long toWord(@Nullable Object value, DataType type, ValuePool pool) {
        if (value == null) {
            return Words.NULL;
        }
        if (value instanceof ErrorCode code) {
            return Words.fromError(code);
        }
        return switch (type.kind()) {
            case BOOLEAN -> Words.fromBoolean((Boolean) value);
            case SMALLINT, INTEGER, BIGINT -> IntegerWords.fromLong(((Number) value).longValue(), pool);
            case NUMERIC -> fromBigDecimal((BigDecimal) value, type, pool);
            case REAL, DOUBLE -> Words.fromDouble((Double) value);
            case TEXT, VARCHAR, UNKNOWN -> TextWords.fromString((String) value, pool);
            case DATE -> fromTemporal((LocalDate) value, LocalDate.MIN, LocalDate.MAX, LocalDate::toEpochDay);
            case TIMESTAMP ->
                fromTemporal(
                        (LocalDateTime) value,
                        LocalDateTime.MIN,
                        LocalDateTime.MAX,
                        dateTime -> fromInstant(dateTime.toInstant(ZoneOffset.UTC)));
            case TIMESTAMPTZ -> fromTemporal((Instant) value, Instant.MIN, Instant.MAX, Values::fromInstant);
            case INTERVAL -> ((Interval) value).toWord(pool);
            case UUID -> fromUuid((UUID) value, pool);
        };
    }

    /** Decodes a word of an integer or numeric type. */
    public static BigDecimal toBigDecimal(long word, DataType type, ValuePool pool) {
        if (Words.isHandle(word)) {
            // Pays for the multiplication, division or formatting that follows, which is up to quadratic in the length.
            long byteCount = pool.getByteCount(word);
            WorkBudget.chargeCurrent(byteCount * (WorkBudget.UNITS_PER_ROW + byteCount / Long.BYTES));
        }
        if (!type.isFixedPoint()) {
            return DecimalWords.toBigDecimal(word, pool);
        }
        int scale = Math.max(0, type.scale());
        return Words.isInline(word)
                ? BigDecimal.valueOf(word, scale)
                : new BigDecimal(IntegerWords.toBigInteger(word, pool), scale);
    }

    /** Encodes a word of an integer or numeric type, rounding half away from zero to a static scale. */
    public static long fromBigDecimal(BigDecimal value, DataType type, ValuePool pool) {
        if (!type.isFixedPoint()) {
            return DecimalWords.fromBigDecimal(value, pool);
        }
        return IntegerWords.fromBigInteger(
                value.setScale(Math.max(0, type.scale()), RoundingMode.HALF_UP).unscaledValue(), pool);
    }

    private static <T> T toTemporal(long word, T minimum, T maximum, LongFunction<T> convertFinite) {
        if (Words.isInfinite(word)) {
            return word == Words.INFINITY ? maximum : minimum;
        }
        return convertFinite.apply(word);
    }

    private static <T> long fromTemporal(T value, T minimum, T maximum, ToLongFunction<T> convertFinite) {
        if (value.equals(maximum)) {
            return Words.INFINITY;
        }
        return value.equals(minimum) ? Words.NEGATIVE_INFINITY : convertFinite.applyAsLong(value);
    }

    private static Instant toInstant(long micros) {
        return Instant.ofEpochSecond(
                Math.floorDiv(micros, MICROS_PER_SECOND), Math.floorMod(micros, MICROS_PER_SECOND) * 1000);
    }

    private static long fromInstant(Instant instant) {
        long micros = Math.multiplyExact(instant.getEpochSecond(), MICROS_PER_SECOND);
        long word = Math.addExact(micros, (instant.getNano() + 500) / 1000);
        if (word <= Words.NEGATIVE_INFINITY || word == Words.INFINITY) {
            throw new ArithmeticException("instant=%s has no finite word".formatted(instant));
        }
        return word;
    }

    private static UUID toUuid(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new UUID(buffer.getLong(), buffer.getLong());
    }

    private static long fromUuid(UUID uuid, ValuePool pool) {
        ByteBuffer buffer = ByteBuffer.allocate(16);
        buffer.putLong(uuid.getMostSignificantBits()).putLong(uuid.getLeastSignificantBits());
        return pool.intern(buffer.array());
    }
}
