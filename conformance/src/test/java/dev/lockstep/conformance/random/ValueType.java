package dev.lockstep.conformance.random;

import com.google.common.collect.ImmutableList;
import java.util.UUID;

/** The column types of generated schemas. Each has few values, so that joins match and groups collide. */
enum ValueType {
    INTEGER("integer", "0", "1", "2", "3", "4", "-1"),
    BIGINT("bigint", "0", "1", "2", "3", "-5", "3000000000"),
    NUMERIC("numeric(12,2)", "0", "1", "2.50", "-0.25", "3", "1234567.89"),
    /** Equal values with different scales, which only a numeric without a precision can hold. */
    DECIMAL("numeric", "1", "1.0", "2.5", "2.500", "-3", "0.125"),
    /** Binary fractions, whose sums are exact in any order. */
    DOUBLE("double precision", "0", "1", "0.5", "-2.25", "3", "1024"),
    TEXT("text", "a", "b", "ab", "", "B", "a text beyond seven bytes", "a text beyond it", "é"),
    BOOLEAN("boolean", "true", "false"),
    DATE("date", "2024-01-31", "2024-02-29", "2024-03-01", "1969-12-31"),
    TIMESTAMP(
            "timestamp", "2024-01-31 00:00:00", "2024-02-29 23:59:59.5", "2024-03-01 10:30:00", "2024-03-01 10:45:00"),
    INTERVAL("interval", "1 day", "90 minutes", "-3 seconds", "2 mons"),
    UUID(
            "uuid",
            "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
            "00000000-0000-0000-0000-000000000001",
            "ffffffff-0000-0000-0000-000000000000");

    /** Types by frequency. */
    static final ImmutableList<ValueType> WEIGHTED = ImmutableList.of(
            INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, BIGINT, BIGINT, NUMERIC, NUMERIC, NUMERIC, TEXT, TEXT, TEXT,
            DECIMAL, DOUBLE, BOOLEAN, DATE, TIMESTAMP, INTERVAL, UUID);

    private final String sqlName;
    private final ImmutableList<String> values;

    ValueType(String sqlName, String... values) {
        this.sqlName = sqlName;
        this.values = ImmutableList.copyOf(values);
    }

    String getSqlName() {
        return sqlName;
    }

    String generateLiteral(Choices choices) {
        return "'%s'::%s".formatted(choices.pickConstant(values), sqlName);
    }

    String generateNullableLiteral(Choices choices) {
        return choices.isChosen(20) ? "NULL::" + sqlName : generateLiteral(choices);
    }
}
