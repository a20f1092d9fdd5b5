package dev.lockstep.state.checkpoint;

/** The outcome of one bounded piece of a checkpoint's work. */
public enum SliceResult {
    INCOMPLETE,

    /** The next piece needs a stored part whose read is still in progress. */
    WAITING,
    COMPLETE
}
