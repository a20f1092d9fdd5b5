package dev.lockstep.dataflow.runtime;

/** The time and the rows of one operator: in total, and in the last timestamp in which it ran. */
public final class OperatorUsage {
    long totalNanos;
    long stepNumber;
    long stepNanos;
    long stepReadNanos;
    long stepRowCount;
    long amplifiedNanos;
    long amplifiedRowCount;

    /** Returns the operator's own time since this process created it, without that of its consumers. */
    public long getTotalNanos() {
        return totalNanos;
    }

    public long getStepNanos() {
        return stepNanos;
    }

    /** Returns {@link #getStepNanos} without the time for reading runs, which depends on the memory budget and not on the view. */
    public long getStepComputeNanos() {
        return stepNanos - stepReadNanos;
    }

    /** Returns the rows that the operator has received, examined or emitted. */
    public long getStepRowCount() {
        return stepRowCount;
    }

    /** Returns the time without reads of runs, with that of its consumers, since {@link OperatorTimer#beginAmplification}. */
    public long getAmplifiedNanos() {
        return amplifiedNanos;
    }

    /** Returns the input rows that were processed in {@link #getAmplifiedNanos}. */
    public long getAmplifiedRowCount() {
        return amplifiedRowCount;
    }

    void beginStep(long newStepNumber) {
        stepNumber = newStepNumber;
        stepNanos = 0;
        stepReadNanos = 0;
        stepRowCount = 0;
        amplifiedNanos = 0;
        amplifiedRowCount = 0;
    }
}
