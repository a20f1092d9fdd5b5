package dev.lockstep.benchmarks.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.lockstep.core.Column;
import dev.lockstep.core.TableDefinition;
import org.jspecify.annotations.Nullable;

/** One in {@code 2^level} of a column's values, as both a Java and a SQL predicate. Each level is a subset of the previous one. */
record KeySample(int columnIndex, Column column, int level) {
    private static final int MAX_LEVEL = 19;
    private static final long PRIME_MODULUS = 1_000_003;

    /** Samples the first column of the primary key, or of the table if it has none. */
    static KeySample selectAll(TableDefinition table) {
        int columnIndex = table.hasPrimaryKey() ? table.primaryKey().getFirst() : 0;
        return new KeySample(columnIndex, table.columns().get(columnIndex), 0);
    }

    static String quoteName(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    boolean canNarrow() {
        return level < MAX_LEVEL && (isInteger() || isHashedAsText());
    }

    KeySample narrow() {
        return new KeySample(columnIndex, column, level + 1);
    }

    @SuppressWarnings("deprecation") // MD5 is the hash that SQL has.
    boolean contains(@Nullable Object value) {
        if (level == 0 || value == null) {
            return level == 0;
        }
        return value instanceof Long integer
                ? integer % PRIME_MODULUS % (1L << level) == 0
                : Integer.numberOfLeadingZeros(Ints.fromByteArray(Hashing.md5()
                                .hashString(value.toString(), UTF_8)
                                .asBytes()))
                        >= level;
    }

    String formatPredicate() {
        if (level == 0) {
            return "true";
        }
        String name = quoteName(column.name());
        return isInteger()
                ? "%s %% %d %% %d = 0".formatted(name, PRIME_MODULUS, 1L << level)
                : "md5(%s::text) < '%08x'".formatted(name, 1L << (Integer.SIZE - level));
    }

    private boolean isInteger() {
        return switch (column.type().kind()) {
            case SMALLINT, INTEGER, BIGINT -> true;
            default -> false;
        };
    }

    private boolean isHashedAsText() {
        return switch (column.type().kind()) {
            case TEXT, VARCHAR, UUID -> true;
            default -> false;
        };
    }
}
