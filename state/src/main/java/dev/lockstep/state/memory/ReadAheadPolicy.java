package dev.lockstep.state.memory;

/**
 * Estimates how many of a structure's spilled pages the page cache lacks, from a few addresses of each block. Reading ahead
 * overlaps disk reads tenfold, but takes time for each row, which is wasted while the page cache holds the pages. The
 * estimate affects only speed, never a result.
 */
final class ReadAheadPolicy {
    private static final int SAMPLE_COUNT = 4;
    private static final double SAMPLE_WEIGHT = 1.0 / 32;
    private static final double MIN_READ_AHEAD_MISS_RATIO = 0.005;
    private static final double MIN_DIRECT_READ_MISS_RATIO = 0.5;

    private double missRatio;

    /** Updates the estimate with some of the first {@code count} addresses. */
    void sampleAddresses(long[] addresses, int count) {
        for (int index = 0; index < count; index += Math.ceilDiv(count, SAMPLE_COUNT)) {
            missRatio += SAMPLE_WEIGHT * ((Libc.isResident(addresses[index]) ? 0 : 1) - missRatio);
        }
    }

    boolean shouldReadAhead() {
        return missRatio >= MIN_READ_AHEAD_MISS_RATIO;
    }

    /** Returns whether most pages are missing. A direct read of a cached page goes to the disk needlessly. */
    boolean shouldReadDirectly() {
        return missRatio >= MIN_DIRECT_READ_MISS_RATIO;
    }
}
