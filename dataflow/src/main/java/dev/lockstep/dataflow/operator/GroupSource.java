package dev.lockstep.dataflow.operator;

/** An operator whose output so far is some of an aggregate's groups, so that a consumer need not store them again. */
public interface GroupSource {
    AggregateOperator getAggregate();

    /** Returns whether the stored group {@code row} is part of the output. */
    boolean isEmitted(int row);
}
