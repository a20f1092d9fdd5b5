package dev.lockstep.dataflow.runtime;

/**
 * An operator whose output for a partition changes as a whole with each further row. During a backfill it first stores all
 * input, and then emits the output over several timestamps; otherwise the backfill would take quadratic time.
 */
public interface DeferringOperator {
    /** Defers this timestamp's output of large partitions, and then emits that of about {@code rowCount} deferred rows. */
    void planOutput(long rowCount);

    boolean hasDeferredOutput();
}
