package dev.lockstep.dataflow.runtime;

/** Unwinds an operator that has failed while it was running. */
public final class OperatorStoppedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OperatorStoppedException() {
        super("the running operator has failed", null, false, false);
    }
}
