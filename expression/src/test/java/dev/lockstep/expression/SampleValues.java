package dev.lockstep.expression;

import com.google.common.base.Splitter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import java.util.List;
import java.util.UUID;

/** Boundary and ordinary values of each type, in PostgreSQL's text form. */
final class SampleValues {
    static final DataType MONEY = DataType.numeric(18, 2);
    static final DataType RATE = DataType.numeric(38, 6);

    private SampleValues() {}

    /** Returns the types that stand for a parameter of {@code kind}. */
    static List<DataType> getTypes(TypeKind kind) {
        return kind == TypeKind.NUMERIC ? List.of(MONEY, RATE, DataType.NUMERIC) : List.of(DataType.of(kind));
    }

    static List<String> getValues(DataType type) {
        String values = switch (type.kind()) {
            case BOOLEAN -> "t|f";
            case SMALLINT -> "0|1|-1|7|32767|-32768";
            case INTEGER -> "0|1|-1|2|3|-3|12|31|2024|2147483647|-2147483648";
            case BIGINT -> "0|1|-1|10|-7|4294967296|9223372036854775807|-9223372036854775807|-9223372036854775808";
            case NUMERIC -> getNumericValues(type);
            case REAL -> "0|-0|1|-3.5|0.1|123456.789|1234567|1e-5|1e38|NaN|-Infinity";
            case DOUBLE -> "0|-0|1|-1|0.5|2.5|-3.5|0.1|123456.789|1e15|1e-5|1e300|-1e-300|NaN|Infinity|-Infinity";
            case TEXT, VARCHAR, UNKNOWN -> "|a|ab|  a b  |Hello, wORLD 1st|abcabcabc|é😀x|,|b";
            case DATE -> "1970-01-01|2024-02-29|2021-01-03|1999-12-31|2000-01-01|0044-03-15 BC|12345-06-07";
            case TIMESTAMP, TIMESTAMPTZ ->
                "1970-01-01|2024-01-31 13:45:56.789|2024-03-31 02:30:00|2024-10-27 02:30:00"
                        + "|1969-12-31 23:59:59.999999|2001-01-01 00:00:00.5|2023-02-28 12:00:00";
            case INTERVAL ->
                "0|1 day|24:00:00|1 mon|30 days|-1 year 2 mons -3 days 04:05:06.7|90 seconds|-35 days -50:00|1 mon -1 second";
            case UUID ->
                "00000000-0000-0000-0000-000000000000|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|7fffffff-9c0b-4ef8-bb6d-6bb9bd380a11";
        };
        return Splitter.on('|').splitToList(values);
    }

    private static String getNumericValues(DataType type) {
        if (type.equals(MONEY)) {
            return "0|1|-1|0.05|2.5|-2.5|12345.67|9999999999999999.99";
        }
        return type.equals(RATE)
                ? "0|3|-0.000005|1.087654|-9223372036854.775808|12345678901234567890123456789012.5"
                : "0|1.0|1.00|-7|0.0001|10000|33.333333333333333333333";
    }
}
