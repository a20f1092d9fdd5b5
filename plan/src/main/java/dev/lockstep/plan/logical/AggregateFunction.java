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
    STRING_AGG,
    /** The first of the most frequent values. This and the following ones are ordered by their first argument, with NULLs last. */
    MODE,
    /** Arguments: the value, and a fraction f that is equal in all rows. Of n values, the one at index ceil(f n) - 1, or the first. */
    PERCENTILE_DISCRETE,
    /** As {@link #PERCENTILE_DISCRETE}, at index floor(f (n - 1)). */
    PERCENTILE_LOWER,
    /** As {@link #PERCENTILE_DISCRETE}, at index ceil(f (n - 1)). */
    PERCENTILE_UPPER;

    public boolean isExtremum() {
        return this == MIN || this == MAX;
    }
}
