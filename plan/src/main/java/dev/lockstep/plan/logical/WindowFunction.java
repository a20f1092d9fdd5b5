package dev.lockstep.plan.logical;

/**
 * The primitive window functions. The binder expresses ntile, percent_rank, cume_dist, avg, variance, bool_and, bool_or
 * and FILTER in terms of these.
 */
public enum WindowFunction {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    /** Arguments: the value, a non-negative bigint literal offset, and the default (evaluated on the current row). */
    LAG,
    /** The arguments are those of {@link #LAG}. */
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    /** Arguments: the value and a positive bigint literal position in the frame. */
    NTH_VALUE,
    /** This and the following functions are the {@link AggregateFunction} of the same name over the frame. */
    COUNT,
    SUM,
    MIN,
    MAX,
    STRING_AGG
}
