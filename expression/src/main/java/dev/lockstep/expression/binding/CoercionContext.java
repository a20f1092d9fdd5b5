package dev.lockstep.expression.binding;

/** Where a conversion happens. Each context allows the conversions of those before it. */
public enum CoercionContext {
    /** An argument of a function, or a branch of CASE or UNION. */
    IMPLICIT,
    /** A value stored in a column. */
    ASSIGNMENT,
    /** CAST or {@code ::}. */
    EXPLICIT
}
