package dev.lockstep.sequencer;

import java.util.Arrays;

/** The median of the last five samples, which are 0 at first. Unlike a mean, it ignores one very long step. */
public final class RecentMedian {
    private final long[] samples = new long[5];
    private int nextIndex;
    private long median;

    public void addSample(long sample) {
        samples[nextIndex] = sample;
        nextIndex = (nextIndex + 1) % samples.length;
        long[] sorted = samples.clone();
        Arrays.sort(sorted);
        median = sorted[sorted.length / 2];
    }

    public long getMedian() {
        return median;
    }
}
