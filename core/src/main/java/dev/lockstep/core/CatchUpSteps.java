package dev.lockstep.core;

/** The timestamps with which the sequencers cross the interval of an outage. Each skips about 40 s, and takes at least 2 ms of real time. */
public final class CatchUpSteps {
    /** The multiples of this number are reserved for the steps. */
    public static final long STEP_MODULUS = 16;

    public static final long MEAN_STEP_MILLIS = 40_000;
    public static final long STEP_JITTER_MILLIS = 20_000;

    /** The minimum real time between two steps. */
    public static final long REAL_STEP_MILLIS = 2;

    private CatchUpSteps() {}

    /** Returns whether {@code timestamp}, which follows {@code previousTimestamp}, is such a step. */
    public static boolean isStep(long previousTimestamp, long timestamp) {
        return timestamp % STEP_MODULUS == 0
                && Math.abs(timestamp - previousTimestamp - MEAN_STEP_MILLIS) < STEP_JITTER_MILLIS + STEP_MODULUS;
    }
}
