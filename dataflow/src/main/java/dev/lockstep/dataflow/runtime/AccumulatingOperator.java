package dev.lockstep.dataflow.runtime;

/** An operator that, until its flush, holds handles without references only in one accumulator. */
public interface AccumulatingOperator {
    RowAccumulator getAccumulator();
}
