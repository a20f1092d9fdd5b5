package dev.lockstep.verifier.model;

import java.util.List;

/** A materialized view that the verifier creates. {@code index} is its position in the schema. */
public record View(int index, String name, Kind kind, String query, List<Column> columns) {
    /** The key of equality filters. It is valid both as an integer and as a text. */
    public static final String FILTER_KEY = "2";

    public enum Kind {
        /** A view of the workload; PostgreSQL is its oracle. */
        QUERY,
        /** All rows of one table; the table model is its oracle. */
        MIRROR,
        /** The rows of {@code lockstep.missed_updates}. */
        MISSED_UPDATES
    }

    public boolean isInvariant() {
        return name.contains("invariant_");
    }

    /** Returns a SQL predicate on the first column, which is true for the rows that {@link #matchesFilter} accepts. */
    public String getFilter() {
        Column column = columns.getFirst();
        if (hasEqualityFilter()) {
            return "\"%s\" = %s".formatted(column.name(), isText(column) ? "'" + FILTER_KEY + "'" : FILTER_KEY);
        }
        String template =
                column.isInteger() ? "\"%s\" %% 2 = 0" : isText(column) ? "\"%s\" < 'm'" : "\"%s\" IS NOT NULL";
        return template.formatted(column.name());
    }

    public boolean matchesFilter(Row row) {
        Column column = columns.getFirst();
        String value = row.getValue(0);
        if (hasEqualityFilter()) {
            return value.equals(FILTER_KEY);
        }
        if (value.equals(Column.NULL)) {
            return false;
        }
        return column.isInteger() ? isEven(value) : !isText(column) || value.compareTo("m") < 0;
    }

    /** An equality makes a read a key lookup, and lets the workers filter a feed. */
    private boolean hasEqualityFilter() {
        Column column = columns.getFirst();
        return (column.isInteger() && index % 3 != 2) || (isText(column) && index % 2 == 0);
    }

    /** Also takes the exact sum of an overflowed {@code bigint}. */
    private static boolean isEven(String integer) {
        return (integer.charAt(integer.length() - 1) - '0') % 2 == 0;
    }

    private static boolean isText(Column column) {
        return column.type().equals("text");
    }
}
