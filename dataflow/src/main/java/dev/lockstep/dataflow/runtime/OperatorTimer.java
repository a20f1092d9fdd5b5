package dev.lockstep.dataflow.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Attributes a shard's elapsed time to the operator that is running. It reads the clock twice per chunk and operator. */
public final class OperatorTimer {
    /** The most time that counts as reading one block of a run: about ten times the usual cost. */
    private static final long MAX_NANOS_PER_BLOCK = 1_000_000;

    private final List<StreamOperator> stepOperators = new ArrayList<>();
    private LongSupplier clock = () -> 0;
    private @Nullable StreamOperator running;
    private @Nullable StreamOperator amplifier;
    private LongSupplier blockCounter = () -> 0;
    private long startBlockCount;
    private long stepNumber;
    private long startNanos;
    private long stepNanos;
    private long unattributedNanos;
    private long longestIntervalNanos;

    /** Starts measuring with {@code nanosClock}. */
    public void setClock(LongSupplier nanosClock) {
        clock = nanosClock;
    }

    /** Sets the source of the number of blocks that the shard has read from runs so far. */
    public void setBlockCounter(LongSupplier counter) {
        blockCounter = counter;
    }

    public void beginStep() {
        stepNumber++;
        stepOperators.clear();
        stepNanos = 0;
        unattributedNanos = 0;
        longestIntervalNanos = 0;
    }

    /** Skips the time since the last {@link #chargeInterval}, in which the shard waited. */
    public void resumeStep() {
        startNanos = clock.getAsLong();
        startBlockCount = blockCounter.getAsLong();
    }

    /** Attributes the time since the last call. */
    public void chargeInterval() {
        long nanos = clock.getAsLong() - startNanos;
        startNanos += nanos;
        stepNanos += nanos;
        long blockCount = blockCounter.getAsLong() - startBlockCount;
        startBlockCount += blockCount;
        if (running == null) {
            unattributedNanos += nanos;
            return;
        }
        long readNanos = Math.min(nanos, blockCount * MAX_NANOS_PER_BLOCK);
        longestIntervalNanos = Math.max(longestIntervalNanos, nanos - readNanos);
        running.getUsage().stepReadNanos += readNanos;
        running.getUsage().totalNanos += nanos;
        running.getUsage().stepNanos += nanos;
        if (amplifier != null) {
            amplifier.getUsage().amplifiedNanos += nanos - readNanos;
        }
    }

    /** Notes that the running operator's work, until it returns, is no longer linear in its input and its state. */
    public void beginAmplification() {
        if (amplifier == null) {
            amplifier = running;
        }
    }

    /** Counts input rows that the running operator has finished, if it is amplifying. */
    public void countAmplifiedRows(int rowCount) {
        if (amplifier != null) {
            amplifier.getUsage().amplifiedRowCount += rowCount;
        }
    }

    public @Nullable StreamOperator getRunningOperator() {
        return running;
    }

    /** Returns the operators that have run in this step. */
    public List<StreamOperator> getStepOperators() {
        return stepOperators;
    }

    public long getStepNanos() {
        return stepNanos;
    }

    /** Returns the step's time outside the operators, most of which applies its transactions to the tables. */
    public long getUnattributedNanos() {
        return unattributedNanos;
    }

    /** Returns the longest time in an operator without a reading of the clock: a pause, or the generation of code. */
    public long getLongestIntervalNanos() {
        return longestIntervalNanos;
    }

    /** Makes {@code operator} the running one, and returns its caller or null. */
    @Nullable
    StreamOperator enterOperator(StreamOperator operator) {
        chargeInterval();
        if (operator.getUsage().stepNumber != stepNumber) {
            operator.getUsage().beginStep(stepNumber);
            stepOperators.add(operator);
        }
        StreamOperator caller = running;
        running = operator;
        return caller;
    }

    void returnToOperator(@Nullable StreamOperator caller) {
        chargeInterval();
        if (amplifier != null && amplifier.equals(running)) {
            amplifier = null;
        }
        running = caller;
    }
}
