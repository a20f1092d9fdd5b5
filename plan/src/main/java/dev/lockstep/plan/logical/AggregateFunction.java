package dev.lockstep.plan.logical;

/**
 * The primitive aggregates. The binder expresses avg, variance, bool_and, bool_or and FILTER in terms of these. Each
 * ignores rows whose first argument is NULL; all but {@link #COUNT} yield NULL when no row remains.
 */
public enum AggregateFunction {
    /** {@code count(*)} without arguments, {@code count(x)} with one. */
    COUNT,
    SUM,
    /** Defined on every type. */
    MIN,
    /** Defined on every type. */
    MAX,
    /** Arguments: the text, and the delimiter that precedes it unless it is first (NULL is empty). */
    STRING_AGG
}
