package dev.lockstep.worker.shard;

/** An exponentially weighted moving average that starts at 0. */
final class MovingAverage {
    /** The weight of the last sample is 1 in this many. */
    private static final int SMOOTHING_DIVISOR = 8;

    private long average;

    void addSample(long sample) {
        average += (sample - average) / SMOOTHING_DIVISOR;
    }

    long getAverage() {
        return average;
    }
}
