package dev.lockstep.connectors.runtime;

/** Quoting that Lockstep and PostgreSQL, with {@code standard_conforming_strings}, have in common. */
public final class SqlText {
    private SqlText() {}

    public static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quoteLiteral(String value) {
        return "'" + value.replace("'", "''") + "'";
    }
}
