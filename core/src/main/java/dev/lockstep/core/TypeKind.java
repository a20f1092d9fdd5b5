package dev.lockstep.core;

/** The SQL types. The ordinal is stored, so new kinds are appended. */
public enum TypeKind {
    BOOLEAN("boolean"),
    SMALLINT("smallint"),
    INTEGER("integer"),
    BIGINT("bigint"),
    NUMERIC("numeric"),
    DOUBLE("double precision"),
    TEXT("text"),
    VARCHAR("character varying"),
    DATE("date"),
    TIMESTAMP("timestamp without time zone"),
    TIMESTAMPTZ("timestamp with time zone"),
    INTERVAL("interval"),
    UUID("uuid"),
    /** The type of NULL, a string literal or a parameter before its context resolves it. Encoded as text. */
    UNKNOWN("unknown"),
    /** A double that is rounded to single precision. It exists in expressions and views, not in tables. */
    REAL("real");

    private final String sqlName;

    TypeKind(String sqlName) {
        this.sqlName = sqlName;
    }

    public String getSqlName() {
        return sqlName;
    }
}
