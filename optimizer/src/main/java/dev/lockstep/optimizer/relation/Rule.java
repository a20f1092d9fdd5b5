package dev.lockstep.optimizer.relation;

/**
 * The optional rules of the optimizer. All are enabled, except when a benchmark measures one rule's gain or a test compares
 * the results of different plans.
 */
public enum Rule {
    /** Views that differ only in the constants of equalities share one plan and one routing sink. */
    MERGE_FAMILIES,
    /** Chains that start with the same joins share them, and aggregates share exchanges and state. */
    SHARE_CHAINS,
    /** Sums and counts are computed below joins and carried through them as measures. */
    AGGREGATE_EAGERLY,
    /** In a sum of products with a dimension's column, the other factor is summed below the join with that dimension. */
    FACTOR_PRODUCTS,
    /** Under aggregates, a table is joined with its large dimensions before the facts are joined with it. */
    PREJOIN_DIMENSIONS,
    /** A coarse aggregate reads the partial sums of a finer one. */
    ROLL_UP,
    /** A join on a table's primary key probes the table instead of a copy. */
    PROBE_TABLES,
    /** Under aggregates, a table that may be small is copied to every shard while it is, which saves an exchange. */
    REPLICATE_TABLES
}
