package dev.lockstep.conformance.scalar;

import com.google.common.base.Splitter;
import dev.lockstep.conformance.random.Choices;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.value.TemporalField;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Boundary and ordinary values of each type, in PostgreSQL's text form. */
final class BoundaryValues {
    static final List<DataType> TYPES = Stream.concat(
                    Arrays.stream(TypeKind.values())
                            .filter(kind -> kind != TypeKind.UNKNOWN)
                            .map(DataType::of),
                    Stream.of(DataType.numeric(18, 2), DataType.numeric(38, 6)))
            .toList();
    static final List<String> SESSION_ZONES =
            split("UTC|Europe/Rome|America/Sao_Paulo|Australia/Lord_Howe|Asia/Kolkata|-3.5|GMT-02:00");
    static final List<String> ZONES =
            split("UTC|europe/rome|America/New_York|Pacific/Apia|CET|pdt|UTC+2|-05:30|3|Etc/GMT+4|Nowhere");
    static final List<String> FIELDS = Stream.concat(
                    Arrays.stream(TemporalField.values()).map(Enum::name), Stream.of("Years", "nonsense"))
            .toList();

    private BoundaryValues() {}

    static String generateValue(DataType type, Choices choices) {
        if (choices.isChosen(60)) {
            return choices.pickElement(split(listBoundaries(type)));
        }
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT -> Integer.toString(choices.pickNumber(-20, 70));
            case NUMERIC, REAL, DOUBLE ->
                BigDecimal.valueOf(choices.pickNumber(-9_999, 99_999), choices.pickNumber(0, 6))
                        .toPlainString();
            case DATE -> LocalDate.ofEpochDay(choices.pickNumber(0, 30_000)).toString();
            case TIMESTAMP, TIMESTAMPTZ ->
                "%s %d:%d:%d.%d"
                        .formatted(
                                LocalDate.ofEpochDay(choices.pickNumber(0, 30_000)),
                                choices.pickNumber(0, 23),
                                choices.pickNumber(0, 59),
                                choices.pickNumber(0, 59),
                                choices.pickNumber(0, 999_999));
            case INTERVAL ->
                "%d mons %d days %d.%d seconds"
                        .formatted(
                                choices.pickNumber(-14, 14),
                                choices.pickNumber(-65, 65),
                                choices.pickNumber(-200_000, 200_000),
                                choices.pickNumber(0, 999_999));
            case TEXT, VARCHAR -> concatenate(choices, 7, split("a|a|b|b|c|A|B|1|2| |,|%|_|\\|é|😀|\n"));
            default -> choices.pickElement(split(listBoundaries(type)));
        };
    }

    /** Returns a spelling that may or may not be valid input of {@code type}. */
    static String generateSpelling(DataType type, Choices choices) {
        String alternatives = switch (type.kind()) {
            case BOOLEAN -> "| ~TRUE|ye|of|o|On|2|0|n~| ";
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
                "|||| |\t~||-|+~|0|007|32768|2147483648|9223372036854775808|inf|NaN~|||.|.5|.005|.4999~||||e3|E-2|e400|e-400|e-320|e|d~||| ";
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                "2024-03-31|2024-10-27|2024-2-3|20240203|2024/02/03|Feb 3 2024|February 3, 2024|3-Feb-24|Sat, 3 Feb 2024|2023-02-29|0000-01-01|02/13/2024|2024.02.03|2024-Feb-03|99-Jan-08|Sept 3 69|123-01-02"
                        + "~|| 02:30|T02:30:00| 4:05 PM| 12:00 am| 13:00 pm| 24:00:00| 23:59:60| 23:59:60.5| 10:10:60.5| 04:05:06.1234565| 04:05:06.9999995|T040506| 0405| 25:00| 1:2:3"
                        + "~||||Z|+02| -0800|+05:30|+16| +1:2:3| +530| America/Chicago| Asia/Amman| EST| CEST| UTC+2| Etc/GMT+4| nowhere~||||| BC| AD";
            case INTERVAL ->
                choices.isChosen(20)
                        ? "P~|1Y|1.5Y~|2M|-0.5M~||1W~|3D|1.25D~|T4H|T-90M|T4H5M6.5S|T0.0000015S"
                        : "|||@ ~|||1.5 years |-1-2 |1-2 |0.04 year |0.125 y |2 decades |178956971 years ~|||1.55 mons |-0.1 mon ~|||1.5 weeks ~||3 |-3 |1.1 days |-2 d |3000000000 days "
                                + "~||4:05:06|-1:30|1:2.5|100|1h30m|0.0000005 s|0.0000015 s|1.5 us|2.5 us|1.5 s 3 ms|1:60|0:0:60|+25:00:00.0000005|1 hour 5|2562047789 hours~|||| ago";
            case UUID -> "||{~A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11|a0eebc999c0b4ef8bb6d6bb9bd380a11|a0eebc99~||}";
            default -> "|a|ab  |abcd|é😀x ";
        };
        return Splitter.on('~')
                .splitToStream(alternatives)
                .map(part -> choices.pickElement(split(part)))
                .collect(Collectors.joining());
    }

    /** Joins up to {@code maxCount} random parts. */
    static String concatenate(Choices choices, int maxCount, List<String> parts) {
        return Stream.generate(() -> choices.pickElement(parts))
                .limit(choices.pickNumber(0, maxCount))
                .collect(Collectors.joining());
    }

    static List<String> split(String alternatives) {
        return Splitter.on('|').splitToList(alternatives);
    }

    private static String listBoundaries(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> "t|f";
            case SMALLINT -> "0|1|-1|7|32767|-32768";
            case INTEGER -> "0|1|-1|2|3|-3|12|31|32|64|2024|2147483647|-2147483648";
            case BIGINT ->
                "0|1|-1|10|4294967296|9007199791611905|9223372036854775807|-9223372036854775807|-9223372036854775808";
            case NUMERIC ->
                "0|1|-1|0.5|2.5|-2.5|0.05|10|0.9|1.1|10000|-0.000005|9999999999999999.99|-9223372036854.775808"
                        + (type.isFixedPoint()
                                ? ""
                                : "|1.0|1.00|0.000|1e-30|1e-150|1e40|33.333333333333333333333|1.00000000000000000001");
            case REAL -> "0|-0|1|-3.5|0.1|16777216|1234567|1e-5|1e38|1e-45|2147483648|NaN|Infinity|-Infinity";
            case DOUBLE ->
                "0|-0|1|-1|0.5|2.5|-3.5|0.1|1e15|1e-5|1e23|1e300|-1e-300|5e-324|2147483647.5|9223372036854775808|NaN|Infinity|-Infinity";
            case TEXT, VARCHAR, UNKNOWN ->
                "|a|ab|  a b  |Hello, wORLD 1st|abcabcabc|é😀x|,|b|2|" + "ab".repeat(20) + "|" + "ab".repeat(45) + "é";
            case DATE ->
                "1970-01-01|2024-02-29|2024-03-31|2018-11-04|2021-01-03|1999-12-31|0044-03-15 BC|0001-01-01|4714-11-25 BC|12345-06-07|294000-12-31|infinity|-infinity";
            case TIMESTAMP, TIMESTAMPTZ ->
                "epoch|2024-01-31 13:45:56.789|2024-03-30 02:30|2024-03-31 02:30|2024-10-27 02:30|2024-10-27 00:30Z|2024-10-27 01:15Z|2018-11-04 00:30|2018-02-17 23:30"
                        + "|2024-04-06 15:10Z|2011-12-30 12:00|1969-12-31 23:59:59.999999|2001-01-01 00:00:00.5|0001-12-31 23:00 BC|4714-11-25 BC|200000-06-01 12:00|infinity|-infinity";
            case INTERVAL ->
                "0|1 day|24:00:00|1 mon|30 days|-1 year 2 mons -3 days 04:05:06.7|90 seconds|-35 days -50:00|1 mon -1 second|1 us|-1 mon|2147483647 days|-2147483648 mons|2562047788 hours";
            case UUID ->
                "00000000-0000-0000-0000-000000000000|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|7fffffff-9c0b-4ef8-bb6d-6bb9bd380a11";
        };
    }
}
