package dev.lockstep.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ValuesTest {
    private final ValuePool pool = new ValuePool();

    @Test
    void roundTripsBoundaryValuesOfEveryType() {
        assertRoundTrip(DataType.BOOLEAN, true, false, null, ErrorCode.DIVISION_BY_ZERO);
        assertRoundTrip(DataType.BIGINT, 0L, Long.MIN_VALUE, Long.MAX_VALUE, Words.MIN_INLINE, Words.MIN_INLINE - 1);
        assertRoundTrip(DataType.numeric(38, 2), new BigDecimal("-5.00"), new BigDecimal("9".repeat(36) + ".99"));
        assertRoundTrip(
                DataType.NUMERIC, new BigDecimal("-1.50"), new BigDecimal("1e-40"), new BigDecimal("9".repeat(30)));
        assertRoundTrip(DataType.DOUBLE, 0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, -Double.MIN_VALUE);
        assertRoundTrip(DataType.TEXT, "", "EUR", "current", "mortgage", "Zürich");
        assertRoundTrip(DataType.DATE, LocalDate.of(1900, 2, 28));
        assertRoundTrip(DataType.TIMESTAMP, LocalDateTime.parse("1969-12-31T23:59:59.999999"));
        assertRoundTrip(DataType.TIMESTAMPTZ, Instant.parse("2027-01-06T07:00:00.123Z"));
        assertRoundTrip(DataType.INTERVAL, new Interval(0, 0, -1), new Interval(1, -2, 3));
        assertRoundTrip(DataType.UUID, new UUID(-1, 5));
    }

    @Test
    void refusesAFiniteTimeWhoseWordIsReserved() {
        for (long micros : new long[] {Words.INFINITY, Words.NEGATIVE_INFINITY, Words.NEGATIVE_INFINITY - 1}) {
            Instant instant = Instant.EPOCH.plus(micros, ChronoUnit.MICROS);

            assertThatThrownBy(() -> Values.toWord(instant, DataType.TIMESTAMPTZ, pool))
                    .isInstanceOf(ArithmeticException.class);
            assertThatThrownBy(() ->
                            Values.toWord(LocalDateTime.ofInstant(instant, ZoneOffset.UTC), DataType.TIMESTAMP, pool))
                    .isInstanceOf(ArithmeticException.class);
        }
        assertRoundTrip(DataType.TIMESTAMPTZ, Instant.MIN, Instant.MAX);
    }

    @Test
    void ordersTextInCCollation() {
        assertThat(Stream.of("", "A", "a", "aaaaaaa", "aaaaaaaa", "b", "é")
                        .map(text -> TextWords.fromString(text, pool))
                        .toList())
                .isSortedAccordingTo((left, right) -> TextWords.compare(left, right, pool));
    }

    @Test
    void ordersDoublesAsWords() {
        assertThat(DoubleStream.of(Double.NEGATIVE_INFINITY, -2, -1, 0, 1, Double.POSITIVE_INFINITY, Double.NaN)
                        .mapToLong(Words::fromDouble)
                        .toArray())
                .isSorted();
    }

    private void assertRoundTrip(DataType type, Object... values) {
        for (Object value : values) {
            assertThat(Values.toObject(Values.toWord(value, type, pool), type, pool))
                    .isEqualTo(value);
        }
    }
}
